# L1 to L8: tests that were loosened after a failure

Reviewed against the strict promises by a model that made none of these changes.

| Row | Change | Verdict |
|---|---|---|
| L1 | P3b excepts the second after a catch-up burst | Kept. The strict promise has that exception. |
| L2 | `shield-overload-cpu` has a quota of 0.22 cores and no goodput gate | **Still weaker.** A gate needs a measurement on idle cores, which was not made. Under `--light` the fault keeps the original share of 0.02. |
| L3 | Failing loads are outside `scenarios/` | `tests/cases/cluster/experimental_load_fails.py NAME` runs each. In one run on five shared cores, `random-dense` passed, `slowdown` broke P3a and P3b after its overload, and `join-burst` was void. The two long ramps were not run. |
| L4 | Loads are 10% lighter, and a crowd arrives in 6 s | **Still weaker.** `join-burst` has the original arrival rate. |
| L5 | D3 excuses seconds without parts | Kept. D3 counts from an acknowledgement, so a part that never existed is not due. |
| L6 | P5b has 50 ms after a loss of quorum, and is skipped on slow links. A repeated fetch can be void. | Kept. The 50 ms are those of `d`, such a link is no path, and a void run no longer passes. |
| L6 | P3a accepts a reset in an overload | P2d allows a reset after the headers. **Still wider** than the promise: the checker does not require that a shield shed that request. |
| L7 | Scenarios waive D3, D4 or gates | Kept. Their faults stop the encoder, the quorum or every path, and the players never skip. P1a to P5b cannot be waived. |
| L8 | The ffmpeg and flood tests lost a case; browser tests do not assert the absence of stalls | Not changed. [An earlier review](audit-assumptions.md) says which tests replace the first two. Stalls in browsers are still only measured. |
