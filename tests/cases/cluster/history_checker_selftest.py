"""Proves that history_checker.py detects violations: it plants one of each kind in a copy of a real record.

Usage: history_checker_selftest.py DIRECTORY   (the --output of a history_load.py run with the `single` profile)
A planted violation counts as detected only if the checker reports the expected promise for the changed entry, and
did not report it before the change. The exit status is 1 if one is missed, and 2 if the record has no suitable entry.
"""

import copy

from history_checker import *


def run_checker(records) -> Checker:
    checker = Checker(records)
    checker.run_checks()
    return checker


def main() -> None:
    records = read_directory(sys.argv[1])
    baseline = run_checker(records)
    reported_ids = {id(record) for _, _, record in baseline.violations}
    plants, rng = [], random.Random(1)

    def get_text(request) -> str:
        return zlib.decompress(baseline.documents[request["document"]]).decode()

    def select_entry(kind, predicate):
        entries = [
            entry
            for entry in records[kind]
            if id(entry) not in reported_ids and "planted" not in entry and predicate(entry)
        ]
        if not entries:
            print("the record has no suitable entry for a planted violation")
            sys.exit(2)
        return rng.choice(entries)

    def select_request(pattern, predicate=lambda request: True, status=200):
        return select_entry(
            "request",
            lambda request: (
                re.search(pattern, request["path"])
                and request["status"] == status
                and request["complete"]
                and request["method"] == "GET"
                and request["timeout_s"] > 1
                and request["sent"] > baseline.run["start"] + 9
                and predicate(request)
                and baseline.has_path(request["edge"], request["sent"] - 2, request["end"] + 8)
                and request["end"] < baseline.run["end"] - 5
                and not baseline.bursts[request["path"].split("/")[3]].overlaps(request["sent"] - 3, request["end"] + 3)
            ),
        )

    def plant_change(promise, description, entry, **changes) -> None:
        entry.update(changes, planted=len(plants))
        plants.append((promise, description))

    def plant_text(promise, description, request, change_text) -> None:
        document_id = b"\0planted %d" % len(plants)
        records["document"].append({"id": document_id, "text": zlib.compress(change_text(get_text(request)).encode())})
        plant_change(promise, description, request, document=document_id)

    def plant_old_playlist(promise, description, request, age_s) -> None:
        older = [
            other
            for other in records["request"]
            if other["path"] == request["path"].partition("?")[0]
            and other["document"]
            and other["end"] < request["sent"] - age_s
            and "planted" not in other
        ]
        plant_change(promise, description, request, document=max(older, key=lambda other: other["end"])["document"])

    part, segment, plain, blocking = (
        r"/final/.*/p\d+\.m4s",
        r"/final/.*/s\d+\.m4s$",
        r"/final/.*/live[-\d]*\.m3u8$",
        r"/final/.*/live[-\d]*\.m3u8\?_HLS_msn=\d+&_HLS_part=\d$",
    )
    is_whole, is_listed = lambda request: not request["range"], lambda request: request.get("listed_at")
    is_held_hint = lambda request: request.get("is_hint") and request["end"] - request["sent"] > 0.2
    is_late = lambda request: request["sent"] > baseline.run["start"] + 25
    select_ingest = lambda operation, status: select_entry(
        "ingest",
        lambda entry: (
            entry["operation"] == operation
            and entry["status"] == status
            and entry["stream"] != "cycle"
            and len(baseline.requests[entry["request_id"]]) == 1
        ),
    )

    plant_change("P1a", "other bytes", select_request(part, is_whole), crc=1)
    request = select_request(segment, is_whole)
    _, _, _, epoch, track, name = request["path"].split("/")
    first_part = baseline.tracks[epoch, track].segments[int(name[1:-4])][0]
    plant_change(
        "P1b",
        "a segment is complete after one part",
        request,
        length=first_part["length"],
        crc=zlib.crc32(get_body(first_part["body_id"], first_part["length"])),
    )
    plant_change(
        "P1b", "a reset body is not a prefix", select_request(segment, is_whole), complete=False, length=100, crc=1
    )
    plant_change("P1a", "another initialization section", select_request(r"/final/.*\.mp4", is_late), crc=1)
    request = select_request(segment, status=206)
    plant_change(
        "PB-13", "another Content-Range", request, headers=dict(request["headers"], **{"content-range": "bytes 1-2/3"})
    )
    request = select_request(part)
    plant_change("P1c", "a part that was never uploaded", request, path=re.sub(r"p\d+", "p999999", request["path"]))
    entry = select_ingest("other_value", 409)
    original = next(
        other
        for other in records["ingest"]
        if other["status"] == 201
        and other["operation"] == "part"
        and other["stream"] == entry["stream"]
        and all(other["uploads"][0][key] == entry["uploads"][0][key] for key in ("track", "msn", "part"))
    )
    plant_change("P1c", "a second value is acknowledged", entry, status=200, location=original["location"])
    accept = select_entry(
        "accept", lambda entry: "/final/" in entry["path"] and "/p" in entry["path"] and entry["first_part"] == 3
    )
    plant_change(
        "P2a",
        "a viewer skips a part",
        accept,
        path=re.sub(r"p(\d+)", lambda match: f"p{int(match[1]) + 1}", accept["path"]),
    )
    request = select_request(r"/final/.*/dvr\.m3u8\?_HLS_msn=\d+&_HLS_part=\d$")
    plant_text(
        "P2a",
        "a playlist starts after the requested segment",
        request,
        lambda text: re.sub(r"MEDIA-SEQUENCE:(\d+)", lambda match: f"MEDIA-SEQUENCE:{int(match[1]) + 900}", text),
    )
    plant_text(
        "P2b",
        "numbers drift by six",
        select_request(plain),
        lambda text: re.sub(r"MEDIA-SEQUENCE:(\d+)", lambda match: f"MEDIA-SEQUENCE:{int(match[1]) - 6}", text),
    )
    plant_text(
        "P2b",
        "another date",
        select_request(plain, is_late),
        lambda text: re.sub(r"DATE-TIME:\d{4}", "DATE-TIME:2020", text),
    )
    plant_text(
        "P2b",
        "another discontinuity count",
        select_request(plain),
        lambda text: text.replace("DISCONTINUITY-SEQUENCE:0", "DISCONTINUITY-SEQUENCE:1"),
    )
    for promise, pattern, description in (
        ("RFC 8216", blocking, "the media sequence number falls"),
        ("P2b", r"/final/.*/live[-\d]*\.m3u8\?_HLS_msn=.*_HLS_skip", "a delta starts before its base"),
    ):
        request = select_request(pattern, lambda request: request["player"] == "hint" and request.get("base_msn"))
        plant_text(
            promise,
            description,
            request,
            lambda text: re.sub(
                r"SKIPPED-SEGMENTS=(\d+)",
                lambda match: f"SKIPPED-SEGMENTS={int(match[1]) + 99}",
                re.sub(r"MEDIA-SEQUENCE:(\d+)", lambda match: f"MEDIA-SEQUENCE:{int(match[1]) - 99}", text),
            ),
        )
    plant_text(
        "P2b",
        "a delta skips past its base",
        select_request(r"/final/.*_HLS_skip", lambda request: request["player"] == "hint" and "base_msn" in request),
        lambda text: re.sub(
            r"(#EXT-X-SKIP:SKIPPED-SEGMENTS=\d+\n)?(?=#EXT-X-MAP)", "#EXT-X-SKIP:SKIPPED-SEGMENTS=999\n", text, count=1
        ),
    )
    plant_old_playlist("P2c", "a plain reload steps back", select_request(plain, is_late), 2)
    plant_old_playlist("PB-4", "a blocking reload returns early", select_request(blocking, is_late), 2)
    plant_old_playlist("PB-7", "a playlist omits an old commit", select_request(blocking, is_late), 2)
    plant_old_playlist("PB-8", "a plain reload omits a commit", select_request(plain, is_late), 0.7)
    plant_old_playlist("P3b", "a playlist trails by over 3 parts", select_request(plain, is_late), 3)
    request = select_request(blocking)
    plant_change("P3b", "a reload is held too long", request, end=request["end"] + 2)
    plant_change("P2d", "a valid reload gets 429", select_request(blocking), status=429, cause="x")
    plant_change("P3a", "a listed part gets 503", select_request(part, is_listed), status=503, cause="x")
    request = select_request(part, is_listed)
    plant_change("P3a", "a listed part starts late", request, head=request["head"] + 1.2, end=request["end"] + 1.2)
    plant_change("PB-15", "a retained part gets 404", select_request(part, is_listed), status=404, cause="x")
    plant_change("PB-15", "a hint gets 404", select_request(part, is_held_hint), status=404, cause="x")
    plant_change(
        "P4a",
        "a part is lost",
        select_entry("request", lambda entry: entry.get("audit_attempt") == 0 and "/final/" in entry["path"]),
        status=503,
        audit_attempt=3,
        cause="x",
    )
    request = select_request(part, is_held_hint)
    plant_change("D3", "a hinted part is late", request, end=request["end"] + 1.2)
    request = select_request(part, is_held_hint)
    plant_change("D4", "a moved viewer's part is late", request, end=request["end"] + 1.2, moved_at=request["sent"])
    request = select_request(
        part,
        lambda request: is_held_hint(request) and (request["edge"], request["path"]) in baseline.cancelled_requests,
    )
    plant_change("D1", "a part is reset beside a cancelled request", request, complete=False)
    plant_change(
        "P5b",
        "a rewind is shed without an overload",
        select_request(
            r"/final/.*/s\d+\.m4s",
            lambda request: (
                request["player"] == "rewind"
                and is_listed(request)
                and baseline.tracks[tuple(request["path"].split("/")[3:5])].segments[
                    int(request["path"].split("/")[5][1:-4])
                ][-1]["ack"]
                < request["sent"] - 5
            ),
        ),
        status=503,
        cause="x",
    )
    plant_change("PB-14", "a valid reload gets 400", select_request(blocking), status=400, cause="x")
    request = select_request(blocking)
    plant_change("PB-18", "a hold of 7 s", request, head=request["sent"] + 7, end=request["sent"] + 7)
    for promise, header, status in (
        ("PB-1", "access-control-allow-origin", 200),
        ("PB-19", "cache-control", 200),
        ("PB-16", "retry-after", 503),
    ):
        request = select_request(part)
        plant_change(
            promise,
            f"no {header}",
            request,
            status=status,
            cause="x",
            headers=dict(request["headers"], **{header: None}),
        )
    plant_text(
        "PB-2",
        "a short playlist",
        select_request(plain),
        lambda text: text[: text.index("#EXTINF")] + "#EXTINF:2,\ns0.m4s\n",
    )
    plant_text(
        "PB-6",
        "a rendition report is ahead",
        select_request(plain),
        lambda text: re.sub(r"LAST-MSN=(\d+)", lambda match: f"LAST-MSN={int(match[1]) + 1}", text),
    )
    plant_text(
        "PB-9", "no first date", select_request(plain), lambda text: re.sub(r"#EXT-X-PROGRAM-DATE-TIME.*\n", "", text)
    )
    plant_text(
        "PB-11",
        "another hint",
        select_request(plain),
        lambda text: text.replace('TYPE=PART,URI="p', 'TYPE=PART,URI="p9'),
    )
    request = select_request(r"/final/.*_HLS_skip", lambda request: "SKIPPED" in get_text(request))
    plant_change("PB-5", "an unrequested delta playlist", request, path=request["path"].replace("_HLS_skip", "other"))
    plant_text(
        "PB-20",
        "a period moves",
        select_request(r"/final/manifest", is_late),
        lambda text: text.replace('start="PT1', 'start="PT2'),
    )
    entry = select_entry(
        "ingest",
        lambda entry: (
            entry["operation"] == "state" and entry["status"] == 200 and entry["stream"] == "final" and is_late(entry)
        ),
    )
    reply = copy.deepcopy(entry["reply"])
    reply["tracks"][0]["next_msn"] -= 2
    plant_change("IN-1", "a stale position", entry, reply=reply)
    plant_change("IN-2", "another definition gets 200", select_ingest("create_other", 409), status=200)
    plant_change("IN-4", "a repeat gets 201", select_ingest("repeat", 200), status=201)
    plant_change(
        "IN-5",
        "another reason",
        select_ingest("other_value", 409),
        reply={"reason": "position_passed", "next_msn": 0, "next_part": 0},
    )
    plant_change(
        "IN-6", "a 409 without a position", select_ingest("position_ahead", 409), reply={"reason": "position_ahead"}
    )
    plant_change("IN-11", "another next_msn", select_ingest("discontinuity", 200), reply={"next_msn": -1})

    def add_fault(kind, nodes, entry, margin_s) -> None:
        records["fault"].append(
            {"fault": kind, "nodes": nodes, "links": [], "start": entry["sent"] - margin_s, "end": entry["end"] + 0.2}
        )

    def find_detected(checker) -> set:
        return {(record.get("planted"), promise) for promise, _, record in checker.violations}

    detected = find_detected(run_checker(records))
    # These need a planted fault, which would excuse the time limits above.
    entry = select_ingest("part", 201)
    plant_change("P4b", "an acknowledgement without a quorum", entry)
    add_fault("pause", baseline.run["origins"][:2], entry, 0.3)
    request = select_request(plain, lambda request: abs(request["sent"] - entry["sent"]) > 5)
    plant_change("PB-17", "a live playlist without a path", request)
    add_fault("pause", baseline.run["shields"], request, 2)
    late_request = select_request(
        part,
        lambda other: (
            is_held_hint(other) and min(abs(other["sent"] - request["sent"]), abs(other["sent"] - entry["sent"])) > 7
        ),
    )
    plant_change("D5", "a part is late while the other provider is down", late_request, end=late_request["end"] + 1.2)
    providers = baseline.run["providers"]
    add_fault(
        "pause", [edge for edge in providers if providers[edge] != providers[late_request["edge"]]], late_request, 1
    )
    detected |= find_detected(run_checker(records))
    records["fault"], links = (
        [],
        itertools.product(
            baseline.run["shields"] + baseline.run["edges"], baseline.run["origins"] + baseline.run["shields"]
        ),
    )
    media_bytes = sum(part["length"] for track in baseline.tracks.values() for part in track.parts)
    records["tap"] = [{"time": baseline.run["end"], "byte_counts": {link: media_bytes * 2 // 3 for link in links}}]
    plant_change("P5a", "each part is fetched twice", records["tap"][0])
    detected |= find_detected(run_checker(records))
    missed_count = 0
    for index, (promise, description) in enumerate(plants):
        missed_count += (index, promise) not in detected
        print(f"{'detected' if (index, promise) in detected else 'MISSED  '} {promise}: {description}")
    print(f"{len(plants) - missed_count} of {len(plants)} planted violations detected")
    sys.exit(1 if missed_count else 0)


if __name__ == "__main__":
    main()
