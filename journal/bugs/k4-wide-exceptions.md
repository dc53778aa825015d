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

## The remaining exceptions

A model that had not written the checker compared each predicate with the strict promises.

| Was accepted | Now | Test |
|---|---|---|
| Any 503 or reset of named media in an overload of the edge or a tier above | Only within the Retry-After of an overloaded shield's 503 to that edge. A shed rewind excuses only rewinds. Without a tap, P3a is not checked. | `edge_may_refuse_only_what_an_overloaded_shield_has_told_it_to_retry`, `refusal_by_an_untapped_edge_in_an_overload_leaves_p3a_not_checked` |
| Refusals for 2 s after an overload | None, unless the request arrived in it | `shield_must_not_refuse_a_request_that_arrives_after_the_overload` |
| Any failure at an edge without a path | Not for media that the taps show it to hold | `edge_without_a_path_must_serve_the_media_that_it_holds` |
| Everything while the viewers' link was cut or capped below the ladder, and for 1 s more | A cap excuses nothing. A cut excuses waits until 100 ms after it, but no answer. | `cut_viewer_link_excuses_no_answer_of_the_edge`, `rate_cap_on_viewers_is_no_excuse` |
| A reset before the headers in an edge's first second | Breaks P2d | `edge_that_has_just_started_may_refuse_but_not_reset` |
| Refusing a stored part to a peer shield without a quorum | Breaks P5b while an origin is reachable | `loss_of_quorum_does_not_excuse_refusing_a_stored_part_to_a_peer` |
| Late parts and stalls of a failed edge's viewers | They count for D3 and D4. Only the gates judge them apart. | `viewers_of_a_failed_edge_count_for_timeliness_and_smoothness` |
| A waiver of any of D1 to D5 | Only D3 and D4, and only after an outage of ingest or of every edge | `only_d3_and_d4_can_be_waived`, `waiver_of_d3_needs_an_outage_of_ingest_or_of_every_edge` |
| D4 "passed" when its gates were waived | It keeps their limits. After a total outage it is not checked. | `waived_gate_leaves_smoothness_not_checked_only_after_a_total_outage` |

**Two readings remain.** "That request is shed" includes an edge that obeys its shield's Retry-After without asking
again. Matching each viewer's 503 to a shed fetch of the same part was rejected: the history keeps one example for each
second, and it would forbid what Retry-After asks for. And a viewer whose link is cut is "not reading", since no edge
could tell it anything. `--promises-only` and `--light` still leave D1 to D5 out of the verdict, as their help says.

**What it showed.** Two faults of the system, [J5](j5-timeouts-do-not-nest.md) and [R45](r45-refusals-after-overload.md).
Of 71 light runs (every scenario, repeats of the overloads, `random` and `soak`, and 10 seeds of `random-dense`), one
showed J5, one was void, and the others passed. The tests of `shield-overload*` treat exactly those two messages as expected
failures, in an overload and for 2 s after it.

**Cost.** A file that waives D1, D2 or D5 is refused. Runs in which an edge goes silent now fail D3 and D4 if its
viewers stall, which is the known issue E8.
