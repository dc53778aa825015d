# E3: with default settings, an edge does not notice a full link

**Found by:** A model tester of the edge.

**How it shows:** The audience grows to 123% of a link, nobody is refused, and most viewers stall.

**Cause:** `edge.measure_link` is off, because it [takes many slow links for one full link](../edge-link.md).

**Failed attempt:** Measure by default, but act only while the rate within bursts is under 1.3 times the highest one at a low duty
cycle. That rate should be constant behind a shared link, and grow behind separate ones. These are the variants `measure-link` and
`constant-burst` of `experiments/edge-variants/overload-options.patch`, in single runs.

| Build | Oldest viewers who never stalled on the full link, % | Refusals in `audit/slow-links` |
|---|---|---|
| Default | 45; P3a and P3b broke | 0 |
| `edge.measure_link` | 100 | 4,332 in the earlier audit |
| The attempt | 100 | 66, on busy CPUs |

It still refuses viewers whom the edge could serve, so it was not landed. The run preceded [E4's fix](e4-short-queue.md).

**Fix:** The [probes of writes](../edge-link.md) replaced that setting in 0.3.0, which still stalled 3 and 5% of the oldest viewers in two runs of the case.
With the [admission by the slowest recent speed](../admission-margin.md) and the later changes of 0.4.0, it passed four of four runs. We did not isolate the change that did it.

**Test:** `edge_under_pressure.py link-saturation`.
