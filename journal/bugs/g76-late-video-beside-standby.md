# G76: with a standby, a restart whose video starts late loses its first video segment

**Found by** a variant of a model reviewer's script for V21. It is open.

**Symptom.** One encoder feeds two gateways, and restarts. Its video starts 1.1 to 1.7 s after its audio. The first
video segment gets 200 and is not published. Two runs of 18 streams had 11 and 15 tracks with a loss. With delays up to 0.9 s, there was none.

**Cause,** from the logs and the code. Video that is over half a segment late takes the second number. The writer pauses before the segment that it
lacks, and the standby takes over. The published audio ends inside the first video segment, so the standby takes that segment for a covered one.

**Fix to try.** None has been tried. A standby whose checksums match should discard only the segments that the writer has begun, and should not replace
a writer for a track that it lacks itself.

**Test.** `tests/cases/run G76`, an expected failure.
