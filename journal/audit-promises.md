# An independent audit of the promises

## The problem

The fleet and the checker share no code with the servers, but they were written alongside them and
against them. Both sides could share one misreading of a promise, and the scenarios publish only
through `livetier publish`, which is regular and well-behaved. So a model that wrote none of the
product listed the promises from the requirements and `docs/`, and wrote a second set of clients and a
second checker in Python: `audit/`. It read product source only to diagnose a finding.

```sh
audit/run --program target/release/livetier [--previous-program BINARY] [--seed N] [--only REGEX] [--jobs N]
sudo audit/slow-links target/release/livetier
```

## What is promised

The identifiers are those of [docs/promises.md](../docs/promises.md). Cases are in `audit/blackbox/cases/`.

| Promise | Cases |
|---|---|
| P1a, P1b: parts, segments, ranges and initialization sections are the published bytes, and framing shows every truncation | `load.*`, `upstream.streaming_and_truncation`, `playback.{ranges_and_head,growing_segment,unusual_http1_clients}` |
| P1c: one value per position after repeated, cut, stalled and racing uploads; a path never refers to other bytes | `load.*`, `ingest.*`, `timeline.delete_and_create_again`, `recovery.restart_orders` |
| P2a, P2b: no gap or repeat; one path, duration, date and discontinuity count per number; deltas agree; a hint is the next part | `load.*`, `timeline.*` |
| P2c: no step back, also on a plain reload at another edge; such a reload includes every acknowledged part | `load.*`, `timeline.uneven_segments`, `recovery.failover_without_retries` |
| P2d: 503 with Retry-After, never 404 or 400 from a stale view | `load.*`, `recovery.{no_shield,no_quorum,cold_edge_with_long_history}`, `playback.advance_limits` |
| P3a: named media starts within 1 s; nothing is named before its upload | `load.*` |
| P3b: at most 3 parts behind on any path, with no time for detection; 503 without a path; no hold past 3 target durations | `load.*`, `playback.hold_timeout` |
| P4a: fetchable for the window with one origin lost, one after another; ingest continues; restarts of all origins; empty, old and corrupted disks | `load.*`, `recovery.*`, `storage.*` |
| P4b: no acknowledgement without a quorum | `load.{quorum_loss,random_faults}`, `recovery.no_quorum` |
| P5a, D1: one fetch per part and shield, evictions included; edges collapse, and never contact an origin; waiters that cancel or freeze harm nobody | `upstream.{one_fetch_per_shield,one_fetch_beyond_memory,frozen_readers}`, `playback.cancelled_waiters` |
| P5b: bytes or a 503 within 1.5 s | `upstream.rewind_surge`, as viewers see it |
| D2: streaming while the bytes arrive | `upstream.streaming_and_truncation` |
| D3, D4, D5: parts within 1 s, on cold edges and with one provider down | `load.*`, `upstream.{live_after_history,join_burst}` |
| The ingest API: every request, parameter, status and size limit; writers; 64-bit numbers; 507 | `ingest.*`, `timeline.*`, `storage.full_disks` |
| Playback: variant order, 30 s and full playlists, directives, HEAD, CORS, caching, pathways | `playback.*`, `timeline.sliding_and_delta_playlists` |
| Commands: flags, defaults, exit statuses, `--json`, `cluster.json`, signals, a second `up`, the admin listener, the gateway | `commands.*` |
| `fleet` plays any LL-HLS stream, and `fleet` and `check` report a faulty one | `fleet.*`: 9 correct and 10 defective variants of a mock server |
| What 0.1.0 stored opens whole: log, snapshot, parts, steering policy, spool, history and publisher's record | `upgrade.stored_*` |
| An upgrade keeps all promises: origins first, edges first, or the origins together | `upgrade.{origins_first,edges_first,origins_together}` |
| The first viewer of a stream that an edge does not prefetch gets the same promises, and a playlist within 1 s | `joins.unwatched_streams` |
| A restarted edge lists the whole window despite a silent shield | `joins.restarted_edge_with_silent_shield` |
| An idle edge admits slow viewers | `joins.slow_viewers`, `audit/slow-links` |
| Closed segments, old parts and their ranges are whole on established connections, do not delay live parts, and never complete after a truncation | `bulk.*` |
| A paused edge sheds nobody; one that sheds stays correct and recovers; a shield with saturated links refuses rewinds in time and serves live parts | `overload.*` |
| A gateway keeps its spool and initialization sections through a stop of 75 s, and does not delay live media afterwards | `gateway.*` |

## Method

- The binary is a black box. The audit uses `livetier up`, `cluster.json`, signals, the data directories
  and documented configuration keys. Clients use HTTP/1.1, with and without TLS, and HTTP/2.
- In the `load` cases, each node gets a configuration in which every peer's `advertise` address is a TCP
  proxy of the audit. A proxy holds back one direction or both, resets, delays or limits the rate.
- The publisher sends 3 tracks in real time. Every fifth part is a race between two values at different
  origins. Eight viewers keep a blocking reload open at one edge each, six change edge on every reload
  and drop `_HLS_msn` half of the time, and three read 30 old or just acknowledged objects a second.
- Each `load` case ends by killing one origin, emptying all shields and edges, and reading everything.
- The checker computes paths and quorums from the recorded faults. One miss fails a case, also for D3.
  A missed time limit is void only if the audit's own event loop stalled for 100 ms during the request
  or in the second before it. Each case prints the number of void checks.
- `load.checker_can_fail` applies 19 mutations to a real record, at least one for each predicate that the
  checker judges, and fails unless each is reported under the right identifier.

### Not covered

- Links are encrypted, so P5a is judged from byte counts without faults, and from the origins' own
  counter for evictions. P5b is seen only through edges, and no case saturates a shield for long.
- The load is about 200 requests a second. Capacity, stall gates and several regions are left to the scenarios.
- Power cuts, slow disks, clock jumps, repair speed, playback tokens, certificates, `init`, `scenario`,
  `recover` and real players. The 2-hour window is pre-loaded, not waited for.

## Findings

No run found a wrong byte, a lost part, a fork, a step back or an acknowledgement without a quorum.

| Finding | Evidence | Outcome |
|---|---|---|
| **P3b and D3.** When the leading origin and a shield went silent together, healthy edges listed nothing for 0.85 to 1.1 s, although acknowledgements resumed after 0.2 s. | Parts of 1/3 s mostly hid it, because 3 parts are 1 s. With parts of 0.16 s, 4 of 5 runs trailed by 4 to 6 parts. With 1/3 s, one part was listed after 1.10 s, and in one run 19 of 20 players stalled. | Fixed in 512be86: a shield leaves a silent origin sooner. Those 4 seeds and one more then passed. |
| **A node froze when nobody read its standard error.** | With a full pipe, the first access log line blocked, and playlists got 503 despite a path. | Fixed: logs pass through a bounded queue. |
| `fleet` and `check` passed a server that answered 404 to a hint and then listed it. | `fleet.defective_servers`. The mock first refused 30% of media requests at random, and was missed once. | Fixed. The mock's defects are now deterministic, with one for hints. |
| `fleet` and `check` exited with 1 from a void run in which nothing was missed. | 20 viewers on a busy host | Fixed in c3afc7d: the exit status is 0, and the verdict stays void. |
| `"target_duration_s": 2.0` got 400. | `ingest.definition` | Fixed |
| An `msn` above 2^64 − 5 got 400, which no document said. | `timeline.large_sequence_numbers` | Documented. The case now starts at 2^64 − 10. |
| **P3b at a cold edge.** With 1,000 abandoned streams of 7 tracks, one of two shields paused and busy CPUs, an edge still answered 503 at least 1.6 s after its start. The allowance is 1 s. | `upstream.live_beside_idle_streams`, at the first request after all 4 edges restart. It failed twice: with the whole cluster on 2 cores, and in the last run below. | Open in 0.1.0. An edge now prefetches only the streams in demand, and the case passed in every run of the second audit. |

Three behaviours are deliberate, but can surprise a reader of the promises:

- An origin that restarts while another is down does not serve until the third returns or an operator
  runs `livetier recover`, since it cannot know that its disk is not an old copy. Two running origins
  with intact disks then answer 503. The checker counts a restarted origin as failed until it is ready.
- A track that is silent for 6 s while others advance is padded with gaps, so its late parts get 409.
- A deleted stream's space is reclaimed after about 30 s, and a full origin answers 507 until then.

## Mistakes of the audit

- The first cases expected no padding, space within 20 s, and media of an idle stream beyond its window.
  They now check the padding and the rejoin, space within 100 s, and that numbering continues.
- The first P4b check reported 9 acknowledgements "without a quorum". It counted a restarted origin as
  absent until `/readyz`, but an origin votes before it has copied all bytes. For P4b, an origin now counts
  from the start of its process. `recovery.restart_orders` checks that such a vote forks nothing.
- On a host with a load average of 120, the audit's own stalls voided up to 280 checks a case, and cases
  with fixed time limits failed. Those runs say nothing about time, so run it on 8 idle cores.
- The first attempt at the last run ended in bind errors, because the default ports were in that host's
  ephemeral range. The default is now 11000.

## Full runs before release 0.1.0

The 32-core host was shared with other work.

| Commit | Host | Seed | Cases | Checks | Failed |
|---|---|---|---|---|---|
| 5936b82 | 8 cores | 2451 | 167 | 2,178,646 | 2: the silent origin and shield; the hint's 404 |
| 5936b82 | 8 cores | 2461 | 167 | 2,197,400 | 1: the silent origin and shield |
| 9d421bf | 32 cores | 21 | 172 | 2,171,760 | 0 |
| 144d787 | 32 cores | 22 | 172 | 2,187,072 | 0 |
| **5013e48, after the last fix** | 8 cores | 1 | 172 | 2,199,154 | **1: the cold edge with 7,000 tracks** |

The last run took 3 min 42 s with 8 clusters at once. Its 11 `load` cases recorded 108,418 requests, with
no violation and no void check. It was not repeated to obtain a pass.

## The second audit

Another model, which had written none of the product, audited the changes since 0.1.0. It added the `upgrade`,
`joins` and `gateway` cases and `audit/slow-links`. It also found that the checker judged D3 at a part's first
byte. It now uses the last, and has a mutation for that.

No run found a wrong byte, a lost part, a fork, a step back or an acknowledgement without a quorum.

### An idle edge refused viewers on slow links

The edge inferred a full link from the delay of its connections. A viewer that fills its own slow link looks
the same. These are the refusals in single runs of `audit/slow-links`, or of the script that preceded it (*):

| Program | 24 links of 0.5 to 2.8 Mbit/s | 80 links of 2 to 11 Mbit/s |
|---|---|---|
| 0.1.0, which does not measure its link | 0 | 0 |
| 05e5953 | 2* | |
| 5088216 and c9fb52f: each connection is compared with its own past | 91*, 99*, 398 | |
| 07edd3b: nothing is measured under 100 Mbit/s | 0 | 4,332, at 3% CPU |
| f4bdf38: the measurement needs `edge.measure_link` | | 0 |

Two fixes each passed the test that existed at the time. Slow readers on loopback (`joins.slow_viewers`) add no
delay, and 24 links stay below the threshold that the second fix added. So test a fix beyond its new threshold.

### Other findings

| Finding | Evidence | Outcome |
|---|---|---|
| **P3b.** After both shields and an edge were killed, 80 ms from the origins, that edge listed 1.13 s after its path returned. The limit is 1.09 s. | A cold shield needed 0.52 to 0.60 s, and once 1.16 s. Acknowledgements were slow in that second too, so the host probably contributed. | 35f0f1b dials all three connections at once. The same seed also passed once without it, so later passes are weak evidence. |
| **P4a.** On oversubscribed cores, single cold rewinds got 503 after 0.9 to 1.4 s. | The origins' rewind threads yielded to other processes too. Beside 8 busy loops on 2 cores, the slowest of 120 reads took 110 to 300 ms, and 34 to 73 ms with 0.1.0. | Changed in 27ab70a. The audit did not repeat that comparison. |

### Mistakes

`joins.unwatched_streams` failed three times, probably through the audit itself: when its event loop stalls, so do
the proxies on all links, and the origins hold elections. The first guess was the proxies' byte rate, so the case
was split into full parts without proxies and small parts with them. It failed again, without a record. A diagnostic
run then showed stalls of 0.15 to 0.33 s just as a paused origin resumed, also without proxies. Over HTTP/1.1, each
hedged upload had left a TLS handshake waiting there. The case now publishes over HTTP/2, with the same limits.

### Not covered

The rejoin of a padded track that trails, the 16 KiB limit of ingest headers, a gateway's batches and clock jumps,
and whether an upgraded shield reuses its store instead of fetching again. The `upgrade` and `gateway` cases were
never run against a program with a known defect of their kind.

### Runs

| Commit | Cores | Seed | Cases | Checks | Failed |
|---|---|---|---|---|---|
| 05e5953 | 10 | 3101 | 172 | 2,243,246 | 1: P3b after a cold start |
| 05e5953 | 14, oversubscribed | 3102 | 10 new | 784,374 | 4: slow viewers; refused rewinds, twice; unwatched streams |
| 5088216 | 10 | 3103 | 182 | 2,977,631 | 1: unwatched streams |
| 05e5953, c9fb52f | 14, oversubscribed | 3104 | 1 `gateway` | 28 each | 0 |
| 27ab70a | 10 | 3101 | 6 | 279,108 | 0 |
| 07edd3b | 8 | 3201 | 142, until a port was in use | | 1: unwatched streams |
| 07edd3b | 14, oversubscribed | 3201 | 2, the diagnostic run | 94,082 | 0 |
| 07edd3b | 8 | 3101 | 181; 2 more found a port in use | | 0 |
| **f4bdf38, after the last fix** | 8 | 3301 | 183 | 2,971,654 | **0** |
| **f4bdf38** | 10 | 3302 | 183 | 3,035,149 | **0** |
| f4bdf38 | 8 | 3101 | 11 `load` | 2,130,102 | 0 |

No check of the last three runs was void.

## The third audit

A third model, which had written none of the product, audited 35c3ded, with 8b1e00e as the previous program. The changes
between them are admission by cost, the bulk queue, the shields' timeouts, hedging and the gateway's batch sizes.

**The one full run was not clean.** It found no wrong byte, lost part, fork, step back or acknowledgement without a quorum,
but four cases missed time limits, and two failed through mistakes of the audit. It needs repeating on an idle host.

### Changes to the cases

- `joins.unwatched_streams` is one case again, with full-size parts and link cuts. After its split, no case had both.
- `bulk.segments_beside_live_parts` reads segments of 2.4 MB, old parts and ranges around 64 KiB, on connections older than 1 s.
  It uses all three protocols and an HTTP/2 window of 20,000 bytes, with cancellations, six frozen readers and live hints.
- `bulk.segments_with_shield_failures` kills one shield or both while a segment of 6 MB crosses a slow link.

### Runs

The host ran other tests at the same time, and its load average reached 61. During the diagnostic runs, the hypervisor
took 37 to 39% of the audit's CPU time as steal time. That was not measured during the full run, which also ran 10 clusters
at once instead of the default 8.

| Commit | Purpose | Cores | Seed | Cases | Checks | Failed |
|---|---|---|---|---|---|---|
| **35c3ded** | **The full run** | 14 | 3401 | 184 | 2,831,170 | **6**; 29 checks were void, all in `joins.unwatched_streams` |
| 35c3ded | Diagnosis: five of those cases, two at once | 7 | 3401 | 5 | 431,371 | 2: unwatched streams, stored state |
| 8b1e00e | The same, at the same time | 7 | 3401 | 5 | 439,973 | 2: the same cases |
| 35c3ded | The sixth case, corrected | 7 | 3401 | 1 | 470 | 0 |

A pass in a diagnostic run does not cancel a failure of the full run.

### Failures

| Case | Evidence | Diagnosis |
|---|---|---|
| `load.one_fault_in_each_tier_with_short_parts`: **P3b and D3** | The leading origin and a shield were paused together. Acknowledgements resumed after 0.4 s, but three healthy edges listed nothing for at least 1.4 s, and answered 503. Hints took up to 1.07 s. The audit's event loop did not stall then. | **Open.** It is a valid counter-example, of the kind that 512be86 addressed. Some acknowledgements took 0.3 s in that second, so the host probably contributed. The cause of the delay was not found. |
| `joins.unwatched_streams` | Five first playlists: four took 1.00 to 1.38 s, and one got 503. The event loop, which also runs the proxies, stalled 67 times in 37 s. | **Open.** Three fell into nearly continuous stalls, and prove nothing. Two span a pause of the leader and a shield, with no stall during the request. The diagnostic run missed four first playlists and P3b twice, with 51 stalls. 8b1e00e ended at a 503 for a multivariant playlist, with 43. |
| `upstream.rewind_surge` | 62 of 360 cold reads started or were refused after 1.5 to 2.0 s. | Probably the host, but the case does not record its own stalls. Both programs passed the diagnostic run, without a refusal. |
| `commands.publish_and_fleet_through_faults` | One of 20 players stalled while the leader and a shield were paused and a provider was killed. | `fleet` declared its own run void. Both programs passed the diagnostic run. |
| `upgrade.stored_state` | 409 for the first audio part, from the previous program, before the upgrade. | A mistake of the audit: it publishes 240 video parts first, and if they take over 6 s, the origin pads the silent audio track, as documented. The case is unchanged, and should interleave the tracks. |
| `bulk.segments_with_shield_failures` | A 503 after 0.88 s, before the kill; and complete, correct bodies after both shields were killed. | Two mistakes of the new case. A rewind that has not started may be refused, and the proxies delivered what they had buffered. It now caches the first part and resets the links. |

Three of the four missed limits involve a pause of the leader and a shield. So a script, which is not part of the audit,
repeated that fault 14 times a run, with parts of 0.16 s and seed 3402. Both programs ran at once, twice, and swapped CPUs.

| Commit | Slowest hint of each pause, median and maximum of 28 | Pauses that broke P3b |
|---|---|---|
| 8b1e00e | 167 and 578 ms | 1, by 0.08 s |
| 35c3ded | 177 and 427 ms | 1, by 0.01 s |

That shows no regression, and it did not reproduce the delay of over 1 s. It does show that on such a host, this fault
sometimes exceeds 3 parts of 0.16 s with either program.

### Not covered

- No case saturates an edge thread or a shield's CPU. So admission near 90%, surges, the bulk queue's share of a
  saturated thread and the shortened timeouts of a shield are left to the scenarios.
- Hedging on a saturated link, and a gateway's batch sizes with slow origins. The `gateway` cases only drain a spool.
- `upgrade.stored_state` never reached its upgrade. The other four `upgrade` cases passed.
- `audit/slow-links` was not run, and the `bulk` cases were never run against a program with a known defect.

### Repeat at 29c23d0

After one further change, to the gateway's batches, the product's author ran the unchanged audit once more, with the new seed 3501, 8 clusters
at once and 22 cores. All 184 cases passed, with 2,945,527 checks, at 19% steal time. The open failures above were not fixed in between,
so this does not close them.

## The fourth audit

A fourth model, which had written none of the product, audited bf7d7a0. Since 71970cf, an edge thread sheds viewers when it has
fallen behind, a shield refuses rewinds earlier, and a shield leaves a silent origin sooner when its peer is silent too.

**Neither full run was clean.** They found no wrong byte, lost part, fork, step back or acknowledgement without a quorum.
But P3b broke in both, after a pause of the leader and a shield on saturated CPUs. 794699f has not closed that finding.

### Changes to the cases

- `upgrade.stored_state` alternates its tracks by segment, with the same parts and checks. It passed in both runs.
- `load.leader_and_shield_pauses_with_short_parts` repeats that fault 14 times, with parts of 0.16 s.
- `overload.*` has three cases: pauses of an edge with 400 viewers, such an edge with starved threads, and rewinds at three times
  the rate of the shields' links. The last two fail unless the product sheds. All three passed in each run, and in one trial with seed 4000.

### Runs

Each ran alone on a virtual machine with 8 AMD EPYC cores, with the default 8 clusters at once. The audit itself
saturates such a machine: in about a fifth of the seconds, the CPUs were under 5% idle.

| Seed | Previous program | Steal time | Cases | Checks | Void | Failed |
|---|---|---|---|---|---|---|
| 4101 | 71970cf | 0.8% | 188 | 3,836,402 | 10 | **3** |
| 4102 | 8b1e00e | 0.3% | 188 | 3,969,501 | 17 | **3** |

| Case | Seeds | Evidence | Diagnosis |
|---|---|---|---|
| `load.leader_and_shield_pauses_with_short_parts`: **P3b** | Both | In one pause of each run, viewers were over 3 parts behind, for up to 0.18 and 0.04 s. The elections ended after 0.43 and 0.65 s, and edges listed the next part 0.5 to 0.7 s after its acknowledgement. | **Open**; see below. |
| `joins.unwatched_streams` | 4101 | A multivariant playlist got 503 during the same fault. All four edges were unready until 0.6 s after the election. | **Open**, and probably the same cause. The exception ended the case early, without a record. |
| `commands.publish_fleet_and_check` | Both | 5 s after the start of `publish --prefill 60`, 29 and 27 of 30 segments were listed. | No document promises that speed. The case is unchanged, and should wait for the history. |
| `fleet.opaque_streams` | 4102 | 3 of 40 players stalled, without a violation, at a lag p99 of 28 and 38 ms in their two fleets. | Probably the audit's publisher was late. The case records no upload times, so that is unproven. |

The last three passed on both machines with two clusters at once. That cancels no failure.

### The pause of the leader and a shield

Diagnostic runs repeated the new case with both programs at once, on both machines, with the same seeds. The last column is the time from
the first acknowledgement after the election until the slowest viewer's next playlist. Times are the median and the maximum.

| CPUs | Commit | Runs that broke P3b | Pauses | Election, s | Playlist, s |
|---|---|---|---|---|---|
| About 60% idle | 71970cf | 0 of 6 | 84 | 0.21, 0.28 | 0.07, 0.35 |
| About 60% idle | bf7d7a0 | 0 of 6 | 84 | 0.21, 0.38 | 0.06, 0.28 |
| Saturated, with debug logs | 71970cf | 6 of 8 | 112 | 0.50, 0.88 | 0.22, 1.51 |
| Saturated, with debug logs | bf7d7a0 | 5 of 8 | 112 | 0.47, 1.09 | 0.30, 1.25 |

In the three slowest pauses of bf7d7a0 without a stall of the audit, the running shield judged the new leader or its follower healthy within 0.05 s of
the election, yet edges answered 503 for about 0.7 s more. So the time is probably lost in the fetches at the paused origin. `may_repeat_origin_fetch`
waits for a multiple of the other origin's silence margin, from the time at which that origin answers again. Jitter widens the margin,
a late timer multiplies it by 4, and a slow election restarts the wait. No log shows single fetches, so this is an inference.
The audit's proxies were short of CPU time too, and add to these delays.

### Not covered

- Time limits at an edge while it is starved, whether its remaining viewers recover under a lasting overload, and shedding after a rise of the bitrate.
- A shield that is short of CPU time. P5b is still seen only through edges.
- While a fault is active, a rewind's 503 is not retried, so the 3 s of P4a are judged only without faults and after overloads.
- `audit/slow-links` was not run. The `overload` cases were never run against a program with a known defect.

## The fifth audit

A fifth model, which had written none of the product, audited eefc922. Since bf7d7a0, a shield leaves a near origin that has
been silent for 500 ms without further margins.

**Both full runs were clean.** On saturated CPUs the fix shortens the slowest pauses, but **one of 48 diagnostic runs broke D3**.

### Changes to the audit

All were made before the first run.

- **P3b applies the documented exception for a catch-up burst.** It covers the second after an overdue part was acknowledged faster than real time.
  The old rule looked only at the four missing parts, and only at the end of a request. The new one judges every 10 ms of a lag, and has a mutation.
  It is stricter at the start of a lag, and more lenient after an election. Each case prints the number of excused checks and saves their record.
- The fourth audit's two P3b failures came within that second, with the publisher about 3 s or more behind its schedule. So they broke no documented promise.
- `commands.publish_fleet_and_check` waits for the history, and then expects 40 segments from 60 s of history and 20 s of live media.
- A case saves its record after an exception too. `joins.unwatched_streams` records a refused multivariant playlist as a failure, and continues.
- `fleet.opaque_streams` prints its publisher's delay. Its verdict is unchanged.
- The default is one cluster for every two cores, because the audit's proxies need one. One run kept the former 8.

### Runs

Each ran alone on a virtual machine with 8 AMD EPYC cores. Both also pass under the old rule for P3b.

| Seed | Previous program | Clusters | Idle | Steal time | Cases | Checks | Void | Excused | Failed |
|---|---|---|---|---|---|---|---|---|---|
| 5101 | 71970cf | 4 | 43% | 7.2% | 188 | 4,213,737 | 0 | 0 | **0** |
| 5102 | 8b1e00e | 8 | 27% | 1.8% | 188 | 4,117,861 | 6 | 4 | **0** |

Unlike in the fourth audit, no second was under 5% idle. So these passes alone do not show that the fix works.

### The pause of the leader and a shield

Two such machines each ran `load.leader_and_shield_pauses_with_short_parts` eight times at once, with both programs and the same four seeds.
They were 5 to 8% idle, with 0.3 to 7% steal time. Each row has 24 runs and 336 pauses. By mistake, the first series also logged every HTTP/2 frame.
"Playlist" is measured as in the fourth audit. Times are the median, p95 and maximum.

| Seeds | Commit | Election, s | Playlist, s | Pauses over 0.45 s | Failed runs | Runs that break the old P3b rule |
|---|---|---|---|---|---|---|
| 5211 to 5334 | bf7d7a0 | 0.56, 0.87, 1.15 | 0.24, 1.08, 3.03 | 115 | 1: P3b | 21 |
| 5211 to 5334 | eefc922 | 0.57, 0.85, 1.35 | 0.21, 0.82, 2.11 | 78 | **1: D3** | 18 |
| 6211 to 6334 | bf7d7a0 | 0.50, 0.82, 1.09 | 0.18, 0.97, 2.78 | 93 | 1: P3b | 21 |
| 6211 to 6334 | eefc922 | 0.49, 0.77, 1.33 | 0.17, 0.65, 1.34 | 56 | 0 | 14 |

**Open: D3 with seed 5214.** Three hints missed the limit, the first with 1.06 s, while the audit's event loop did not stall.
The running shield judged the paused origin silent 0.78 s into the pause, and the paused peer only after 1.52 s. By its HTTP/2 frames, it asked the peer
at 0.82 s, and a second origin at 1.39 s. While the peer counts as healthy, the job is next examined after the hedge delay of up to 400 ms and a round trip.
That timer, and not `may_repeat_origin_fetch`, probably sets the remaining delay. The frames name no parts, so this is an inference.

### Not covered

- The exception hides much of this fault from P3b. It covered 56% of the case in run 5102, and up to 86% on saturated CPUs, where the publisher
  fell up to 32 s behind. D3 and the playlist times above are the better evidence there.
- The audit still allows no stale 200 in the second after an edge starts or its path returns, which is stricter than the promise.
- P5a on a starved shield, where the fix removes the factor of 4. `audit/slow-links` was not run. The fourth audit's gaps remain.

## The sixth audit

A sixth model, which had written none of the product, ran the unchanged audit on b2ee345. Since eefc922, an edge's standing delay includes
waits outside its scan, it admits despite retries, and a shield checks a peer that replaces a failed origin after 120 ms.

**One of the two full runs was not clean.** Neither found a wrong byte, lost part, fork, step back or acknowledgement without a quorum.
The fifth audit's D3 failure did not recur in 96 diagnostic runs.

### Runs

Each ran alone on a virtual machine with 8 AMD EPYC cores. No case was rerun.

| Seed | Previous program | Clusters | Idle | Steal time | Cases | Checks | Void | Excused | Failed |
|---|---|---|---|---|---|---|---|---|---|
| 7101 | 71970cf | 4 | 49% | 0.8% | 188 | 4,187,789 | 0 | 0 | **0** |
| 7102 | 8b1e00e | 8 | 21% | 0.05% | 188 | 4,107,878 | 49 | 12 | **1** |

**Open: `joins.unwatched_streams` with seed 7102**, which also has all the void checks. Five first playlists got 503, because the edge could not
confirm the live edge. The CPUs were 2 to 9% idle. Two fell into nearly continuous stalls of the audit's proxies. Three followed a pause of the leader
and a shield, with an election that ended after 0.93 s, and the audit did not stall while they were refused. Two of those ended 0.06 s after the election.
The third was sent 0.19 s after it. The edges were under 2% busy, so admission was not the cause. The third and fourth audits saw such refusals too.

### The pause of the leader and a shield

Two such machines each ran `load.leader_and_shield_pauses_with_short_parts` 48 times, eight at once, with seed 5214 once on each.
Times are the median, p95 and maximum, as in the fifth audit. Four runs of the first row saved no record, so it has no times for them.

| Seeds | Idle | Steal time | Void | Excused | Pauses | Election, s | Playlist, s | Pauses over 0.45 s | Failed runs |
|---|---|---|---|---|---|---|---|---|---|
| 5211 to 5268 | 11% | 0.1% | 0 | 533 | 616 | 0.32, 0.47, 0.63 | 0.08, 0.31, 0.52 | 1 | **0** |
| 5311 to 5368, 5214 | 7% | 1.2% | 7 | 1,591 | 672 | 0.51, 0.73, 0.95 | 0.19, 0.54, 1.13 | 80 | **0** |

Only the second row has elections as slow as the fifth audit's. There, 12% of the pauses exceeded 0.45 s, against 17% for eefc922 without
logs of frames. No older program ran beside it, and the failure had occurred once in 48 runs, so this is weak evidence for the fix.

### Review of the changes

- **A burst of joins can now count as a surge on a thread with room.** The waits of joining clients are part of the standing delay. Above 0.6 part targets,
  the throttle becomes strict at any established utilization. A ClientHello that is 0.8 s old then sets `are_joins_starved`, which starts a surge
  whatever the capacity. That partly undoes the rule that a failover must not throttle itself. This is from reading; the runs below neither confirm nor exclude it.
- With a part target of 0.1 s or less, every sample contains a whole scan, so an ordinary scan counts as a standing delay. A thread would then be strict
  from about 60% utilization, and refuse from about 80%. This was not run.
- The shield's change only moves a timer, and `may_repeat_origin_fetch` still guards P5a. It has no test. A peer that was asked before the origin
  counted as failing appears to keep the longer timer.
- **The checker's narrower exception is accepted.** A second with any scheduled part, even a late one, is judged in full. But a missing part is dated by the clock,
  so one that an encoder delivers after its stall can fall into an empty second, as can one with a part target above 1 s. No test fails under the rejected rule.

For the first point, `scenarios/provider-failover.toml` ran alternately with both programs. The edge of bf7d7a0 is that of eefc922.

| Machine and seeds | Commit | Passed | Broke P3a or P3b | Resume after a crash, p99, s |
|---|---|---|---|---|
| First, 7211 and 7212 | bf7d7a0 | 2 | 0 | 0.37, 0.37 |
| | b2ee345 | 2 | 0 | 0.39, 0.37 |
| Second, 7311 and 7312 | bf7d7a0 | 0 | 1 | 1.11, 0.99 |
| | b2ee345 | 0 | 0 | 1.08, 0.37 |
| Third, 7201 to 7203 | bf7d7a0 | 0 | 3 | 1.43, 2.82, 3.70 |
| | b2ee345 | 0 | 2 | **4.85, 4.92**, 1.13 |

The scenario is sized for a faster machine than the last two. On the second, traces show no surge, but a standing delay of up to 191 ms, against
a threshold of 200 ms; bf7d7a0 measured 0. The third has the two slowest resumes, and no trace.

### Not covered

- No case of the audit saturates an edge thread with joins or retries, so the changes to admission are barely exercised.
- P5a on a starved shield. `audit/slow-links` was not run. The gaps of the fourth and fifth audits remain.
