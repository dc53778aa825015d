# L1 to L8: tests that were loosened after a failure

Reviewed against the strict promises by models that made none of these changes. The runs used a debug build on 6 shared cores.

| Row | Change | Resolution |
|---|---|---|
| L1 | P3b excepts the second after a catch-up burst | Kept. The strict promise has that exception. |
| L2 | `shield-overload-cpu` has a quota of 0.22 cores and no goodput gate | **The gate is restored, and missed.** It is 80% of the published capacity. The case L2 measures both on its own machine. One pair of runs gave 235 of 338 Mbit/s, or 69%. The quota stays, because `overload_factor` requires five times the goodput at any quota, and `--light` keeps the original share of 0.02. |
| L3 | Failing loads are outside `scenarios/` | **Each is now an expected failure:** `slowdown` (E1), `long-ramp-http1` and `long-ramp-thin` (E2), `join-burst` (L4) and `random-dense` (R46). In `long-ramp-http1`, 44% stalled and the edge refused media that it had named. `long-ramp-thin` was void. |
| L4 | Loads are 10% lighter, and a crowd arrives in 6 s | **`bench/scenarios` has the original sizes again.** It needs 32 idle CPUs, and has not run since. The crowd of 2 s is the case L4, which was void in its one run. The two shield scenarios keep 6 s, because [with 2 s a third of the crowd moved away](../edge-scenarios.md#two-corrections-and-their-review), which lightened the edge during the faults. |
| L5 | D3 excuses seconds without parts | Kept. D3 counts from an acknowledgement, so a part that never existed is not due. |
| L6 | P5b has 50 ms after a loss of quorum, and is skipped on slow links. A repeated fetch can be void. | Kept. The 50 ms are those of `d`, such a link is no path, and a void run does not pass. |
| L6 | P3a accepts a reset in an overload | **Restored.** A reset or a 503 needs a shield that sheds. |
| L7 | Scenarios waive D3, D4 or gates | **Narrowed.** A waiver of D3 or D4 takes effect only if a fault stopped ingest or every edge. |
| L8 | The ffmpeg test dropped `-http_persistent 1` | **Restored** as `dash_muxer_is_published_over_persistent_connections`. It checks the segments before ffmpeg exits, because ffmpeg discards its unsent media then. |
| L8 | The flood test skipped silent connections to an edge | **Restored.** The test now takes 78 s. |
| L8 | Browser tests do not assert the absence of stalls | The case L8 runs the tests that do. It needs an idle machine, so `scripts/test` still skips it. |
