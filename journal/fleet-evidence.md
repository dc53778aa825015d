# What players record

**Problem.** Three million players make 36 million requests a second. One counter-example breaks a
promise, so sampling is not allowed, and the whole record has to fit in 50 MB.

**Decision.** Players judge online whatever needs no outside knowledge. For the rest they record
aggregates from which the checker gets the same answer as from a full log:

| Predicate | Aggregate | Why it is exact |
|---|---|---|
| P1a, P1c | Distinct (length, CRC-64) per object | One wrong body makes a second entry. |
| P2b | Distinct listings per object | The same. |
| P3b | Per edge and newest known part, the union of the times at which a reload was open | The predicate depends on the viewer only through those three values. |
| P2d, P3a | Failures per edge, second, track and kind, with the earliest end and latest send | An excuse must cover both extremes. |
| D3 | Due and on-time counts per second, and end times of late parts only | A part is never acknowledged before its scheduled send. |

CRC-64 replaced the publisher's first choice, XXH3: its streaming state is 8 bytes instead of 576,
and a segment's checksum follows from its parts'. Synthetic media is also compared byte by byte.

By estimate, freshness evidence would have been the largest item, since it multiplies by the edges
that each process sees. Sharded runs drop every entry that ended before the fourth later part was
even scheduled, which cannot be a violation.

**Measured,** one process, 8,000 thin players, 60 s: 42 kB. With the `match` mix on a full 2-hour
window, in an overloaded run with many late parts: 369 kB. Each process that loads a rewind playlist
records all 25,000 listings, and overload adds failures per edge and second, so the total follows the
number of processes: about 0.6 MB each for 6 minutes. That was a projection; [fleet-evidence-size.md](fleet-evidence-size.md)
has the measurements.

## Model choices

- *Playable* means half the hold-back is buffered. "The part at the playhead is loaded" does not
  work: a hold-back of 1.002 s puts the playhead 2 ms before a part's end, and the viewer stalls at once.
- Only stated dates are compared. Dates derived from rounded durations can drift by more than the
  tolerance over 3,600 segments. Since edges omit most dates, a date that one playlist omits and another
  states is also compared with the nearest earlier one, with 0.5 ms of tolerance for each segment between.
- Shares come from Weyl sequences instead of random draws. Any 2,000 consecutive slots that we tested
  had each share within 0.5 points, so the offered Gbit/s hardly depends on the seed.

## Wrong at first

- A viewer counted as failed by its edge only from its own silence timeout (835 ms). Two scenarios
  then showed 15 and 22 stalls among "healthy" viewers during a provider's pause, in one of them with
  every viewer on that provider. A viewer can stall, or be steered away, before the timeout. Both now
  start the outage if the edge has been silent for two part targets. The checker still merges such
  viewers back unless a fault explains the silence.
- The HTTP/1.1 connections of one limited link were served by identifier. Against MediaMTX, three
  video segments held a 632-byte audio section back for 2.9 s. They now take turns.
- Against nginx with TLS 1.2, 2,304 requests of 100 viewers failed in 12 s. nginx sends SETTINGS
  with its Finished message, and the client took them for data during the handshake. None fail now,
  also with GOAWAY after every 50 requests.

Other servers played with no violation: MediaMTX 1.17 (LL-HLS), ffmpeg at 25 frames a second through
the gateway, and ffmpeg's byte-range HLS behind nginx. With `-hls_flags single_file+temp_file` ffmpeg
names a file that does not exist, which the fleet reported as P3a. No foreign server with byte-range
*parts* was at hand, so only the scripted test server covers them.
