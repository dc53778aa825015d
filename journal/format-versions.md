# Replaying the log of an earlier release

Log entries and snapshots are positional, and the log holds commands, not their results. The fixes of C1, S5, S9, S18,
R3 and R9 change both the types and the rules.

Converting each old command to a new one is the least code, and is wrong. Viewers have already seen the old dates and
gaps. Each origin also has its snapshot at another entry, so one would replay by the new rules what another has stored
by the old ones, and the replicas would differ for good.

So `version_1` freezes the old rules with the old types. An upgraded origin keeps the old state until the first entry of
version 2, and all three convert at that entry. The price is a second copy of those rules, which also keeps their faults
for old entries: an old entry that pads millions of gaps (S5) pads them again.

**Tests.** `crates/storage/sequencer/tests/version_1` replays 6,000 random commands. A program linked against the old release
recorded, for each, whether it was accepted and a hash of the whole state. `crates/cli/tests/ingest/stored_formats.rs`
opens data directories of the old release and compares the playlists.
