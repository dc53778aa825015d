# LE6: one refused track disconnected the sender

**Found by** a model tester who followed the leads of other testers.

**Symptom.** A sender whose second audio track or video codec did not fit the stream lost its other tracks too.

**Cause.** Every 409 ended the run. A 400 or 413 dropped a batch, and the run still ended with "a gateway has all its media".

**Fix.** The reply's `reason` decides. Only `stream_ended`, `stream_deleted`, `run_reused` and `incompatible` for all tracks end
the run. A refused track is still uploaded, because `incompatible` can also mean that the origins are at a limit. Each refusal is
logged when it begins, and at the run's end.

**Test.** `upload::tests::refusal_of_a_track_or_a_fragment_is_returned_and_keeps_the_run`

**Cost.** A refused track keeps using the link.
