# A dead audio track froze every HLS viewer

## Problem

The default audio track stopped, while the video and another language continued. It stayed `DEFAULT=YES`, so new hls.js and Shaka viewers
got no frame. Present ones froze, because a browser plays only where it has both kinds.

Leaving the track out of `master.m3u8` helps new viewers only. A player reads that playlist once, and neither leaves its language:
hls.js looks for another audio *group* (`getLevelSwitchAction`), and Shaka for another stream of the same language (`disableStream`).

## Options

| Option | Result |
|---|---|
| Gaps, as before | Frozen for as long as the track is dead |
| 404 or `EXT-X-ENDLIST` for its playlist | Not built. By their source, both players then fail or stall, and P2d forbids the 404. |
| Silence that the edge synthesizes | Not built. It would also serve a stream's only audio, but it needs frames for each codec, and serves bytes that nobody published. |
| Another track's segments, chosen when the playlist is rendered | Not built. An edge lists the tracks independently, so one number could be a gap first and a segment later. |
| **Another track's segments, chosen when the gap's record is applied** | Stock hls.js continued after 5.4 s, and Shaka after 11.9 s. dash.js, whose manifest already began a period, took 5.5 s. |

Shaka's other 6 s were its held request for the last hint. That request now gets 503 as soon as the track has a substitute.

## Choices

- A track is dead from its third gap in a row, as in the DASH manifest. One gap is what a restart leaves, and a viewer who joined
  just then would lack that language for good.
- `dvr.m3u8` and ended streams keep a dead track, which may have two hours of media.
- The substitute must have begun that segment when the gap is logged. The choice reads only state that a cold node has too.
  The log [delays the gap](de4-substitute-trails.md) until then.

## Cost

Viewers of the dead track hear another language without being told, and get it in whole segments. The first two gaps stay gaps, so they skip 4 s of picture.
