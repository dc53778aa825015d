# LE9: a standby skipped up to the end of a gateway's outage

**Found by** a model tester who followed the leads of other testers.

**Symptom.** The bridge held two senders' media from 10 s to 26 s, and the active one ended at 14 s. The standby continued at 26 s.

**Cause.** A switch aligns two runs by their arrivals, and both backlogs arrived together.

**Fix.** If both runs have paused and resumed together, and the published one ends inside its backlog, the arrivals from before
the pause align them. That is also right if both inputs stalled, and needs no new header, so it serves any encoder that buffers.

**Tests.** `standby_continues_inside_a_backlog_that_both_encoders_have_held` in the sequencer.

**Cost.** None. A standby that began during the outage has no earlier arrivals, and is aligned as before.
