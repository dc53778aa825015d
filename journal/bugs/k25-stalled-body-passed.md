# K25: a body that never finished passed every promise

Found by a model reviewer of the checker.

**Symptom.** A proxy sent half of each media body and kept the connection open. Every viewer stalled, and P3a passed.

**Cause.** A timeout after the first byte was never judged, because a player's timeout also ends its healthy requests.

**Fix.** The fleet records an unfinished media body that had made no progress for 1.5 s, and that breaks P3a for named media.

**Failed attempt.** A limit of 3 s missed joining players, who give up after 2 s.

**Cost.** The history has one more kind of failure, which an earlier `check` cannot read.

**Tests.** `tests/cases/run K25`, `body_that_stops_half_way_leaves_evidence_for_p3a`, `stalled_body_of_named_media_needs_a_lost_path`.
