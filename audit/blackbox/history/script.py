"""The broadcast that the publisher sends. It depends only on media sequence numbers, and never on a clock."""

SEGMENT_COUNT = 30
PARTS_PER_SEGMENT = 4
PART_DURATION_US = 500_000
SEGMENT_DURATION_US = PARTS_PER_SEGMENT * PART_DURATION_US
TEXT_TRACK = "t0"
# The first segment of each audio and video track. A track that starts after 0 is added to the running stream.
FIRST_MSNS = {"v0": 0, "v1": 0, "a0": 0, "a1": 0, "v2": 8, "a2": 18}
# The segments that a track declares as gaps.
OUTAGES = {"a1": range(5, 13), "v0": range(21, 26)}
# The part counts of the segments inside which a track stops.
SHORT_SEGMENTS = {("v0", 20): 1}
# A track is dead while this many of its last segments are gaps.
DEAD_GAP_COUNT = 3
# The encoder restarts here after an outage, with new initialization sections and lower decode times.
RESTART_MSN = 15
RESTART_OUTAGE_US = 5_000_000
FIRST_DECODE_TIMES_US = (3_600_000_000, 7_000_000)
# The segments at which a DASH period begins: a track is added, stops or returns, or the encoder restarts.
PERIOD_START_MSNS = {
    RESTART_MSN,
    *FIRST_MSNS.values(),
    *(msn for gaps in OUTAGES.values() for msn in (gaps.start, gaps.stop)),
}
# The stream that comes from the gateway, and its only track.
ENCODED_STREAM, ENCODED_TRACK = "encoded", "video"


def list_tracks(msn: int) -> list[str]:
    """Returns the audio and video tracks that exist when segment `msn` is published."""
    return [track for track, first_msn in FIRST_MSNS.items() if first_msn <= msn]


def list_dead_numbers(track: str) -> range:
    """Returns the gaps of `track` after which it is dead."""
    return OUTAGES.get(track, range(0))[DEAD_GAP_COUNT - 1 :]


def get_part_count(track: str, msn: int) -> int:
    """Returns 0 for a gap."""
    if not FIRST_MSNS.get(track, 0) <= msn < SEGMENT_COUNT or msn in OUTAGES.get(track, ()):
        return 0
    return SHORT_SEGMENTS.get((track, msn), PARTS_PER_SEGMENT)


def get_run_index(msn: int) -> int:
    return int(msn >= RESTART_MSN)


def get_decode_time_us(msn: int) -> int:
    run_index = get_run_index(msn)
    return FIRST_DECODE_TIMES_US[run_index] + (msn - run_index * RESTART_MSN) * SEGMENT_DURATION_US


def get_date_offset_us(msn: int) -> int:
    """Returns the difference between the program dates of segment `msn` and segment 0."""
    return msn * SEGMENT_DURATION_US + get_run_index(msn) * RESTART_OUTAGE_US


def build_init(track: str, msn: int) -> bytes:
    return f"init {track} {get_run_index(msn)}".encode()
