# Playlists that depend on no viewer

## Problem

A 30 s playlist slides past a viewer who is away or slow. To prevent that, the edge inferred each viewer's position from its address,
session and connection, and from its own outages, in about 800 lines. A model auditor still recorded gaps in 5 of 11 runs, and a falling
media sequence number in 10. A reload does not say where its viewer is, so the URL must.

This design removes C3, R41, R48 and N12.

## Designs

| Name | Playlist |
|---|---|
| Old | 0.2.0 |
| **Start** | `live-N.m3u8` starts at segment N, the live window's start rounded down to a multiple of 256. |
| Start, aged | The same after two hours: the viewers are spread evenly over 15 values of N. A short benchmark has only one. |
| Window | Every playlist spans the window. |

All figures are for a full 2-hour window. The first two tables are from dfad186 with `experiments/playlists/designs.patch`, on an idle
32 vCPU AMD EPYC VM. The designs ran side by side, and changed cores between rounds.

`match` at 2,000 viewers per core, with gzip:

| Design | CPU time per viewer and part, µs | Median | Mean playlist, bytes |
|---|---|---|---|
| Old | 124, 133, 119, 134, 127, 123 | 125.5 | Not counted |
| Start | 121, 132, 122, 133, 128, 123 | 125.5 | 537 |
| Start, aged | 126, 117, 125 (beside 124, 119, 127 for Old) | | 615 |
| Window | 131, 131, 121 (beside 133, 134, 123) | | 658 |

A provider's loss: 14,500 thin players, 44% of them on `dvr.m3u8`, and half of them moving to an edge with a 640 Mbit/s link. The checker called every
run void, so compare only the rows. Brotli here compresses each playlist whole.

| Design | Resume p99 with gzip, s | Refusals | With Brotli, s | Refusals |
|---|---|---|---|---|
| Old | 1.8, 1.9, 1.9 | 793 to 932 | | |
| Start | 1.8, 1.8, 2.0, 1.9, 1.8, 1.8 | 1,191 to 2,172 | 0.6, 0.7, 0.8 | 48 to 112 |
| Start, aged | 2.6, 2.5, 2.8 | 28,361 to 30,505 | 1.3, 0.7, 1.7 | Up to 357, but up to 9% of viewers stalled |
| Window | 3.8, 3.7, 3.6 | 40,494 to 48,330 | 1.8, 2.0, 1.9 | 518 to 3,286 |

On a busy machine, with the development build:

| | Start | Start, aged | Window |
|---|---|---|---|
| Reloads of 300 players that Varnish passed on, of 36,000 (one run) | 1,025 | 6,373 | 1,027 |
| hls.js, main thread, ms per second | 37, 41, 50 | | 42, 46, 57 |
| Shaka | 34, 38, 45 | | 33, 41, 49 |
| ffmpeg, CPU seconds for a copy of 20 s | 0.12, 0.15, 0.17 | | 0.45, 0.53, 0.62 |
| A full reload without compression, as ffmpeg's, video and audio | 11 kB | 171 kB on average | 325 kB |

## Decision

Start. Its burst is smaller even when aged, and its cost follows the session instead of the window, which may be a day. It loses behind a
cache, where each N is another document: at most 15 times the playlist misses in two hours, whatever the audience.

The guess that browsers could not bear 3,600 segments was wrong: with deltas, hls.js took about 14% more. So was the guess that `match` would decide.

Aged playlists are a real cost against Old, and Brotli pays most of it back, so both ship. `live.m3u8` is the playlist with N = 0, so old URLs play.

## Brotli

Compressing a whole playlist for each part blocks a worker, so the edge joins independent fragments, as it does for gzip. Groups of 512 segments give
4.9 kB for two hours of video, against 9.1 kB with gzip.

The first version still ran Brotli on the text before and after those groups, for each N, track and part. At 34a9c76, which also has another scheduler,
Start resumed in 0.8, 2.3 and 0.9 s, and Window in 3.3, 2.6 and 3.2 s. But Start, aged, took 5.3, 4.9 and 6.1 s, and 15 to 27% of its viewers stalled.
Now the first text is kept across versions, the second is shared by all N, and the rendition reports are stored without compression.
With requests for 13 values of N, a development build then took 465 µs for a playlist instead of 3,470, and 360 with gzip. The provider's loss has not been
run again, so it is not known how much of those stalls this removes. The fleet also decodes each N separately.

`match` at 34a9c76 took 119 to 131 µs, against 111 to 121 for 0.2.0 in alternate runs: 5% more at the median, for all changes of this version together.

## Deltas

A delta must merge with the viewer's last playlist of that rendition, which may be 3 target durations old. A backlog can move the skip boundary past its end.

| Rule | Result |
|---|---|
| Skip only before `_HLS_msn` | Not enough: after a change of rendition, that number comes from another playlist, and a retry has none. |
| No delta without `_HLS_msn` | It has the first of those faults, and MediaMTX would get only full playlists. Not built. |
| Commit times in the log | It would be exact on a cold edge too, but needs a field in every segment and comparable clocks. Not built. |
| **Skip only what this edge has listed as complete for 3 target durations plus 3 s** | No change in a steady stream. For 9 s after a backlog or an edge's start, deltas are longer or whole. |

So the length of a delta also depends on when the edge saw the log, though not on any viewer.

## Histories

`history_load.py --duration 120 --viewers 60` ran with the seeds 7105, 7106 and 7111 to 7118, and the profiles `single`, `overlap` and `dense`. Its players now request a
delta whenever the standard allows, and the checker has no excuse for a gap or a falling number. In 407,000 requests and 529 faults there was no gap, no falling number,
no delta that did not merge and no wrong byte. Seed 7116 had one refused rewind, during a `drop` fault on all links of that edge.

Before that, 7101 to 7104 had no violation. The first runs of 7105 and 7106 ended early, because the script's DASH player did not expect a manifest without segments.
