"""Shows that the checker can fail: each mutation of a real record breaks one predicate."""

import re
from collections.abc import Iterator
from dataclasses import replace

from .checker import Checker
from .record import Record, Topology, compute_digest


def find_undetected_mutations(record: Record) -> list[str]:
    def count_violations(candidate: Record, predicate: str) -> int:
        return sum(violation.predicate == predicate for violation in Checker(candidate).check_record())

    record = replace(record, host_stalls=[])
    return [
        f"{predicate}: {description}"
        for predicate, description, mutant in (*mutate_media(record), *mutate_playlists(record))
        if count_violations(mutant, predicate) <= count_violations(record, predicate)
    ]


def mutate_media(record: Record) -> Iterator[tuple[str, str, Record]]:
    request = next(entry for entry in record.media if entry.source == "listing" and not entry.offset)
    upload = next(
        entry
        for entry in record.uploads
        if (entry.track, entry.index) == (request.track, request.indexes[0]) and entry.outcome.succeeded
    )
    outcome = request.outcome
    late = replace(outcome, started=outcome.sent + 1.5, ended=outcome.sent + 1.5)
    for predicate, description, mutant in [
        ("P1a", "other bytes", replace(request, digest=compute_digest(upload.body[::-1]))),
        ("P1b", "a complete prefix", replace(request, length=10, digest=compute_digest(upload.body[:10]))),
        ("P1b", "an empty 200", replace(request, length=0, digest=compute_digest(b""))),
        ("P2d", "404", replace(request, outcome=replace(outcome, status=404))),
        ("P2d", "503 without Retry-After", replace(request, outcome=replace(outcome, status=503))),
        ("P3a", "a slow listed part", replace(request, outcome=late)),
        ("P3b", "a hold of 7 s", replace(request, outcome=replace(outcome, ended=outcome.sent + 7))),
        ("P4a", "a refused rewind", replace(request, source="rewind", outcome=replace(outcome, status=503))),
        ("D3", "a late hinted part", replace(request, source="hint", outcome=late)),
        ("D3", "a late last byte", replace(request, source="hint", outcome=replace(late, started=outcome.started))),
    ]:
        yield predicate, description, replace(record, media=[*record.media, mutant])
    yield "P1c", "two values", replace(record, uploads=[*record.uploads, replace(upload, body=b"other")])
    yield "P4b", "no quorum", replace(record, topologies=[Topology(0, frozenset(record.origins[1:]))])


def mutate_playlists(record: Record) -> Iterator[tuple[str, str, Record]]:
    requests = [entry for entry in record.playlists if entry.viewer == 0 and entry.text]
    text = requests[-1].text
    for predicate, description, mutant in [
        ("P2a", "a missing part", re.sub(r"#EXT-X-PART:.*\n", "", text, count=1)),
        ("P2b", "other dates", text.replace("DATE-TIME:2", "DATE-TIME:3")),
        ("P2b", "shifted numbers", re.sub(r"(?<=MEDIA-SEQUENCE:)\d+", lambda match: str(int(match[0]) - 1), text)),
        ("P2c", "an older playlist", requests[-3].text),
        ("P3a", "a report of a future part", re.sub(r"(?<=LAST-MSN=)\d+", lambda match: str(int(match[0]) + 2), text)),
        ("P3b", "a stale playlist", requests[-8].text),
    ]:
        yield predicate, description, replace(record, playlists=[*record.playlists, replace(requests[-1], text=mutant)])
    held = replace(requests[-8], outcome=replace(requests[-8].outcome, ended=requests[-1].outcome.ended))
    yield "P3b", "a reload that is held for 7 parts", replace(record, playlists=[*requests[:-8], held])
