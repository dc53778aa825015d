# AR2 and AR3: slow disks and short outages made the origins shed a load that they could carry

A model tester who recorded clients' requests found two regressions of the fix of [SC5](sc5-overload-stops-running-streams.md).

- AR2: with 100 ms for each fsync of a part file, or a random 0 to 120 ms for all files, 50 to 70 thin streams stayed in an overload for good, on CPUs with room.
- AR3: after a loss of the quorum of 3 to 4.5 s, hundreds of uploads were refused, and 130 streams resumed up to 3.8 s later.

## Cause

The limit of uploads in progress fell whenever they took longer than a multiple of the shortest ping and fsync. That takes every other delay for a queue. A lower limit
does not shorten such a delay, so the limit fell to 12, and the refusals then held it there. Waits without a quorum counted as an overload too, and the client's
first backoff was as long as its request was old, outage included.

## Fix

A task measures every 10 ms how late it wakes. The limit falls only while that shows a queue for the CPUs and live
uploads take over 200 ms. Otherwise it rises while uploads wait, without needing a commit. So during an outage nothing waits, and nothing is refused. The client counts its backoff from the first refusal.

These are single runs of release builds on 4 vCPUs of a busy machine, whose steal time moved between 0 and 30%. They are too noisy to rank close variants.

| Rule | SC5: longest upload, 500 streams at once | AR3: resumption after 4 and 4.5 s |
|---|---|---|
| No limit | 8 s or more, measured earlier | 1.0 to 2.4 s |
| The previous rule | 0.76 s | Not run here |
| The same, plus four mean times of a part's write. It fixed AR2. | 0.93 s | 2.8 to 3.2 s, with refusals |
| Falls whenever a task is 5 ms late | 0.51 s | 8 to 11.5 s, at 25% steal time |
| Falls only at a probe that follows a slow upload, and rises by a quarter | 3.0 s | 2.0 and 2.8 s |
| The same, and a slow upload counts for 1 s | 0.63 s | 3.0 and 6.5 s |
| It counts for 200 ms, and the limit rises by 25%, or 5% on late probes | 1.8 s | 2.0 and 1.3 s |
| The same with 8% and 1% (chosen) | 0.56 and 0.88 s | 1.2 and 2.6 s, no refusal |

The wrong guess was that a limit which keeps the CPUs busy cannot cost throughput. Uploads share their fsyncs and messages, so fewer at a time cost more each, and a host's steal time
looks like a queue. Hence the second condition. Backlogs do not count for it, because nobody gains from making them faster one by one.

## Cost

A saturated disk or link no longer gives older streams priority, except in memory. A model tester showed that a full link between the origins then stops nearly all ingest (BD4),
where the previous rule kept 90 uploads a second. SC5's ramp has exceeded its 0.67 s in two of four runs, with 0.80 and 0.84 s; the previous rule had 0.57 s in one. With slow part files or a variable fsync time the second condition always holds, so a CPU quota or heavy
steal time can still lower the limit there. The AR2 cases passed at 14 to 31% steal time with the CPU condition alone.

## BD3: distant origins with a CPU quota

A model tester who reviewed this fix put the origins 120 ms apart, and stopped each for 20 of every 50 ms. They then shed 16 thin streams, which the previous rule had carried.
Every upload exceeded the fixed 200 ms there, and the stops made the probes late. Removing the round trip from the rule was a mistake: the 200 ms now come on top of five times the shortest one with an fsync.
So the limit falls only where the previous rule would have lowered it too. The tests are `late_tasks_do_not_lower_the_limit_if_the_distance_explains_the_latency` and `slow_uploads_on_busy_host_collapse_upload_limit.py`.

## Test

`limit_rises_without_any_commit_and_falls_only_while_tasks_and_uploads_are_late`, `wait_during_a_loss_of_the_quorum_is_no_overload`,
`overload_delays_the_attempt_at_the_next_origin`, `slow_part_fsync_collapses_upload_limit.py` and `streams_stay_stopped_after_short_quorum_loss.py`.
