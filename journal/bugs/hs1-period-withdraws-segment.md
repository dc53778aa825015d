# HS1: a new DASH period withdrew a listed segment beside a dead track

**Found by** a model tester, with the recorded history of clients' requests. After a rendition was added, the manifest lacked the newest segment for 2 s.

**Cause.** The period waited until every track had begun it, but a dead track gets its gap only after the others have completed that segment.

**Fix.** Without a discontinuity, a period waits for no dead track of a kind that it has. After one it still does, because a restarted encoder may bring the track back.

**Remaining.** The segment is still absent between the first parts of the first and the last running track.

**Tests.** `period_of_an_added_rendition_does_not_wait_for_a_dead_track`, and the case.
