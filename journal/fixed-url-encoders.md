# Encoders with a fixed URL, and the CMAF of encoders other than ffmpeg

## The problem

A run name in the URL tells the gateway which initialization section a segment belongs to. Hardware encoders, and the ffmpeg
command of release 0.2.0, cannot send one. Two ffmpeg processes send identical paths, each request on a new connection, so
nothing in a request names its run. The previous gateway inferred the run inside its segmenter, always chose one, and
published media with the wrong section when it chose badly (G4, G67, G77).

The plan was one module of about 600 lines with three rules: a section opens a run, a request joins the only live run that it
fits, and a request that fits several is refused. The module that resulted has about 2,100 lines, and it is not free of
wrong answers.

## Why three rules were not enough

Taken literally, they refuse valid input that 0.2.0 accepted. Each of these needed a rule of its own:

| Valid input | What it looks like |
|---|---|
| A reconnection repeats the section and two segments | A restart on the same content |
| A resolution change uploads a section between two segments | A second encoder that starts |
| One track's process restarts alone | A restart with fewer tracks |
| Shaka Packager uploads its section again when it exits, with `mehd` and a default duration | A second section for one run |
| A request after a restart of the gateway | An encoder whose section arrived while the gateway was down |

"Fits" also needs a clock. Without one, every later request fits every run, as one that follows lost requests.

## What was tried

Two seeded tests measured each step. The module's own has three encoders with restarts, overlaps, bursts, delays and
repetitions, and counts the seeds in which a segment gets another encoder's section. The ingest simulation was written
separately. It also loses requests, crashes gateways and judges liveness, and excuses the sequences that
[cannot be told apart](../docs/encoders.md#sequences-that-cannot-be-told-apart). Its counts include faults of the planner,
which was being fixed at the same time.

| Step | Own test | Simulation |
|---|---|---|
| Rank the runs by how well the request's time fits, and refuse a tie | 18 of 500 | |
| A refused request's successors inherit its candidates | 13 of 500 | |
| A candidate does not expire while its requests may be the refused ones | 21 of 3,000 | |
| A successor needs all other candidates gone; a waiting request stops the expiry clock | 5 of 6,000 | |
| The first requests of a burst may overtake each other | 1 of 6,000 | 56 of 600 |
| Rewrite: one list of candidates (runs, pending sections, an unknown encoder) | | 43 of 600 |
| No run that started after the request arrived; the clock comes from requests' starts; a refusal keeps the clock valid | | 50 of 1,000 |
| Sections in doubt never expire; no jump for a contested request | 9 of 3,000 | 41 of 1,000 |
| A burst in a refused request counts for all its candidates; a missed restart's MPD stays unclaimed | 0 of 500 | 42 of 1,000 |

All of these seeds were debugged against, so the true rates are higher. Of the last 42, 14 give a segment another section, and
each of those has two encoders. Most others are refusals or media that is recorded but not published.

Wrong guesses:

- **That a refusal is harmless.** It hides the sender. Its run looks silent, expires, and the next request goes to the other
  run. Most wrong sections followed a refusal, so refused requests are now remembered with their candidates.
- **That the module's own test was enough.** It reached 1 in 6,000 while the simulation still failed 9% of its seeds. It had no
  lost requests and no epoch timestamps, and did not judge liveness.
- **That ignoring the clock after a refusal is the safe choice.** One late request then left two healthy encoders refused for
  good. Keeping the clock costs some safety in bursts, which is the rise from 1 in 6,000 to 9 in 3,000.
- **That the newer of two unclaimed sections is the running encoder's.** A delayed copy of the old section is newer. They
  now stay ambiguous, at the cost of a restart.
- **That an MPD identifies a run whenever it is the only one.** After a missed restart, a test tone's audio was identical
  and continued the old run, which then adopted the new MPD and took the new video. Only a case with real ffmpeg showed it.

Not tried: the client's address as a hint. It would separate encoders on two hosts, but not a restart, and a proxy hides it.

The conclusion is the design's own: inference does not converge, and each rule trades a wrong answer against a refusal. The
documented commands use run names, and none of this code runs for them.

## The second design: senders and candidate sets

The first module failed properties 1 to 3 in about 1.7% of the simulation's seeds. Another 3.4% were exempt as a whole,
because they contained an ambiguous sequence somewhere. It had three kinds of candidates with rules of their own: runs,
pending sections and remembered refusals. It ignored the `mfhd` numbers, and judged a request's delay by its first fragment.

| Decision | Alternative | Why |
|---|---|---|
| One record, the sender, for a run's track, an unused section and an encoder without a section | Three lists | An encoder without a section now has a timeline and a clock, so it competes like any other, and survives a restart of the gateway. |
| A refused request counts as activity of each candidate for which it is on time, or of all | Only the likeliest | Expiring a candidate is a guess unless it is provably silent. Each exception to this rule gave wrong sections. |
| A request's delay is that of its least delayed fragment so far | That of its first | The first fragment of a whole segment seems late, and that of a short last segment early. A request that was held up ends with a live fragment, which identifies its encoder. |
| `mfhd` numbers exclude a sender, unless its own have been irregular | Decode times alone | Encoders on the Unix epoch have equal times and delays, and differ only in these. |
| A request waits 20 ms for the rest of its batch if the track has had another sender | No wait | A pause releases sections and segments of several runs in any order. |
| A waiting request holds back the gateway's `complete_at_us` | Only the spool does | The planner moved on to the next run, or an `end` took effect, while the request waited. |
| The planner skips what a copy of a source has published (G75) | Comparing only the selected source, and only arrivals within a target duration | A copy can be late by any time, and lack the leading track. A second encoder with the same test pattern differs in trailing at a steady pace. The state machine is unchanged. |

The checker no longer exempts seeds. If a seed fails, it finds the first request that a gateway has taken for another run's, and
must prove it to be one of the [listed sequences](../docs/encoders.md#sequences-that-cannot-be-told-apart) from the arrivals alone. It then
drops that upload, which changes nothing before it, and repeats this until the seed passes or a confusion has no proof. A lost sample is never exempt. About 1.3% of the seeds need that.

| Stage | Seeds | New | Failed in properties 1 to 3 |
|---|---|---|---|
| First version | 3,000 | Yes | 86 |
| Delays from the least delayed fragment | 3,000 | No | 32 |
| No exceptions to a refusal's activity; epoch timestamps are never shifted | 4,000 | Mostly not | 15 |
| Copies in the planner; rival claims to a section | 4,000 | Yes | 20 |
| An early request is as likely as a late one; batches | 6,000 | Yes | 11 |
| A sender with a waiting request is not silent | 6,000 | Yes | 8 |
| Contests with waiting requests; earliest of two first requests | 4,000 | Yes | 10 |
| A late section is matched to the requests that wait for it | 12,000 | Yes | 21 |
| A section that two encoders may own stays refused | 8,000 | Yes | 11 |
| Late media does not show that a run continues; a wider proof for a first request | 10,000 | Yes | 9 |
| Commit 3f64ada1, with the stricter proofs, from 900,000 | 5,000 | Yes | **10** |

So the target of none is missed. From the fifth stage on, each round fixed half or more of its own seeds, and the next batch had
as many of other kinds. None lost a confirmed sample. Most need an encoder whose section is missing while another run starts.

These seeds still failed before a review by a model made the proofs stricter:

| Cause | Seeds |
|---|---|
| A burst or a late retry of one run is taken for a burst of a run that has just started | 505272, 506219, 508010 |
| An encoder without a section is in step with another, or takes a section that is in doubt | 501920, 503867, 507914, 604973, 701107, 701216, 705256 |
| An MPD identifies the wrong one of several runs in step after a restart of the gateway | 707419 |
| A long request's track joins the previous run | 602737 |
| The planner misses a copy on a second gateway, after a lost disk or a recovery (G75) | 502743, 708321 |
| Not analysed | 706343 |

The last ten are not analysed. A request is taken for another run's in 900301, 902764, 904281, 904559, 904610, 904755 and 904807.
Locked encoders are out of order with the random planner in 900507, 902483 and 904845.

Properties 4 to 6 failed in 66 of 4,000 new seeds at the seventh stage: 11 with one encoder, 30 with one encoder on two gateways, mostly
a hole that the other source could have filled, and 25 with two encoders.

Wrong guesses:

- **That a sender which has run in real time cannot be early.** Two requests that are equally late look like real time. That exclusion now
  applies only if the request is on time for another sender.
- **That time spent waiting shows a silence.** A candidate expired while its own requests waited behind the one being decided.
- **That the module would shrink.** The candidate sets are short. Most lines decide when an unused section is a restart, a change or
  a copy, and which tracks form a run. It grew from 2,160 to about 3,000 lines.

Not tried: a source identifier that two gateways derive from the media, so that one encoder on both is one source. A gateway that
misses a run's first segment could not derive it, and two starts of one test pattern would share it.

## The third design: all explanations, with costs

Three rounds of patches to the rules stayed between 0.1 and 0.25%. Each rule decided one request and then forgot the alternatives, so
most wrong sections followed a refusal or a batch. The rules are in `experiments/fixed-url-rules/`.

Each track now keeps up to 128 *explanations*: divisions of its recent segments among senders. A sender's cost is a function of the
segments that it has, whatever the order of the decisions. **A segment is accepted only if all explanations within a margin of 12 of the cheapest agree on its
section and its run.** A refusal removes none. If a plausible explanation is merged into another, the segments on which they differ are refused. If one is
dropped for lack of room, all senders so far are.

That is not safety by construction, which was the aim. With enough faults any request has a second explanation, so a gateway that refuses
each of those accepts nothing. The margin bounds the faults, and the remaining failures need more than it allows. Three exceptions are
deliberate: interchangeable runs, a repetition, and a new run where all explanations agree on the section.

A cost is about the negative logarithm of a probability. The first values came from the simulation's fault rates: a request is delayed with a
probability of about 2%, which is 4, and lands within a given 50 ms of 5 s with 1%, which is 4.6. They were then adjusted after failing seeds.
No real network was measured.

| Stage | Seeds | New | Failed in properties 1 to 3 |
|---|---|---|---|
| The rules, at 3f64ada1 | 5,000 | Yes | 10 |
| First version | 2,000 | Yes | 7, with some of 4 to 6 among them |
| A cost for a sender that starts where another stops; confidence in a clock is graded | 8,000 | Half | 8 |
| A lost section costs 22 instead of 40 | 12,000 | Yes | 15, counted as the first version |
| Merged explanations leave doubts; requests that a pause has held up are cheap | 4,000 | Yes | 5 |
| A segment waits if an explanation within 18 disagrees; commit ebaad85c | 20,000 | Yes | 9 |
| Doubts between senders without a run; encoders faster than real time; commit fd67efe2, from 6,000,000 | 12,000 | Yes | **7** |

So the target of none is missed. Another 141 of those 12,000 need an exemption, and 124 fail in properties 4 to 6. The rules failed in 4 to 6 on 59 of the
seeds 0 to 3,999. The seven are not analysed: 6000003, 6002337, 6003546, 6003557, 6007397, 6011024 and 6011738.

The checker and its exemptions are unchanged. Seeds 15211, 32774, 36833, 37094, 50279 and 50819 were analysed and not fixed:

| Seeds | Cause |
|---|---|
| 15211, 37094 | The first request of an encoder without a section is taken for another's, which is a listed sequence. The checker examines that request's retry instead, and finds no proof. |
| 36833 | An encoder without a section starts just after a copy of another's section. |
| 32774 | A request that is 6 s late is on time for a run that has just been killed. Some costs are fixed at a request's first fragment, by which a burst seems late. |
| 50819 | A late retry of a run that a lost disk has erased takes an unused section. |
| 50279 | The planner repeats media at a switch between the two sources of one encoder (G75). |

Wrong guesses:

- **That it would be shorter.** It was 2,600 lines at first, and is 3,359. The cost model needs nearly as many cases as the rules did.
- **That a lost section should be very costly.** At 40, the true explanation lost to one with three other faults.
- **That every encoder runs in real time.** The simulation's do, and so do nearly all bug reproductions. Eleven tests with real processes send faster, and failed: an identical
  restart looked like a reconnection, and an unseen encoder explained the irregular arrivals as well as the known one.
- **That a constant offset is evidence.** 70 ms between a section and its media added up to a proof within ten segments.
- **That a stopped MPD shows who has not sent a request.** It favoured an explanation with a new sender of one segment.

A seed takes about 70 ms of CPU time in a test build on a busy machine. The cost of a request with 128 explanations was not measured on a real gateway.

G63 did not show in six runs with the rules and five with this design, on a machine with a load above 100. A sixth ended with an error when it read a stream's status.

**We took this design out again.** It is `experiments/fixed-url-explanations.patch`, and the product has the second design. It gave wrong media less often
in the simulation, but failed lone encoders, which are the common case. In a full test run, one got 412 `missing_init` after its gateway had been killed
(`spool_and_init_sections_survive_a_crash_without_quorum`). The audit saw another split into an audio and a video source.
Both depend on timing, and we did not find their causes. The seeds that only this design passes are now in the ignored test `known_failures_at_a_fixed_url_confuse_no_runs`.

## The CMAF reader

| Fault | Cause | Now |
|---|---|---|
| N2: frames lost | Only the first `traf` box was read. | All are read. Overlaps and foreign tracks are refused. |
| N5: every part independent | Only `sample_is_non_sync_sample` was read. | The coded frame decides, and wrong flags are corrected. |
| N6: 400 for chunks | Each needed a `tfdt` box. | A chunk continues the previous one of its request. |
| N8: negative `tfdt` | It was passed on. | The first samples are decoded later, and keep their presentation times. |
| N9: HE-AAC declared as AAC-LC | The configuration was read only up to its channels. | Its extensions are read. |
| N1, N7 | Track names ignored the extension, and part files were taken for segments. | See `paths.rs`. |

For N8, shifting the track would move it against the others, and needs state that two gateways must share. Dropping the
samples loses confirmed media. For N5, counting only IDR pictures would leave an open-GOP encoder without any key frame, so
an intra picture with a recovery point counts.

For stable track names (N10), ffmpeg's DASH muxer offers only the index and the bandwidth in its templates. The documented
command has one output for each track, which needs no feature of the gateway.

## Real encoders

| Encoder | Frames published, video and audio |
|---|---|
| AWS Elemental MediaLive, four captured segments, as files and as `Streams(...)` | 181 of 181, 339 of 339 |
| Shaka Packager 3.8.0, 12 s, whole segments and low latency | 360, 564 |
| GStreamer 1.22 with `mp4mux` and `curlhttpsink`, 12 s | 360, 564 |
| ffmpeg 5.1 with the documented command, 75 s | 2,250 in each rendition, 3,517 in each language |

Shaka Packager's low-latency mode stalled and lost most of its audio when it shared three cores with a dozen test clusters. Alone, it
lost nothing. GPAC is in neither Debian 12 nor conda-forge, so its two traits are only imitated.
