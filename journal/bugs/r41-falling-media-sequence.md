# R41: the media sequence number fell for viewers at the live edge

**Found by** a model tester's recorded histories: in 404 of 113,649 reloads, 19 of them without any fault. The fixes of
[C3](c3-returning-viewers.md) and [E14](e14-gaps-of-shed-viewers.md) had caused it. `history_checker.py` did not check it, and now does.

## How it showed

Viewers that never trailed got a playlist that started up to 221 segments before their previous one. Nearly half of
those were deltas, which cannot be merged with their base (P2b).

## Cause

HTTP/1.1 viewers at one address all got the playlist of the one that trailed most. One paused or seeking viewer thus
lengthened it for everybody who arrived from another edge, and rewinders could hold it there. Each connection also kept
its own copy of the start, so the number alternated between the connections of one viewer.

## Can both a gap and a falling number be excluded?

Not with a playlist of 30 s. A reload must start between the start of its viewer's previous playlist and that viewer's next
segment. For a viewer at the live edge and one that is 60 s behind, those ranges are disjoint. Both can send the same
request to an edge that has seen neither, and stock players drop `_HLS_msn` when they retry.

| Rule | Gap | Falling number | Decision |
|---|---|---|---|
| Always list the whole window | Never | Never | That is `dvr.m3u8`. The interface fixes 30 s for `master.m3u8`. |
| Put the join position into the playlist's URL | Never | Never | Not built. The playlist grows to 2 hours for every viewer, and neither a cache nor the edge can share it. |
| No state: only the directive extends a playlist | Every stock player after an outage of 30 s | Practically never | Not built. It brings back C3, and a gap loses media, which a falling number does not. |
| The position of the viewer that trails most, as before | Rare | Common, without a fault | Replaced |
| **One limit for each viewer, which follows its newest download** | Rare | Where the request is ambiguous | Chosen |

## Fix

A playlist starts at the lower of the short playlist's start and one limit for its viewer. Neither moves back past a start
that was sent, so the order in which held reloads are answered no longer matters. The positions of each connection are gone.

At a shared address the limit follows the foremost viewer. After an outage, a backlog or a refusal it stays in place for a
time, or the fastest viewer would drop the others. After a silence, a new connection does not inherit it, and a steering poll
during a silence shows that the viewer plays elsewhere. An extended playlist is never a delta, so P2b holds even if the number falls.

| `history_load.py --duration 120`, one run each | Falls before | After | Gaps before | After |
|---|---|---|---|---|
| Seed 1, no faults | 111 in 16,673 reloads | 0 in 14,779 | 0 | 0 |
| Seed 2, overlapping faults | 97 in 12,609 | 4 in 13,082 | 3 | 2 |

Of the falls before, 96 were deltas, and of those after, none. The four were plain reloads just after a downtime of 32 s. Only the later
runs had HTTP/2 players, about 30%.

A model tester of this fix found a gap in its first version. That counted one target duration of idle time for each new segment, so
a backlog at 20 times real time ended the position of a viewer that was still downloading. It now counts no more than the time
that has passed (`backlog_between_two_downloads_does_not_end_the_position`). That version also let a download move the end of the viewer's
last playlist, so a plain delta after a backlog skipped unseen segments (`plain_delta_after_a_backlog_skips_only_segments_of_the_last_playlist`).
Another model tester found that a refused reload did the same, and that one step of idle time was the whole timeout at a target duration of 10 s.
Both are fixed, and have tests beside these. In 1 of 5 runs of `shaka_skips_after_long_edge_outage.py`, Shaka reloaded for about 16 s after the outage without
a download, and lost its position. The outage had used 4 s of the 20 s, so a reload that names a trailing position now restarts that time.
Why Shaka waited is not known.

## Cost

These viewers had no gap before, and now skip if they are over 30 s behind and their reload does not name their position:

- one that shares an address over HTTP/1.1 with a viewer at the live edge, unless an outage, backlog or refusal has just held it back;
- one that is silent for 10 s, and returns on a new HTTP/1.1 connection without a CMCD session, or has polled for steering meanwhile.

A trailing viewer gets whole playlists instead of deltas.

## Still open

The number falls for a viewer that brings a later playlist to an edge that holds an earlier position for it: by a plain reload
in the 10 s after that edge's outage, by its own earlier visit, or at an address whose other viewers all trail. It also falls by up to
3 segments if a directive names one of the first three of the viewer's playlist. A model tester also saw it when a backward seek and a backlog
met one held reload. It falls for a held-back address while a restarted edge loads its history. In one history with 153 faults in 120 s, whose
outages counted as one, it fell 65 times.

## Tests

`crates/roles/edge/tests/scripted/trailing_viewers.rs`, and `plain_reload_after_steering_lowers_sequence.py`.
`plain_reload_from_another_edge_after_an_outage_keeps_its_media_sequence_number` is an expected failure.
