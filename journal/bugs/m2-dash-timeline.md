# M1 to M3: the DASH manifest gave segments wrong times

Found by a model auditor of media from real encoders. Advert splices gave segments of 0.72 to 2.38 s, and dash.js
stalled 5 times in 20 s. A first segment of 1.5 s fixed the wrong duration for good. A rewind across a restart requested
a 10.7 ms gap, or the next period's segments as the old period's.

## Cause

The manifest had one constant duration, from which a player computed every number with the edge's wall clock.

## Fix

A `SegmentTimeline` lists only segments that have begun. dash.js and Shaka wait at least 1 s between reloads, which is
their whole buffer, so a reload is held until the next segment begins.

Only the growing segment's duration is predicted. Too short a prediction makes both players fetch a segment twice, so it
is the longest recent duration.

Neither player reads `S@n`, so a track that resumes after a gap begins a period. Shaka refuses a manifest in which one
period lacks audio, so a dead track is left out only if another of its kind remains. dash.js leaves a period only if
both kinds end within 0.3 s of its end, so a period with a successor ends 0.25 s after the shorter kind.

After one failed reload, dash.js reloads only at an expiry event, which fires on the playback position. Reloaded and
steered manifests therefore predict 45 s of segments, with 12 such events. The predictions are in a namespace of their
own: dash.js drops prefixes, and Shaka, which would never correct them, compares whole names.

## Other attempts

- A constant duration with a new period whenever the error grows was not built. During an outage, the clock still
  yields numbers that do not exist.
- A final `r="-1"` was not built. Shaka ignores it in an open period.
- The first version decided where periods begin from the retained runs alone. The property test showed that the
  current period then changed its identifier and start once the run before a gap had expired. A track now keeps three
  expired runs.
- The first version predicted segments only in steered manifests, which left any other dash.js no way to survive a
  failed reload.
- Predictions alone did not carry dash.js through a loss of the quorum for 6 s, which it had survived before. It used
  up its 16 attempts in 2.4 s, and then loads that track again only after a seek. The seek to the live edge had to go
  (`r24-dash-after-stall.md`), so a stale edge now holds the requests of a player that has no other pathway.

## Cost

A DASH client must read the timeline and reload the manifest. The periods are rendered once for each listing that a
player asks for, in time proportional to the window. dash.js no longer jumps to the live edge after a stall.

## Test

`crates/media/manifest/tests/documents/dash.rs`, whose property test compares the manifest with the timeline after random
gaps, restarts and expiry.
