# Start-over and clips

`?start=` and `?end=` were ignored, so a viewer who came late could only load the whole window and seek.

## Design

The multivariant playlist resolves the times once, to segment numbers, and puts them in the media playlists' names
(`clip-100.m3u8`, `clip-100-130.m3u8`). A DASH manifest puts the same name in its reload URL, and steering in its `span`.

| Option | Why not, or why |
|---|---|
| Times in every media playlist's query | Each track resolves them by itself. Audio boundaries differ from video's by a few frames, so a time that is copied from a playlist gives the two kinds different segments. Each viewer would also have its own playlist. |
| `live-{msn}.m3u8` for a start-over | It spans at least 30 s whatever its name says, has no `EXT-X-START`, and cannot end. |
| **Segment numbers in the name** | All tracks agree, viewers with close times share one document, and the blocks of old segments are shared with every other playlist. |

An end in the future has no number yet, so its name has the date (`clip-100-t1800000061000.m3u8`). It is converted to the timeline's own
dates, which never fall, so that a binary search finds it. Program dates can fall, and are searched linearly, once for each join.
A scheduled end has a tolerance of 0.1 s for the difference between audio and video.

DASH renders from a shallow copy of the listing that has the clip and its own `ended`. So a finished clip takes the path of an ended
stream's replay, and a scheduled end takes the transition from dynamic to static that dash.js and Shaka already survive. A listing keeps
32 such copies and 2,048 playlists, whatever is requested. The cost is one rendering of the periods for each distinct start and reload.

A live request gains one comparison of the span's variant.

## What failed in players

- `EXT-X-START:TIME-OFFSET=0` started Shaka 5.3.8 at the live edge, because it tests the value for truth. The offset is 0.001.
- A `suggestedPresentationDelay` of exactly the first segment's age started Shaka one segment late. It counts from the end of the growing
  segment plus the availability offset. With two segment durations more, Shaka and dash.js both begin at the first segment.
- Shaka did not end a finished HLS clip of the demo stream: it stopped at 5.94 of 6.006 s. By its source, that happens if the track that
  starts earlier is also the longer one. One more segment of the other track would avoid it, but every other client would then play
  2 s without picture or sound. Leaving the dates out breaks the rule that all playlists have them. It stays a documented limit.
