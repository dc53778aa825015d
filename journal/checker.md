# A checker that is strict and still right

**Problem.** One counter-example breaks a promise, and several promises are time limits with exceptions
that depend on the faults. An exception that is too wide hides bugs. One that is too narrow makes the
tests flaky, and then nobody believes a failure.

## Paths are computed, not assumed

The simple design excuses everything during any fault, which checks nothing when it matters. Instead the
checker rebuilds the graph of running nodes and working links at each start and end of a fault, and
excuses an edge only while no route through one or two shields exists.

## A slow test machine

The tests have to pass on a busy machine, where a process can wait a second for a CPU. Scaling the limits
would weaken every run, and retrying would hide real failures. So the machine is measured by things that
do not depend on the product: the fleet's scheduling lag, a byte through an idle proxy, and an fsync of
one byte. Each violation is either a wrong answer, which always fails, or a matter of timing, which a
void run reports without failing a test of the promises.

With a debug build pinned to 2 idle cores, 60 of 60 light runs passed, and none was void (64207e7). At a
load average of 250 on 22 cores, one pass of 20 scenarios had no failure and another had two, both in
P5a. They are the first two rows below.

## Where the checker was wrong

| Symptom | Cause | Change |
|---|---|---|
| P5a just after a silent drop | The tap sees a held-back request only after the fault has ended | A request may have been sent 1 s before it was seen |
| P5a while history was written | The proxies lagged by over 1 s, and stalls were not yet being measured | Measure whenever taps record; a retry within 5 s is a matter of timing |
| P5b behind a 5 Mbit/s cap | The tap read the response long after the shield had sent it | No P5b on a link that cannot carry the ladder |
| P3a in an overload | A segment that is shed after its first part can only be reset | Excused like a 503 |
| P3b exactly at the start of a partition | A paused viewer counted as waiting from the sending of a reload that the partition then got refused | It counts from the refusal |
| D2 | The waiter had resumed beyond the bytes that had arrived | Resumed fetches are left out |
| Stalls "on healthy edges" in 3 of 8 provider failovers | Probably viewers of the paused edge that stalled before two parts of silence had passed. Splitting the audience by provider did not prove it, because steering mixed the groups. | One part of silence is enough; none in 3 runs since |
| P5b in dense seed 20022 | A shield refused a fetch that it had held through a loss of quorum, a few milliseconds after the new part could at best have reached it | Such a 503 gets the 50 ms of `d`. We rejected a grace of 1 s. |
| P3a: a part named before its upload | The fleet read its clock before the socket, and was preempted between | Responses are dated after the read |
| *Too lenient:* only 363 checks of P3b in a sharded run, and none if all is well | Shards dropped provably fresh states without counting them | They are counted |
| *Too lenient:* 100% of parts on time through a 3.7 s ingest outage | Any fault of an edge, at any time, excused all its failovers | Only failovers near that fault |
| *Too lenient:* 15 s of backlog counted as one burst | Parts were late, but did not come faster than real time | A burst must be catching up |

## Where the product was wrong

| Found by | Predicate | Cause |
|---|---|---|
| `random`, 2 of the first 7 seeds | P5a | During an election, a shield abandoned held fetches on a healthy origin while their bodies were in flight |
| `miss-storm`, `random` | P5b | Shields refused the burst of refetches after an eviction |
| `miss-storm` with 131 nodes | | 136,000 refused refetches in 25 s; h2 closed connections that had a backlog of small frames |
| Dense seed 410 | P3a, P5b | A rewind fetch to a silent origin was not hedged |
| Dense seed 502 | P3a | Rewinds went to a shield that had restarted without a quorum, and were hedged after 680 ms |
| Dense seed 530 | P3a, P5b | Soon after a pause, a shield queued and refused a distant edge's rewinds |

After the first fixes, `random` passed 20 of 20 seeds of 90 s, with about 49 faults each. That said more
about the scenario than about the product. experiments/dense-faults/random-dense.toml overlaps more
faults, and failed 1 of 20 seeds at fae483c and 3 of 12 at 64207e7 (one was the P3b row above).
Later sweeps included the seeds that had failed:

| Commit | Runs | Failed | Of them |
|---|---|---|---|
| 9515118 | 32 | 14 | 9 refused rewinds without an overload. The others had only P3b, which I dismissed as the false report above. That was wrong for one. |
| 5936b82 | 19 | 5 | Four in P3a or P5b, one in P3b |
| b82ad2e | 16 | 2 | The two below |

Still open at b82ad2e:

- **P3b, seed 530** (and 7000 at 5936b82). After one origin's fault, shields that back each other up use
  the same origin. If it goes silent at once, they hedge to each other, and ask a healthy origin only
  1.25 s after the acknowledgement. Viewers trail by 4 parts.
- **P3a and P5b, seed 6112.** With one local shield stopped and 74 ms added to an edge's links, the other
  shield refuses that edge's rewinds after 850 ms.

## A stepped clock looked like a broken promise

In three runs of the scenario suite at 5088216, 13 of 72 valid or void scenario runs reported from 181 to
3,302 violations of P3a, in scenarios that had nothing in common. Release 0.1.0 did the same on that VM.
Where the table showed a lag, it was too good: `random` had a p99 of 34 ms instead of 120.

The fleet read a monotonic clock that it aligned with the system's clock once, while the publisher and
the taps read the system's clock. After a forward step, playlists therefore seemed to name parts before
their upload, and every lag was understated by the step. A step of 100 ms from libfaketime, 12 s into
`unreachable-edge --light`, gave the same signature: 839 times "before it was published", and a lag p50
of 0. The VM's evidence was not kept, so that its clock was stepped is an inference. Four of the 13, all
with seed 1, also missed time limits, with acknowledgements of up to 12 s. A step alone does not explain those.

| Option | Decision |
|---|---|
| Every process aligns a monotonic clock once | No: a publisher that has run for hours would disagree with a new fleet |
| Add the measured drift to the clock error | No: it widens every limit, and the lag stays wrong |
| The fleet reads the system's clock, and never goes back | Chosen. A forward step counts as a pause of all processes, which can only make a run look worse. |

With the same step, the scenario now passes, with a lag of 15 ms at p50 and 120 ms at p99.

## Steal time

Many failed runs had coincided with a hypervisor that withheld a third or more of the CPU time, which the fleet's timers did not show. The report now
plots it. It does not void a run: that would have excused time limits in every light run on a busy host, and the workload defines a void run by the fleet alone.

## Parts that never existed

`encoder-restart` twice reported under 99% on time, with no lag above 200 ms. A player that falls back at its third stall counts the parts since its last
one as missing, by the clock, and that stall was an outage of the encoder. Ignoring missing parts in every second that touches an outage gave 100%, and
an independent review rejected it, because it also excused real parts. Ignoring only seconds without any part turns one run's 96.7% into 98.3%, which
still fails. An exact answer needs the time of each inferred part in the history.
