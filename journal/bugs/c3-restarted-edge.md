# C3: viewers who retried at a restarted edge still skipped media

Found by a model tester of the fix. After a downtime of 38 s, 6 to 8 of 200 plain reloads started after their viewer.
After 11 s in which a backlog was published at four times real time, all 200 did.

## Cause

The edge stored only the time at which it was last ready, and went back that far in its listing. A reload that arrived
before the first listing got no position, and a backlog has more media than the downtime has seconds.

## Fix

The file holds each track's live segment, which needs neither a listing nor a rate. For 10 s after a start or an
outage it keeps the earlier value, so that a second restart keeps the position of viewers who have not retried yet.

## Other attempts

The first version always stored the segment of 10 s ago. After a burst in that time, new viewers waited 1.5 s for history
that nobody needed, which `restarted_edge_holds_joins_for_history.py` showed.

## Cost

The file has one entry for each track. A missing or unreadable file means that no position is known.

## Test

`plain_reload_after_a_restart_continues_where_the_edge_stopped`, and `restarted_edge_skips_early_reloads.py`.

## A restart after a pause

Another model tester paused an edge for 42 s, and restarted it 4 s after it had resumed. In 3 of 5 runs, the file had the
live segment instead of the viewers'. An outage counted only if the edge was unready at the next check, which is a race
after SIGCONT. Now more than 3 s between two samples is an outage too. Whether an outage continues the previous one is
decided by its start, because a pause is noticed only at its end. The test is
`pause_is_an_outage_even_if_the_edge_seems_ready_afterwards`, and the script `restart_after_outage_skips_segments.py pause`.
