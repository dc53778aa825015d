# An edge pays only for the streams that it serves

This replaces the choice in [Many streams on one edge](prefetch-on-demand.md).

## Problem

Every edge applied the records of every stream, rendered their listings and loaded their whole windows. Every shield fetched
the media of every published stream. That entry rejected subscriptions, because "one cursor proves that the whole timeline is
current", and subscriptions seemed to need a cursor for each stream.

## Options

| Option | Outcome |
|---|---|
| Keep all records, but drop the history, the listings and the timers of unwatched streams | Not built. By count, the tail of 7 tracks is already about 42 kB, and the edge would still decode 42 records a second for each stream, from two feeds. That misses both targets. |
| A cursor and a confirmation for each stream | Not built. Probes, the read barrier, staleness and the detection of lost records would all become per stream. |
| Change the subscription inside the open feed | Not built. The other feed advances the cursor meanwhile, so the stream's state arrives for an earlier sequence, and needs a cursor of its own until it has caught up. |
| **One cursor, which skips the records of other streams** | Chosen. |

The earlier guess was wrong: a cursor need not stand for records that were received. A feed says "nothing else up to sequence N
concerns your streams", and the barrier works unchanged. Every edge still gets the records that create and delete streams, so
it answers 404 without asking anyone.

To add a stream, the edge opens both feeds again from its cursor. Each catches up to its shield's present, and sends the stream's
tail with that last batch. The first to arrive is at exactly the edge's sequence, because no other feed has advanced it. The
price is that the records of the other streams wait one round trip to the shield. At most 16 streams are added at a time.

Three details came from failure cases:

- A message of an old feed can arrive after the new stream is loaded, and would skip its records. So each feed begins by
  naming its streams, and the edge refuses one that lacks a loaded stream.
- Skipped records alone would still wake the edge for each batch at the shield. They are reported only when the answer to a
  probe needs them, which is at most once for each probe, whatever the number of streams.
- A loaded stream is listed at once, up to its last record. Waiting for its live tail, as a cold edge does, would give the first
  viewer an empty listing, and so a playlist that spans the whole window.

## Standby nodes

A standby edge has no viewers, and should be warm. It used to fill its selection up to four streams, so an edge that served the
final also fetched three arbitrary channels. Now only a node without any viewer keeps a stream, and its shield names that: the
one that most of its edges watch. A shield whose edges watch nothing keeps its previous stream, or else a published one. So one
stream does cross to a region without any viewer. The alternative is a cold region at the moment of a failover.

A separate mode for clusters with few streams, in which edges follow everything as before, would have changed less. It was
dropped, because the code that matters at 200 streams would then run in almost no test.

A shield never used to deselect a stream, because cancelling a held fetch can race with its bytes and cause a second fetch. It
now opens no new fetches, and leaves the held ones open.

## What the simulation found

The relay's simulation got 600 schedules with 12 further streams, and a rule that each loaded stream has exactly the parts up to
the cursor. The 3,150 earlier schedules passed unchanged at the first run. Of the new ones 12 failed: an edge that had a request
for another stream unloaded the standby stream that had just come with its tail, cancelled its fetches, and repeated them. A stream
that arrives with a tail now stays for 30 s, like any other.

## Results

`bench/scaling/run streams 50`, with one viewer of one stream, 2 minutes of history, and the whole cluster on 3 cores of a busy
machine. One run each.

| Measure | c4b66b60 | With subscriptions |
|---|---|---|
| The edge's CPU time alone, and beside 49 streams | 3.25% and 9.79% of a core | 2.60% and 2.74% |
| The edge's memory for each unwatched stream | 727 KiB, which grows with the window | 13.5 KiB |
| The edge's traffic alone, and beside them | 243 and 1,625 kbit/s | 235 and 243 kbit/s |
| Parts that a shield fetches | 1,050 a second | 21 a second |
| A shield's CPU time beside them | 19.1% | 5.6% |
| A first viewer's join, median and maximum | 54 and 110 ms | 42 and 93 ms |
| The same for the rewind playlist | 74 and 156 ms | 256 and 285 ms |

The last row waited for the next sweep of the history loader, which now starts at once for an added stream.
That change was not measured. [Scaling](../docs/scaling.md#streams) has the run with 200 streams, in which the viewers' stream
cost 4% more CPU time than alone. The limit is 0%. What remains is one message of skipped records for each probe, and a single
run does not separate that from noise.

## What it costs

A stream that its region did not watch has no media at the shields, so its first viewer causes misses. The audit's case
`joins.unwatched_streams` requests every listed part at once, for 12 streams, while shields fail. On 2 busy cores it failed 3 of 3
runs, with 7 to 23 refusals of parts over 4 s old, and first playlists of up to 1.3 s. c4b66b60 failed its one run there too, with 4
refusals. Live parts took 0.2 to 0.45 s on loopback in those runs, so the first guess was that starved shields shed misses.

That guess was incomplete. On 6 cores of a machine with a load average above 100, the case failed with subscriptions and passed
without them, in one run each. In another failed run most live parts took
20 ms, one or two took up to 1.45 s, and the older parts arrived at the 300 ms interval of a rewind pause, or not at all.

The cause was a priority inversion. A newly loaded stream is backfilled at join priority. A viewer's request raises such a job to
live priority, but its fetch stays on the bulk connection. Once the job was 100 ms late, the node paused that connection, and so the
fetch that it was waiting for. A hedge normally ends this, but with one of two shields failed there is no target. The fault is older
than subscriptions, which made backfills frequent.

| Change | Effect |
|---|---|
| A job with a fetch below live priority causes no pause | Removes the inversion. In the relay's test, the part was still held after its upstream had sent it, and now arrives within 10 ms. |
| A request for a part under four target durations old has live priority, up from two | Playlists list parts for three. A part that is late for another reason no longer gets them refused. Requests for segments are unchanged. |
| Fetch a raised job again at live priority | Not built. A shield must not repeat an origin fetch, and at an edge it would add live traffic to every cold start. |

The two changes were run in the audit only together. It passed 5 of 5 runs on 6 cores, but the machine's load had fallen by then, and
the unchanged build passed 3 of 3 as well. On a single core both builds failed 2 of 2, with 38 to 160 stalls of the audit itself. So the
evidence for the fix is the relay's test, and not the audit.
