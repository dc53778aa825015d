# KB14: a hole in one gateway's copy of an unnamed run was not filled from the other

**Found by** a model that listed the faults which the documents admitted, and shown on real processes by a model tester.

**Symptom.** One gateway missed a video segment and the other its audio. The video got a gap.

**Cause.** Without a name, each gateway makes a source of its own. The planner changed to the copy only if that continued every
track at that instant, and otherwise declared the hole at once.

**Fix.** It changes to a copy that continues any track which has stopped at a hole, and back at the copy's holes. It waits at a
hole while a running copy has not reached it. A track that resumes also skips what a copy has published, which was a way to G75.

**Tests.** `copies_on_two_gateways_fill_each_others_holes` in the sequencer. Of the unnamed seeds 60,000,000 to 60,002,999, those
with one encoder on two gateways that break property 4 fell from 21 to 17.

**Cost.** A hole in both copies is declared up to one upload interval and 0.7 s later.
