# Format version 3: tagged fields, and one frozen copy of the old rules

**Problem.** Log entries, snapshots and messages were positional postcard. Each added field was a new format, nodes of two
formats refused each other, and the upgrade to 0.2.0 interrupted playback. Version 2 had already worked around itself: one
table followed the snapshot as a second value, and one rule had its own kind of log entry. Four changes to commands, records
and consensus messages were about to be made at once.

## The encoding

One stream of 7 tracks with 6 parts in each 2 s segment, and a window of 2 hours: 151,200 parts. Each codec ran three
times, alternately, in a release build on one core of a 32 vCPU AMD EPYC VM that was busy with builds. The sizes are exact,
and the times are the range of the runs.

| Codec | Snapshot | Encoding it | Loading it | Record | Decoding it |
|---|---|---|---|---|---|
| postcard (version 2) | 4.67 MB | 7 to 10 ms | 6 to 10 ms | 45 B | 49 to 66 ns |
| `rmp-serde`, full names | 17.36 MB | 66 to 88 ms | 72 to 86 ms | 180 B | 661 to 766 ns |
| `rmp-serde`, short tags (version 3) | 7.06 MB | 16 to 25 ms | 18 to 27 ms | 73 B | 218 to 252 ns |
| `ciborium`, short tags | 6.91 MB | 16 to 23 ms | 63 to 68 ms | 72 B | 1,008 to 1,041 ns |
| `cbor4ii`, short tags | 6.91 MB | 9 to 11 ms | 21 to 35 ms | 72 B | 339 to 373 ns |

Three earlier runs, on a core that other processes shared, took about four times as long: 22 to 39 ms to load postcard, and 70 to 93 ms
for version 3. The program is `experiments/encodings`, with the types of commit 6d867a8. Only the timeline was measured, which is most of a snapshot.

| Option | Verdict |
|---|---|
| MessagePack (`rmp-serde`) with one-letter tags on the types of parts and segments | Chosen. It is within 2% of the size of CBOR, and the fastest tagged codec to load. |
| The same with full field names | A snapshot is 3.7 times that of postcard. |
| CBOR (`ciborium`) | The slowest to load. |
| CBOR (`cbor4ii`) | The fastest tagged encoder. Snapshots are encoded outside the driver's task, so that gains little. |
| Protocol Buffers, on paper | Probably the smallest, but each type would exist twice, with a conversion between them. |

**Cost.** A snapshot takes about three times as long to load. It is 51% larger, and so are a cold node's tail and its history. A record has 28 bytes more: 0.6 kB/s for each
such stream and link, beside about 1.7 MB/s of media.

**A trap.** `rmp-serde` writes the length of a byte string in 32 bits. The state of about 600 such streams exceeds that, so a
snapshot's state has a frame of its own, with a 64-bit length.

**Unknown input.** An unknown field is ignored. An unknown variant is an error, not skipped: an origin that skipped a command,
or an edge that skipped a record, would serve another timeline for good. The definition's types used to refuse unknown
fields for the sake of the JSON API, which would have made every new property of a track a new format. That check is now in
the API's parser.

## Old logs

A log holds commands, so an old log must replay by the old rules ([version 2](format-versions.md) has the argument).

| Option | Verdict |
|---|---|
| Have 0.2.0 write a final snapshot | It has no such command, and a crashed origin would have none. |
| Keep the old rules as branches of the live sequencer | Every later change of a rule would need a branch. |
| Freeze the rules, and convert the frozen types to the live ones field by field | That was version 1. The frozen code had to change with each new live field. |
| Freeze the rules, and encode the frozen types by name (chosen) | The result is a snapshot of version 3, which every later release must read anyway. There is no conversion code, and no dependency on a live type. |

The frozen copy has no error messages, emits no records, and shares its definitions and steering with version 1. Version 2 takes
1,870 lines for about 3,700 of live code, and version 1 shrank from 1,050 lines to 820.

Conversion at load alone is impossible. An origin cannot know at load whether the end of its log is committed, so it keeps the
old state until the first entry of version 3, and all three convert there. `origin/src/log/upgrade.rs` is the only live code that knows.

**Tests.** A program linked against 0.2.0 recorded a hash of the whole snapshot after each of 8,000 random entries, and the
frozen rules give the same bytes after each. So did 200 further seeds, run once. Encoding by name has one silent failure: a live field with a
default and another tag. So a second test checks, at every hundredth entry, that the live state has each converted value.
`stored_formats.rs` opens directories that each release wrote. In those of 0.2.0 one origin stopped early, and the leader
has an uncommitted tail.

## Keeping older releases off converted data

0.2.0 wrote an empty file whose name stops 0.1.0 ([O38](bugs/o38-rollback-reuses-uris.md)). Both releases refuse a part file of
another version, so renaming the part files to `N.v3.parts` stops both, and the marker is gone. A directory whose part files have all
expired is protected only by `log.v3`. As before, nothing can stop an old release on a whole old copy of `data_dir`.

## Negotiation

A caller states a range of versions, and the server selects the highest common one. With a single version there is nothing to
switch yet, so no code depends on the result. The next release must hold back a new command until all three origins have its version.
