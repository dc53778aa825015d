"""Shows that every check can fail: each mutation plants one fault in a reply that every run records."""

import math
import re
from collections.abc import Callable
from dataclasses import dataclass, replace

from . import script
from .checker import judge_exchanges
from .record import Exchange, History
from .verdict import Check

Condition = Callable[[History, Exchange], object]
Edit = Callable[[Exchange], Exchange]


@dataclass
class Mutation:
    """Applies `edit` to the first complete reply that satisfies `condition`, and that it changes."""

    check: Check
    description: str
    condition: Condition
    edit: Edit


def select_request(pattern: str, status: int = 200) -> Condition:
    return lambda _, entry: entry.status == status and re.search(pattern, f"{entry.protocol} {entry.target}")


def select_during_step(pattern: str, msn: int) -> Condition:
    """Selects the requests that were sent and answered between the publisher's segments `msn` - 1 and `msn` + 1."""
    return lambda history, entry: (
        select_request(pattern)(history, entry)
        and history.count_complete_segments(entry.sent) >= msn
        and entry.received < history.get_first_write("v1", msn + 1).sent
    )


def select_after_end(pattern: str) -> Condition:
    return lambda history, entry: select_request(pattern)(history, entry) and history.end.acknowledged < entry.sent


def select_finished_clip(pattern: str) -> Condition:
    return lambda history, entry: (
        select_request(pattern)(history, entry)
        and entry.clip
        and history.get_clip_numbers(entry.clip).stop < history.count_complete_segments(entry.sent)
    )


def replace_text(pattern: str, replacement: str, count: int = 1) -> Edit:
    return lambda entry: replace(entry, body=re.sub(pattern.encode(), replacement.encode(), entry.body, count=count))


def increment_numbers(pattern: str) -> Edit:
    """Adds 1 to each number that follows `pattern`."""
    return lambda entry: replace(
        entry, body=re.sub(rb"(%s)(\d+)" % pattern.encode(), lambda m: m[1] + b"%d" % (int(m[2]) + 1), entry.body)
    )


def set_status(status: int) -> Edit:
    return lambda entry: replace(entry, status=status)


def set_header(name: str, value: str) -> Edit:
    return lambda entry: replace(entry, headers=entry.headers | {name: value})


def edit_target(old: str, new: str) -> Edit:
    return lambda entry: replace(entry, target=entry.target.replace(old, new))


def reverse_body(entry: Exchange) -> Exchange:
    return replace(entry, body=entry.body[::-1])


def move_before_uploads(entry: Exchange) -> Exchange:
    return replace(entry, sent=-math.inf, received=-math.inf)


def move_after_end(entry: Exchange) -> Exchange:
    return replace(entry, sent=math.inf, received=math.inf)


PART, SEGMENT, RANGE = select_request(r"/v1/p\d+"), select_request(r"/v1/s\d+"), select_request(r"/v1/s\d+", 206)
RELOAD, VIDEO = select_request(r"/v1/dvr.m3u8\?_HLS"), select_after_end(r"/v1/.*m3u8$")
DEAD_AUDIO, MANIFEST = select_after_end(r"/a1/.*m3u8$"), select_after_end(r"manifest.mpd$")
LIVE_VIDEO, LIVE_MANIFEST = select_during_step(r"/v1/dvr.m3u8$", 10), select_during_step(r"manifest.mpd$", 10)
LIVE_MASTER, LIVE_DVR = select_during_step(r"master.m3u8$", 10), select_during_step(r"\d/dvr.m3u8$", 10)
CLIP, DASH_CLIP = select_finished_clip(r"/v1/clip-[\d-]+.m3u8$"), select_finished_clip(r"mpd\?start")
ADDED_TRACK_CLIP = select_request(rf"/v2/clip-{script.FIRST_MSNS['v2'] - 1}.m3u8")

MUTATIONS = [
    Mutation(Check.STATUS, "404 for a listed part", PART, set_status(404)),
    Mutation(Check.STATUS, "500 for a playlist", VIDEO, set_status(500)),
    Mutation(Check.STATUS, "503 without Retry-After", PART, set_status(503)),
    Mutation(Check.STATUS, "416 for a valid range", RANGE, set_status(416)),
    Mutation(Check.STATUS, "404 for subtitles", select_request(r"/t0/s\d+"), set_status(404)),
    Mutation(Check.GAP_STATUS, "200 for a gap", select_request(r"/v0/s\d+", 404), set_status(200)),
    Mutation(Check.MEDIA_BYTES, "other bytes", PART, reverse_body),
    Mutation(Check.MEDIA_BYTES, "a complete prefix", SEGMENT, lambda entry: replace(entry, body=entry.body[:100])),
    Mutation(
        Check.MEDIA_BYTES, "a wrong prefix", SEGMENT, lambda entry: replace(entry, body=bytes(50), complete=False)
    ),
    Mutation(Check.RANGE, "other bytes", RANGE, reverse_body),
    Mutation(Check.RANGE, "another Content-Range", RANGE, set_header("content-range", "bytes 7-8/9")),
    Mutation(Check.HTTP10, "chunks", select_request(r"^http/1.0 .*/s\d+"), set_header("transfer-encoding", "chunked")),
    Mutation(Check.CONSTANT_BODY, "two sections at one path", select_request(r"\.mp4"), reverse_body),
    Mutation(Check.HLS_CUES, "a lost cue", select_request(r"s4\.vtt"), replace_text(r".* --> .*\n.*\n", "")),
    Mutation(
        Check.HLS_CUES, "a repeated cue", select_request(r"s4\.vtt"), replace_text(r".* --> .*\n.*\n", r"\g<0>\n\g<0>")
    ),
    Mutation(Check.HLS_CUES, "a late cue", select_request(r"s4\.vtt"), increment_numbers(r"\n01:00:")),
    Mutation(Check.DASH_CUES, "another cue", select_request(r"t0/s4\.m4s"), replace_text("cue-4-0", "cue-5-0")),
    Mutation(
        Check.DASH_CUES,
        "late cues",
        select_request(r"t0/s4\.m4s"),
        replace_text("tfdt\x01\0\0\0\0", "tfdt\x01\0\0\0\x01"),
    ),
    Mutation(Check.HLS_SYNTAX, "no hint", LIVE_VIDEO, replace_text(r"#EXT-X-PRELOAD-HINT.*\n", "")),
    Mutation(Check.HLS_ENTRY, "other dates", VIDEO, increment_numbers("DATE-TIME:")),
    Mutation(Check.HLS_ENTRY, "no discontinuity", VIDEO, replace_text("#EXT-X-DISCONTINUITY\n", "")),
    Mutation(Check.HLS_ENTRY, "a short last segment", VIDEO, replace_text(r"2.000,(\ns29)", r"1.500,\1")),
    Mutation(Check.HLS_ENTRY, "another segment", VIDEO, replace_text(r"\ns3\.", r"\ns4.")),
    Mutation(Check.HLS_CONSTANT_ENTRY, "a second name", VIDEO, replace_text(r"\ns3\.", r"\nff-s3.")),
    Mutation(Check.HLS_PARTS, "a missing part", LIVE_VIDEO, replace_text(r"#EXT-X-PART:.*\n", "")),
    Mutation(Check.HLS_PARTS, "media before its upload", LIVE_VIDEO, move_before_uploads),
    Mutation(Check.HLS_INIT, "the section before the restart", VIDEO, replace_text(r"(ITY\n)#EXT-X-MAP.*\n", r"\1")),
    Mutation(
        Check.HLS_INIT, "no section of the substitute", DEAD_AUDIO, replace_text(r'#EXT-X-MAP:URI="\.\./.*\n', "")
    ),
    Mutation(Check.HLS_GAP, "a gap that hides media", VIDEO, replace_text("#EXTINF", "#EXT-X-GAP\n#EXTINF")),
    Mutation(Check.HLS_GAP, "an undeclared gap", DEAD_AUDIO, replace_text("#EXT-X-GAP\n", "")),
    Mutation(
        Check.HLS_GAP, "a gap of text", select_after_end("/t0/.*m3u8$"), replace_text("#EXTINF", "#EXT-X-GAP\n#EXTINF")
    ),
    Mutation(Check.HLS_SUBSTITUTE, "no substitute", DEAD_AUDIO, replace_text(r"\n\.\./a0/", "\n#EXT-X-GAP\n")),
    Mutation(Check.HLS_SUBSTITUTE, "video for audio", DEAD_AUDIO, replace_text(r"\n\.\./a0/", "\n../v1/")),
    Mutation(Check.HLS_SUBSTITUTE, "an open substitute", DEAD_AUDIO, move_before_uploads),
    Mutation(Check.HLS_LEADING_SUBSTITUTE, "none", ADDED_TRACK_CLIP, replace_text(r"\n\.\./v\d/", "\n#EXT-X-GAP\n")),
    Mutation(Check.HLS_REPORT, "a future part", LIVE_VIDEO, replace_text("LAST-MSN=", "LAST-MSN=1")),
    Mutation(Check.HLS_WINDOW, "a short window", VIDEO, increment_numbers("MEDIA-SEQUENCE:")),
    Mutation(Check.HLS_READ_BARRIER, "a stale playlist", LIVE_VIDEO, move_after_end),
    Mutation(Check.HLS_BLOCKING_RELOAD, "an early reply", RELOAD, edit_target("msn=", "msn=9")),
    Mutation(Check.HLS_END, "an early end", LIVE_VIDEO, replace_text("#EXT-X-PRELOAD-HINT.*", "#EXT-X-ENDLIST")),
    Mutation(Check.HLS_END, "no end", VIDEO, replace_text("#EXT-X-ENDLIST", "")),
    Mutation(Check.HLS_EVENTS, "a lost event", VIDEO, replace_text("#EXT-X-DATERANGE.*\n", "")),
    Mutation(Check.HLS_EVENTS, "another date", VIDEO, increment_numbers('START-DATE="')),
    Mutation(Check.HLS_CLIP_START, "a late start", CLIP, increment_numbers("MEDIA-SEQUENCE:")),
    Mutation(
        Check.HLS_CLIP_START, "a start-over without its offset", ADDED_TRACK_CLIP, replace_text("#EXT-X-START.*\n", "")
    ),
    Mutation(Check.HLS_CLIP_END, "no last segment", CLIP, replace_text(r"#EXTINF.*\n.*\n(?!(?s:.*)#EXTINF)", "")),
    Mutation(Check.HLS_CLIP_END, "no end", CLIP, replace_text("#EXT-X-ENDLIST", "")),
    Mutation(Check.TRACK_LIST, "no added rendition", LIVE_MASTER, replace_text(r".*\n.*/v2/.*\n", "")),
    Mutation(Check.TRACK_LIST, "a track before its addition", LIVE_MASTER, replace_text("/a0/", "/a2/")),
    Mutation(Check.TRACK_LIST, "no subtitles", LIVE_MASTER, replace_text(r".*/t0/.*\n", "")),
    Mutation(Check.DEAD_TRACK, "a dead track is offered", LIVE_MASTER, replace_text("/a0/", "/a1/")),
    Mutation(Check.DEAD_TRACK, "a dead default", LIVE_DVR, replace_text("DEFAULT=NO", "DEFAULT=YES", 0)),
    Mutation(Check.CLIP_TRACK_LIST, "no audio", select_finished_clip(r"master"), replace_text(r".*/a0/.*\n", "")),
    Mutation(Check.DASH_SEGMENT, "another decode time", MANIFEST, increment_numbers('<S t="')),
    Mutation(Check.DASH_SEGMENT, "another track's media", MANIFEST, replace_text(r"/v0/s\$", "/v1/s$")),
    Mutation(Check.DASH_SEGMENT, "media before its upload", LIVE_MANIFEST, move_before_uploads),
    Mutation(Check.DASH_INIT, "another track's section", MANIFEST, replace_text('id="v0"', 'id="v1"')),
    Mutation(Check.DASH_TIME, "a shifted period", LIVE_MANIFEST, increment_numbers('start="PT')),
    Mutation(Check.DASH_READ_BARRIER, "a stale manifest", LIVE_MANIFEST, move_after_end),
    Mutation(Check.DASH_READ_BARRIER, "a lost period", MANIFEST, replace_text(r"(?s)<Period.*?</Period>", "")),
    Mutation(Check.DASH_DEAD_TRACK, "a dead track is offered", LIVE_MANIFEST, replace_text('id="a0"', 'id="a1"', 0)),
    Mutation(Check.DASH_END, "an early end", LIVE_MANIFEST, replace_text('"dynamic"', '"static"')),
    Mutation(Check.DASH_END, "a finished clip is live", DASH_CLIP, replace_text('"static"', '"dynamic"')),
    Mutation(Check.DASH_EVENTS, "a lost event", MANIFEST, replace_text(r"<Event .*\n", "")),
    Mutation(Check.DASH_EVENTS, "another time", LIVE_MANIFEST, increment_numbers('presentationTime="')),
    Mutation(Check.DASH_CLIP, "a late start", DASH_CLIP, increment_numbers('startNumber="')),
    Mutation(
        Check.GATEWAY_PLAYLIST, "a lost segment", select_request("/video/dvr"), replace_text(r"#EXTINF.*\n.*\n", "")
    ),
    Mutation(Check.GATEWAY_SAMPLES, "a repeated segment", select_request(r"/video/s4\."), edit_target("/s4.", "/s5.")),
]


def find_undetected_mutations(history: History) -> list[str]:
    """Also names the checks that no mutation covers."""
    uncovered = [check.name for check in Check if all(mutation.check != check for mutation in MUTATIONS)]
    return uncovered + [
        f"{mutation.check.name}: {mutation.description}" for mutation in MUTATIONS if not is_detected(history, mutation)
    ]


def is_detected(history: History, mutation: Mutation) -> bool:
    for original in history.exchanges:
        if (
            original.complete
            and mutation.condition(history, original)
            and (mutant := mutation.edit(original)) != original
        ):
            counts = [
                sum(check == mutation.check for check, _ in judge_exchanges(history, [original, second]).violations)
                for second in (original, mutant)
            ]
            return counts[1] > counts[0]
    return False
