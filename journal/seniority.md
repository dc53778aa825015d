# An edge serves by seniority

## The problem

All viewers of a thread shared its lateness. With half of its CPU time, the edge of e4783e0 stalled about 70% of its oldest
viewers, and broke P3a and P3b over 350 times. It began to shed 3 s late. Two designs that estimated the demand had failed
(`e1-late-shedding.md`, `edge-shedding.md`), and the code had separate estimates for capacity, surges, handshakes, seeks and the link.

## The design

The order of service protects viewers, and needs no estimate: the oldest go first, so the newest absorb any shortage. An estimate
only decides who may start, where an error costs newcomers. `docs/http-server.md` and `docs/resilience-edge.md` have the rules.

A prototype (`experiments/edge-variants/seniority-prototype.patch`) let every publication preempt. It protected 95% of the oldest half, but
stalled 13% of an audience that just fitted. The reason is arithmetic. A key frame's round takes 1.6 intervals times the utilization `u`,
and the next 0.88. With preemption the last viewer waits for both, 826 `u` ms, and has 667, so `u` cannot exceed 0.81. Without
preemption it waits 533 `u` ms, but in an overload the backlog reaches the oldest viewers. A constant delay of the preemption has
that fault too, because the backlog is still there when the next key frame comes. So the delay falls from 250 ms after a key frame
to 0 at the next. Each round then has a time budget in proportion to its size.

## Each rule by itself

These are from the simulation, three seeds each, with `seniority-ablations.patch`. The thread holds 1,000 viewers. Each half has 400.

| Case | Without | Result with the rule | Result without it |
|---|---|---|---|
| Half of the CPU | Seniority | 0 of the oldest half stall | 205 to 305 |
| | The delay of the preemption | 0 | 4 to 16 |
| | Its fall to 0 | 0 | 39 to 63 |
| | Deferring input that follows a large body | 324 to 390 shed | 409 to 436 |
| | Minimal turns | Media starts within 703 ms | 14 s |
| | The admission limit | 324 to 390 shed | 1,070 to 1,534 |
| A load of 92% | The delay of the preemption | 0 stall | 14 to 26 |
| 85%, with three short slowdowns | The delay of the preemption | 8 to 33 stall, 0 shed | 31 to 157, and 20 to 47 |
| | Shedding only at the second late turn | The same | 33 to 126, and 0 to 179 |
| | Leaving out a pause of 300 ms | The same | 8 to 39, and 0. The rule matters only for pauses near the deadline, which a unit test covers. |
| A surge to 3 times in 2 s | The limit of 12% for late arrivals (50% instead) | 0 established viewers stall | 320 to 349 |
| | Refusing while 256 arrivals wait | 0 shed | 408 to 519 |
| | The admission limit | 0 established viewers stall | 59 to 90 |
| The same, with whole segments | Established bulk before arrivals | 30 to 163 newcomers shed | 22 to 35. It removed 89 stalls while the lane of arrivals was still large, and gains nothing now. |
| A full link of unknown rate | Delay probes | 0 of 200 established viewers stall | 179 to 193 |
| Up to 40 ms of jitter on every path, no full link | The allowance for jitter | 0 shed | 44 to 91 |

Behind a real queue of 12 ms, delay probes alone kept 25% of the established viewers playing, with 664 violations. With loss probes it was 100%, with none.
TCP's reaction to the losses had left the data in the sockets, so the queue was seldom long and few sockets were empty.

## Failures and wrong guesses

- **The pacing rate followed any late probes.** On loopback a write of under 64 KB is one segment, whose acknowledgement is delayed. The
  edge paced itself down to 400 of 1,500 viewers. Writes of under two segments are no longer probed.
- **8,000 viewers that left at once looked like a full link,** and so did single retransmissions under a CPU quota. A congestion that no
  acknowledgement ends now suspends the probes, and one overflow no longer slows the recovery of the rate.
- **Refusing in a surge only once the connections exceed the limit** admitted every crowd that fits. But for 2 s such a crowd and a surge are the
  same. By then joins had taken the time for handshakes, and the first 503 came after 1,343 ms at the median, instead of 104.
- **Refused viewers all entered at once,** because they need no handshake: 1,600 in one second, of whom 840 were shed again.
- **The share for late arrivals followed the measured utilization.** Handshakes postponed bulk bodies, which lowered that measurement, which raised the share.
- **Refusing every playlist of a shed viewer ended stock hls.js and Shaka for good,** within 4 s. The fleet's players retry for ever, so only Chromium showed
  it. Refusing every second reload did not help: hls.js counts the errors of all tracks together, and Shaka also gives up at a refused hint.
- **Answering all shed viewers instead** took 21% of the remaining CPU time, against 9% for refusals, and 27% of the oldest half stalled.
  So only a limited number are retained. In a larger shedding with no other edge, the stock players of the others still stop.
- **Churn hid the result.** 5% of the group "oldest half" had been replaced by new viewers, which are rightly shed first. That group now has no churn.

- **Serving overdue handshakes and retries by deadline, counting handshakes as the cost of refusals, and always delaying retries** (6ef6ada to c9f3c25) were meant to let HTTP/1.1 viewers
  open connections in a surge. The refusals of `edge-overload` then took 1,425 ms at p99 instead of 983, and 15 to 60% of the established viewers
  stalled in three surges, two of them on contended cores. They were undone.

## Results

The first table of results, which `docs/resilience-edge.md` had at 08f3c1c, started at about 73% of a core. Its rows with three seeds, and the long queue, were from c9f3c25, with the
changes that were undone. Those concern only refused clients. The short queue was from 11616c9. The other rows were from 7650109, which kept answering all shed viewers.

**The capacity on `match` fell.** Five audiences ran side by side, alternately with e4783e0:

| Viewers | e4783e0, seeds that pass | c9f3c25 | Its CPU time, cores | Its misses |
|---|---|---|---|---|
| 1,890 | 3 | 3 | 0.73, against 0.75 | |
| 2,075 | 2 | 0 | 0.81, against 0.81 | 99.57 to 99.97% of the parts on time; joins of up to 3 s; 0 to 2 refused |
| 2,260 | 0 | 0 | 0.88, against 0.86 | 92.5 to 99.6% never stall, against 100 |

The cost per viewer is the same. The probable causes were not separated: joins now come last, and the old scan served the viewers with the least buffer first.

**A failover with full handshakes is bounded by their cost.** On the Xeon VM a moved viewer took 300 µs for its ClientHello, 130 for its first requests and 120 for its first parts.
1,300 connections then need 715 ms, or 1.2 s beside residents that take 40%, and a player has 667 to 1,000 ms. There, 17% of the moved viewers stalled,
against 22% at e4783e0, and none when steering had opened their connections. The same bound left 65% of all viewers free of stalls in `edge-half-cpu-spare`.

**Retries bound the audience of a surge.** 7,300 refused clients took 12% of the thread, so it served about 85% of its capacity, not 95%.
Only a longer `Retry-After` or cheaper refusals can raise that.

## Second design round

The first design broke P3a and P3b in four cases, held 9% fewer viewers than e4783e0, and missed a full link behind a proxy. The runs' records showed these causes.

| Symptom | Cause | Change |
|---|---|---|
| Plain reloads took 1,003 to 1,010 ms | The wait for the probe and for a second turn restarted the deadline. | The response keeps its request's deadline, and such connections are read after 400 ms. Without that the simulation exceeds 1 s. |
| Named media got no response in a surge | A further connection's ClientHello was dropped, or waited behind thousands. | None is dropped, and an admitted address goes first. Without that, 2 of 20 such clients stall in the simulation. |
| Media started after 1.6 s on a proxy's connection | A head behind a full socket began a new wait. | It keeps its deadline. |
| Senior viewers with slow links stalled | Input after a large body waited for the next round, so without idle time a late viewer never caught up. | The handler announces a viewer that is behind. Serving its request at once, instead of in the latest round, raised the stalls in a simulated surge from 8 to 49. |
| 3,070 sheddings in a 25 s surge | A saturated thread postpones work, which lowered the measured cost and raised the limit. | During an overload the limit counts all admitted work. With a smaller share for late arrivals, simulated sheddings fell from 363 to 34. |
| Slow joins and refusals on `match` | Joins ran only at the start of a round, and the next round overtook the last viewers' part requests. | Arrivals use the slack of an even pace, an early round yields to reactions, and the limit is 95%. Only their sum was measured: 2,260 viewers pass on three seeds instead of none. |
| A join refused after an overload, among about 10 connections | Probably the mean cost of few unequal connections. It was not reproduced. | Under 32 connections, only a full thread refuses. The browser test then passed 9 of 9. |
| A full link behind a proxy | No probe saw it. | Closed receive windows give its rate, which pacing verifies. That alone kept 1 to 91% playing, because retries filled the link with minimal turns, and waits counted for the last writer. Without those it is 100%. |
| Behind a short queue the rate swung between 1,400 and 2,200 Mbit/s | Each overflow cut it twice. | One cut, and a plateau below the last overflow: 96 to 99% instead of 90 to 98%. |

**BBR or Reno for viewers,** behind the 12 ms queue, alternately: BBR kept 98.5, 99.5 and 100% playing with no violation. Reno kept 91.3, 97.5 and 98.3%, with 23, 0 and 7.
BBR took 561 to 584 µs per viewer and second, and Reno 510 to 600. So viewers use BBR. CUBIC was not available, and long paths were not compared.

**Wrong guesses.**

- Other preemption delays lost in the simulation. Steps of 0.2 and 0.3 intervals instead of 0.15 stalled 12 and 31 of the oldest 400 at half CPU, instead of 0.2. Delays of 70% and 40% during an overload stalled 5 and 6.
- Limiting the readmission of shed viewers by their catching up kept them refused for over 5 s after the overload, which broke P3b 65 times.
- A crowd that fits cannot be told from a surge by its first second. Only a thread with a steady audience now extrapolates.

## Open

- `protection.md` continues this entry, with the comparison of both designs at equal load.
- With 0.14 of a core for 1,100 or 1,500 viewers, even minimal turns do not fit, and the oldest stall (E1, E14).
- No rendition is lowered on a full link.
