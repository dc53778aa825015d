# A switch between locked encoders inside a segment

Two encoders on one timeline have different samples, so the partner can continue the video only at its own key frame. The time up to
that frame is lost, and the playlist must say so. The first planner said it with a discontinuity, which resets every decoder although
sections and timestamps continue. In one case it said nothing: a last frame of 40 ms fell inside the tolerance for whole segments (seed 6036240).
The log now inserts the discontinuity by itself when a track is attached after a skip without a gap, so no tolerance in the planner can hide one.

## The options

Two were rejected by reasoning. A segment that ends early without a declaration makes the durations disagree with the timestamps. Parts with
`GAP=YES` are exact, but a part's index is its URL, and every cache and hint assumes that it has bytes.

The others were played by stock players in Chromium, with `tests/cases/cluster/locked_switch_breaks_players.py`. A run has six switches at five
phases of a 2 s segment. The machine was shared, and two runs had three cores, so the times are rough. The table has the longest freeze of any run.

| Form | Runs | hls.js | Shaka, HLS | Shaka, DASH | dash.js |
|---|---|---|---|---|---|
| A gap in the video only, while the audio continues | 4 | 3.1 s, and 1.8 s of good frames not shown | Repeats a part at most switches | 1.3 s | 5.8 s. **Frozen for good** in the one run with two gaps in a row. |
| A discontinuity. The audio starts before the key frame. | 1 | **Frozen for good** | 4.2 s | 2.1 s | 3.2 s |
| A discontinuity at the key frame | 2 | 2.0 s | **Frozen for good** in both | 1.7 s | 4.4 s |
| The same, and the partner's audio fills the last segment, so that no track has a gap | 2 | 2.0 s | **Frozen for good** in both, and goes back 1.2 s | 1.4 s | 6.2 s |
| One gap in every track (chosen) | 4, and 5 of Shaka alone | 4.0 s | Repeats a part if the gap is under 0.7 s. Raises error 1011 in 5 of 9 runs, and plays on. | 1.7 s | 5.5 s |

The first form was released. Where the encoders had cut their audio at different times, it gave the audio a gap and the video two. An earlier test
saw Shaka fail for good with error 1011 there in 2 of 3 runs. This case reproduced the error only with two renditions, and Shaka always played on.
The first form is that of commit 8ef2020b, and `experiments/locked-switch-discontinuity.patch` turns that into the fourth.

## Wrong guesses

- Continuous audio seemed to be the point of locked encoders. But Chromium keeps playing the audio across a hole in the video, and shows no
  new frame for 3 s. A hole in all tracks makes the player seek instead.
- A discontinuity seemed to be the safe choice. Shaka gives a hinted part the time and the period of the open segment, and after a
  discontinuity that misplaces the rest of the track. After a gap, the timestamps are still right, so it only loads the part twice.
  No playlist can avoid that, because the hint is published before the encoder stops.
- Error 1011 seemed to come from a gap that an edge listed before it held the next part, since Shaka's code stops at a gap that nothing follows.
  With both listed together, the error remained in 4 of 4 runs, so that change was reverted. In the one that was traced, Shaka raised it while it
  tried the other rendition. With the helpers of `web/`, one run had no repeated frame, but the error, a freeze of 5.9 s and a skip of 4.4 s.
  The first form froze that player for 20.5 s.
