# K17: false violations

Found by a model tester of the checker.

**Symptom.** A lost reply, a re-created stream, byte ranges of one initialization file and two media playlists in one
directory were reported as wrong bytes.

**Cause.** The audit built segments from acknowledged parts only, and the other objects shared a key.

**Fix.** The audit uses the checker's valid bodies. A record with two streams of one name is refused. Keys include the
byte range and the media playlist's name.

**Cost.** A publisher that gets SIGKILL still loses the record of its uploads in flight; that needs a record written
before each send.

**Tests.** `tests/cases/run K17`.
