# Keys and events in the timeline

## The problem

A gateway answered encrypted tracks and event tracks with 400, and no manifest declared `emsg` boxes. Both kinds of
signalling had to be equal on every edge, and free for a stream that has neither. The options below were judged on paper
unless a result is stated.

## Where the keys come from

| Option | Verdict |
|---|---|
| A field of the track's description | Not built. A description changes by a plan, after the first segment of a new section may have been listed, and only 256 earlier ones are kept. |
| The state machine parses each section | Not built. Stored logs with encrypted sections from the parts API would replay to other records. |
| A key identifier in every `SegmentHeader` and `SourcePart` | Not built. Every stream would pay for it in memory and in snapshots. |
| The edge parses each retained section once, and a record marks each change of the key in the fragments | Chosen. It also serves writers of the parts API. |

A clear stream's edge compares the track's section identifiers at each update, and tests one flag for each rendered segment.
The FairPlay URI is a field of the description, because the earlier descriptions then keep listed segments unchanged.

## What the players taught

| First attempt | Result in Chromium 156 | Now |
|---|---|---|
| The W3C Common `pssh` as `cenc:pssh`, as Shaka Packager writes it | dash.js 5.3.0 passes the box as `keyids`, and creates no session. | DASH-IF's ClearKey element, from which it takes `default_KID` |
| The `tenc` key for a clear lead with rotation | That is all zeros, and hls.js 1.7.5 requested a licence for it. | The key that the fragment's `pssh` lists |
| hls.js with only a licence URL, and rotation | It pairs a playlist's key with the next `encrypted` event, and fails with `internal-error`. | A documented `generateRequest` filter |

By Shaka's source, it ignores the media's `pssh` boxes once a manifest has one, so a period with rotation has none.
`KEYFORMAT="identity"`, which Shaka Packager writes with the key identifier as its URI, is never used: players take
that for the key.

## When an event is listed

| Option | Verdict |
|---|---|
| As soon as its record is applied | Not built. Two playlists with the same last part would differ, and a cache would keep either. |
| With the next segment | Not built. It delays a marker by a whole segment. |
| With each track's next part | Chosen. The timeline notes each track's position when it applies the record. |

`CAN-SKIP-DATERANGES` is not offered, so deltas repeat every tag. The tags are one fragment, which is compressed only when
it changes. Skipping them would need the list of recently removed identifiers, and is the next step if streams have
hundreds of events.

An encoder's events wait in its source until the part that announced them is published. That gives a standby's events
the dates of its own selection, and keeps them out until then.

## Freezes at a takeover

dash.js once froze after a takeover in the `cbcs` trial. In a repetition with 14 takeovers and two players each, it froze
in 3 of 28 cases with clear media and no events, and in 0 of 28 with `cbcs`. It stops about 3.1 s into the new period,
inside a buffered range. The cause was a [hole in the video alone](bugs/v30-hole-in-video-only.md).

Shaka 5.3.8 with HLS, without `shaka-recovery.js`, stopped loading media at the takeover in three trials. The same repetition,
with eight browsers on three cores, found it stalled for over 3 s in 8 of 18 cases with clear media, and in 6 of 16 with
`cbcs`. Those counts include stalls from the lack of CPU time, so they show only that encryption is not required for one.

| Case of `broadcast.measure.ts` | Results with the final player settings |
|---|---|
| `cenc` | It passed once. |
| `cenc-rotation` | It passed once on idle cores. On overloaded ones, Shaka with HLS froze at the takeover once, and missed the last marker once. |
| `cbcs-lead` | dash.js froze at the takeover once, and Shaka with HLS once. With `shaka-recovery.js` it passed once. |
| `cbcs-lead-rotation` | It never passed. Shaka with HLS froze at the takeover once, and a DASH player once. On overloaded cores, dash.js reported an unavailable segment before the restart. |

The `cbcs` cases fail more often than the `cenc` ones, and these few runs cannot tell whether that is chance.

After that hole was removed, `cbcs-lead-rotation` passed with all four stock players in one of two runs. In the other, a second browser test shared the three
cores, and hls.js stopped after the restart while it kept loading media. That cause is not established. Alone, hls.js played through a restart and a takeover.
