# Which tests block a change

**Problem.** CI took about 20 minutes. It spent several of them on 62 reproductions of open bugs, which could not fail it,
and it ran real-time scenarios, which could fail it by chance. It never ran the conformance suite in `audit/`. When that
suite was run on e4783e0, 9 of its 183 cases failed:

| Cases | Cause |
|---|---|
| 3 of `timeline.sliding_and_delta_playlists` | A real fault of the extended playlists |
| 3 of `playback.steering_pathways`, and `commands.status_steer_and_drain` | They predated spare pathways |
| `commands.up_with_other_ports_and_path` | It copied a state directory, which counts as a restore. It now moves it. |
| `joins.unwatched_streams` | A time limit, beside a compiler |

**Options.**

| Option | Result |
|---|---|
| Keep the scenarios, and judge only violations that no slowness explains | Not built. A rare real bug would still block an unrelated change, and the 31 scenarios take most of the time. |
| Repeat a test that fails | Not built. It hides rare real faults. |
| Split by whether a busy machine can change the result | Chosen. `scripts/test` blocks, and `scripts/test-timed` has the rest. |

**Finding the timed tests.** Reading them suggested that many Rust tests depend on real time. That guess was wrong. The 913
tests that are neither simulations nor the old gateway's ran on 7 shared cores, while their whole process tree was frozen
at intervals through a cgroup:

| Freeze | Failed |
|---|---|
| 1.2 s after each 3 s | 0 |
| 3.5 s after each 4 s | 1, which waits for the edge's idle timeout |

So they all stay. A Rust test that must judge real time is named `timed_*`.

**The conformance suite** has `--untimed`. It judges no upper time limit, follows `Retry-After`, and leaves out the cases
that expect a 503 or depend on a deadline. That keeps 116 cases, which take 90 s on 7 cores.

**Browsers at an overloaded edge** blocked at first, and failed one of three runs: the edge refused Shaka's first request, just
after the previous test's overload. Admission follows the load that the edge measures, so that file is timed too, and unchanged.
Why the edge still refused then is not known.

**Cost.** A change that breaks only a scenario can land. Run `scripts/test-timed` before a release.
