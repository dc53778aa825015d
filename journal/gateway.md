# The gateway: from a stock encoder to one aligned timeline

ffmpeg ignores status codes, never resends, sends its initialization sections once, and starts again at
number 1 and time 0. The origin derives dates from durations, so one part that silently goes missing in
one track shifts that track's dates against the others for good. Every decision here follows from these
two facts. All figures are from a 32 vCPU VM that other work kept at a load average of 30 to 100.

## Numbers come from timestamps, not from URLs

The obvious mapping is the number in the URL plus an offset. It fails in three cases:

- One request per track has no numbers, and its audio fragments (16 AAC frames, 341 ms) never line up
  with 2 s segments.
- ffmpeg's DASH muxer cuts audio on the `-seg_duration` grid and video at key frames. With 25 frames per
  second and `-g 60`, 15 s gave 7 video and 8 audio segments. At 29.97 the same drift is one segment in
  33 minutes.
- A restart reuses numbers.

So video sets the boundaries, and audio is cut at the fragment nearest to the predicted boundary. In the
normal case that is where ffmpeg cuts too. The first version trusted audio's own `styp` marks until the
video's segment duration was known; the cluster test with a 2.4 s key-frame interval showed the first
boundary 0.4 s off. Now audio waits for the first video boundary, which costs nothing, since the stream
cannot be created earlier.

## Closing a segment early

A fragment does not say that it is the last of its segment, so the first version left each segment open
until the next began. That is valid, and I guessed that it was harmless. But Shaka takes the preload hint
of an open segment for one more part of it, and loads that part, the key frame, again as part 0.

| | Shaka's media requests in 20 s | Distinct parts |
|---|---|---|
| Closed by the next segment | 130 | 120 |
| Closed at the predicted end (2a4c90a) | 122 | 122 |

A wrong prediction would start a segment without a key frame. So video is closed early only from the
third segment on, and only while no segment of the encoder run has been longer than the first.

## Redundant encoders: a lease instead of a race

The ingest API lets the writer of part 0 own a segment, per track. Two gateways that both publish would
win different tracks of one segment. With independent encoders, the renditions of one number then have
different timestamps, and each change of owner needs a discontinuity. I rejected that without building
it, since it gives wrong results.

Instead a discontinuity names a writer, and the origin refuses all others. Contenders derive the request
identifier from the stream's `writer_term`, so the existing deduplication makes it a compare-and-swap.
The name changes with each period, so a hedged request that a paused origin delivers late cannot replace
the next period's initialization section either.

Two ffmpeg processes and two gateways, 6 runs each; the longest interval between parts, in seconds:

| Fault | Runs |
|---|---|
| Active encoder killed | 0.95, 1.11, 1.16, 1.65, 1.70, 2.17 |
| Active gateway paused for 5 s | 0.95, 0.99, 1.02, 1.10, 1.23, 1.86 |
| The same, one ffmpeg with `tee` | 1.02, 1.21, 1.26, 1.40, 1.40, 2.12 |

Each run had exactly one discontinuity. In one, two tracks had a one-segment gap before it. The standby
could resume sooner by replaying its current segment, but viewers would see up to 1 s twice and keep it
as latency. The cost of the lease is that a `tee` pair, whose bytes are identical, also gets a
discontinuity.

## The spool is write-behind

| From a fragment's arrival to its acknowledgement, ms | Median, 3 alternate runs | Maximum |
|---|---|---|
| Sync, then upload (`experiments/ingest/write-through-spool.patch` on 2a4c90a) | 8.4, 7.5, 8.2 | 18, 10, 15 |
| Upload from memory; sync what is unacknowledged after 100 ms | 8.4, 5.4, 5.3 | 39, 7, 9 |

I expected a larger gain than 2 to 3 ms. The better reason for write-behind is that a slow or failed disk
beside the encoder does not affect a healthy broadcast. A request is still answered only when its parts
are acknowledged or synced. A crash loses at most 100 ms more, of a request that it cuts anyway.

With ffmpeg in real time:

| Fault | Runs | Discontinuities | Media lost |
|---|---|---|---|
| Two origins paused for 30 s | 1 | 0 | 0 |
| Gateway paused for 8 s | 3 | 0 | 0 |
| Gateway killed, and started after 1 s | 3 | 1 | 1.6, 2.0 and 3.0 s |

After the pause, the backlog arrives on all connections at once. So a request whose first fragment would
leave a hole waits while earlier ones make progress.

## Failures found by trying other ffmpeg options

- Without `-streaming`, a fragment is a whole segment. Audio's 4.017 s exceeded the 4 s target duration,
  and the origin refused the definition. The target now covers the part target.
- With `empty_moov`, libaom's codec configuration is empty. The error said "truncated"; it now names
  `delay_moov`.
