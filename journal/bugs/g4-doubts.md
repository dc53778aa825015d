# G4: one candidate was left, because another was excluded by a guess

**Found by** the gateway's simulation, and by a model that ran the cases without run names on overloaded cores.

**Symptom.** A segment was published with another encoder's section, spliced into another run, or published twice.

**Method.** A trace of each decision was read for about 60 failing seeds in three rounds, and for the real programs with eight clusters on 2 cores. Most wrong decisions
followed right refusals: a timeout or an arrival time then removed the true sender, and the one that was left got the request. `fixed_url/doubts.rs` now checks each accepting decision.

## Causes

The cost is the number of further refusals in a sweep of 41,600 requests of one encoder that restarts without any fault. Each was measured by switching off only that rule,
before the last changes to the last one.

| Cause | Seeds | Rule | Cost |
|---|---|---|---|
| A first request got a section, although its start also fitted another that an earlier request had got | 4230, 48287, 7002818, 7006057, 9003650 | Refuse | 136 |
| It began before its section, or long after it, beside an older unclaimed one | 10002865, 10007995, 11011218 | Refuse | 0 |
| It exactly continued an expired sender, or its section arrived in a later pause | 11059493, 9014675 | Refuse | 0 |
| An encoder that began while the gateway was down got a stored, unused section after some refusals | 30005957, 40001992 | Refuse, as for its first request | Not measured |
| A late section of another encoder counted as a change | 7006733, 9003489, 11016893 | No change beside a start | 36 of the 136 |
| A late or early request joined a run although an unused section fitted its start | 9004949, 9005295, 11025843 | Refuse | 0 |
| A refusal revived an expired sender, or gave a sender the delay of a request that was far ahead of it | 7000821, 9001689, 10011146 | It is an unseen encoder's | 0 |
| A backlog of an expired sender fitted a running one | 12021347, 12034584 | Refuse | 0 |
| A request overtook the waiting one of an encoder without a section | 9003784, 10004074 | Wait for that one | 0 |
| Numbers, an MPD or equal samples outweighed a contradiction | 9013155, 10005958, 10008127, 10029298 | Refuse | 0 |
| A late copy of a long request's start became a new run | 9004314, 9004499, 9004674 | Refuse if it ends exactly there | 0 |
| A section in a path with digits was dated by the fragment after it | 9003242 | Use its own arrival | 0 |
| A second encoder's track was shifted into the first one's run | 12016485, 12031334 | It begins a run | 0 |
| On overloaded cores, both encoders drifted while they were refused, until the true one seemed early or expired | The real programs | After such refusals only an MPD separates them. A run with an MPD does not expire. | 450 |

`request_with_one_candidate_left_is_refused_if_another_was_excluded_by_a_guess` has the seeds. `overloaded_machine_gives_no_segment_the_section_of_another_encoder` models the real trace:
stalls of up to 0.9 s, and encoders that fall behind and catch up.

## Results

These are the seeds from 40,000,000 to 40,015,999, which no rule was debugged against. The rule for stored sections came later, from one of the 7.

| | Taken for another run | Published after a deletion | Out of order, with the random planner | Confirmed samples |
|---|---|---|---|---|
| Before | 21 | 4 | 7 | 18,607,396 |
| After | 7 | 0 | 5 | 18,308,384 |

A later version fails 9 of the 12,000 seeds from 50,000,000: 5 take a request for another run's, and 4 are out of order with the random planner. All 26 earlier seeds of the second kind that were
tried pass with the real planner. With eight clusters on 2 cores, 1 of 64 streams had a wrong section: the third segment of a restart's burst continued the previous run. Most of those streams had refusals.
The model of an overloaded machine fails 1 of its first 1,500 seeds (529), and its test runs 300.

In the sweep without faults, a restart in real time after a run of at least 6 s still has no refusal. After a shorter run, 112 of 7,360 requests are refused (32 before).
With a burst at the restart, 468 of 13,920 are refused after the longer runs (394), and 1,672 of 11,040 after the shorter ones (1,276).

## BR7: a lone restart stayed refused

A model tester found that these rules stopped a stream for good if a restarted ffmpeg ran faster than real time. It was early for its own sender, so its MPD no longer counted,
and each refusal kept the dead run alive. The sweep had counted refusals, and had only bursts that end. The rules against rivals now apply only if another sender has certainly run since the request's own began.
Seeds 9002578 and 11049008 fail again. The tests are `manifest_identifies_a_restart_that_is_faster_than_real_time`, `restart_that_catches_up_is_refused.py` and `restart_with_buffered_input_is_refused.py`.
Without an MPD, such a restart after a run of 4 s can stay refused (KB27). The figures above precede this change. After it, 6 of the 8,000 seeds from 60,000,000 fail, 3 of them with the random planner.

## What failed

The first rule at first refused a restart within 2 s of an encoder that is faster than real time, which two cluster tests showed. It now needs plausible times for the other section too.

Seven further rules closed no seed that the others had not, and were removed. One asked whether another run lacked the track, and one never let a newer section expire.
Preferring the sender with the nearest delay for two locked encoders closed 4 of 8 known failures with the random planner, but ended the seamless continuation of the first run.

Each round fixed most seeds that it had read, and the next sample had others: 16 and then 22 of about 10,000 seeds with two encoders on one gateway, against 16 of 5,000 at first. Most that remain have an encoder whose section the gateway has never had or has lost in a crash.
The checker proves such a request ambiguous only if it is that encoder's first, so some of these may look like valid sequences too. That is not shown.
