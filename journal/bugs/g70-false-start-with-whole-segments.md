# G70: a false start with whole segments defined a stream that refused its encoder

**Found by** a model tester of the gateway.

**Symptom.** ffmpeg stopped 1.2 s into a new stream, and returned 7 s later. The part target was 1.2 s, so every later segment got 409.

**Cause.** Without a complete segment, the lowest part target was that of chunked uploads.

**Fix.** If each segment so far is one part, and the first is too long for that target, the lowest part target is 2 s.

**Limit.** A false start of under 0.43 s, or whole segments of over 2.5 s, still define a stream that has to be deleted.

**Cost.** An encoder with fragments of 0.5 or 1 s that stops after its first one gets a part target of 2 s, until the stream is deleted.

**Tests.** `definition::tests::aborted_run_with_one_long_fragment_leaves_room_for_whole_segments` failed before. `tests/cases/run G70`.
