# When a target duration must rise

## The problem

The planner derives a stream's target duration and part target from its first segment, and raises them when the encoder proves to need more.
HLS forbids a playlist to change either. But limits that never rise are fixed for good by an untypical start, or by an encoder's old settings.

## The options

Only the last one was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Create the stream after two segments that agree | Every stream would start a segment later, and a later run can still need more. |
| Never raise, and split | Running viewers survive. But with 6 s between key frames, two of three segments then do not decode alone, for as long as the stream lives, and that breaks joins and changes of rendition. A part of one long frame cannot be cut at all. |
| A new epoch | It copies the window, and gives every cached part a new URL. |
| New playlist names, and 404 for the old ones | It conforms for every client, but it ends the playback of hls.js and Shaka, which survive a change. |
| New playlist names, and a redirect from the old ones | Chosen |

No URL answers with two values. A player that follows the redirect still sees its rendition's limits change. One that enforces the rule must load the
multivariant playlist again, as it would after a 404. Apple's players are said to, and were not available for a test. A rise stays rare: one long segment is
split, and one long fragment is cut.

The name holds the limits, not a count of the rises, because a recovery can lose a rise and then repeat its number with other values.
`tests/cases/cluster/playlist_changes_its_target_duration.py` plays a rise with three stock players.

## Renditions that were split at different times

A rise also exposed a fault of the log. The first rendition split a long segment under the old limit. A rendition that came later, as in a backlog,
had the new limit, and waited half a segment for a key frame of its own. It then took the first one's date for other media, so a date went back.
A rendition now splits where another has, waits when another has closed the segment, and does not close one that another has continued.
That is a rule flag, `aligns_renditions`, so stored logs replay unchanged. Renditions whose parts are cut at different times still differ by up to one part at a split.
