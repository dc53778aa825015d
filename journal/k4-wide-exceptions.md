# K4: three exceptions were wider than their reasons

Found by a model audit of the checker.

**Symptom.** One refused reload excused P3b for a whole edge. Every 503 to a peer shield passed. A fast fetch that
overlapped a fault allowed a second one.

**Cause.** The history did not say which viewer was refused, and the other two rules looked only at roles and times.

**Fix.** The fleet files a wait under `refused` if that viewer got a 503 since its last playlist; a record for each
viewer would grow with the audience. A shield may refuse a peer only without a direct link to a quorum, or after a fault
of its disk, since P5a forbids a second origin fetch. A fetch is excused only if it was incomplete or slow, or the fault
could hold its bytes in transit.

**Cost.** One more column in the history. An older history lacks it, so its refused viewers count as waiting.

**Tests.** `tests/cases/run K4`, `overload_excuses_a_stale_viewer_only_if_that_viewer_was_refused_in_it`,
`shield_may_refuse_a_peer_only_without_a_direct_path_to_the_part`,
`complete_fetch_allows_another_only_if_a_fault_delayed_it`.
