# AO1: a slower archive command cut a complete archive short

A model tester of the operator's tools ran `livetier archive` again at a higher rate while the first command was still running. The second said "It is complete".
The tester deleted the stream, and the first command's next checkpoint then listed only 11 of 60 segments, for good.

**Cause.** Only the first checkpoint of a new archive was conditional. Every later one replaced whatever another command had written since.

**Fix.** A directory has no conditional writes, so a command locks `timeline.lock` in it, and a second one exits. In S3, the timeline and each manifest are written with `If-Match`.
After a conflict on the timeline, the command continues from the later of the two checkpoints. After one on a manifest, it replaces that only if the timeline is still its own.

**Rejected.** The first version made only the timeline conditional, and exited at a conflict. A command that stalled after its timeline could then still write old manifests,
and one run with `--no-follow` would have ended an unattended command that followed the stream. It also locked the directory itself, which NFS does not share between machines.

**Cost.** A directory has one more file, and its file system must support locks. An S3 server that ignores `If-Match` gives no protection. A resumed command reads each manifest once.

**Tests.** `directory_has_one_writer_at_a_time`, the tests of `checkpoint.rs`, and `slower_archive_truncates_complete_one.py`, with and without `store=s3`.
