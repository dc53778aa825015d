# K24: the recorded history lost its DASH viewers, and still passed

Found by a model tester of the whole cluster.

**Symptom.** `history_load.py` requested no DASH segment. 27 of 60 viewers ended with an exception in 120 s, and the exit
status was 0. `history_checker.py` also took a 507 for a final reply.

**Cause.** A pattern expected another order of the MPD's attributes, and a client's exception was only printed.

**Fix.** The pattern follows the MPD. A client's exception ends the run with status 2. A 507 is a reply to be repeated.

**Cost.** None. `history_checker.py` still does not read the `SegmentTimeline`.

**Test.** `tests/cases/run K24`.
