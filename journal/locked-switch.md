# A switch between locked encoders inside a segment

Two encoders on one timeline have different samples, so the partner can continue the video only at its own key frame. The time up to
that frame is lost, and the playlist must say so. The planner said it with a discontinuity, which resets every decoder although
sections and timestamps continue. In one case it said nothing: a last frame of 40 ms fell inside the tolerance for whole segments (seed 6036240).

| Option | Verdict |
|---|---|
| End the segment early, and declare nothing | The playlist's durations no longer add up to the timestamps. |
| Parts with `GAP=YES` inside the segment | Exact, but a part's index is its URL, and every cache and hint assumes that it has bytes. Not built. |
| One short gap segment in the video, beside a short audio segment | Chosen. Players and manifests already handle gap segments. |

One plan continues with the partner, appends the gap and attaches all tracks, because audio that runs on first would use the gap's
number. The first version fell back to a discontinuity in two common states: the audio was still in the previous segment, and one
rendition's key frame had arrived a moment before the other's. The second version still did so when the stopped encoder's last audio fragment was short, which
is the usual end of an encoder that is stopped cleanly. That audio now gets a gap too.

The log now also inserts the discontinuity by itself when a track is attached after a skip without a gap, so no tolerance in the planner can
hide one.
