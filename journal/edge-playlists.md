# Rendering playlists once, at a cost that does not follow the window

## Problem

A 2-hour playlist has 3,600 segments and changes three times a second in each of 7 tracks. Every
joiner on `dvr.m3u8`, and every player after an error, asks for the full, compressed playlist.

## Options

`cargo run --release -p livetier-manifest --example update_cost` at 79cd63a, three runs on busy cores of
a 32 vCPU AMD EPYC VM. Times are per update of one track.

| Window | Compress the whole text (rendering not counted) | List, render and compress in fragments | gzip size, whole and in fragments |
|---|---|---|---|
| 1 minute | 20, 21, 18 µs | 23, 32, 27 µs | 512 and 512 bytes |
| 2 hours | 602, 716, 581 µs | 56, 83, 59 µs | 20.4 and 23.7 kB |
| 24 hours | 7,456, 7,429, 7,351 µs | 149, 174, 157 µs | 237 and 283 kB |

A delta costs 18 to 22 µs up to 2 hours. The fragment column includes building the first listing and all
its blocks, spread over only 1,000 updates, which is why it still grows.

Old segments are rendered and deflated once, in blocks of 64, each ending on a byte boundary. A playlist
is then three buffers: a new beginning, the shared middle, and a new end, in one gzip member whose CRC is
combined from the fragments' CRCs. That costs 16% in size. Several gzip members would be simpler, but not
every HTTP client decodes past the first; that was not tried.

## Other decisions

- **Rendering is lazy.** The publication carries an immutable listing, and the first worker that needs
  a variant renders it. A track has 8 variants, and a stream that nobody watches renders none.
- **Every segment had a date,** until [the section on bytes](#fewer-bytes). With one date at the top, a player sums durations from a start that
  moves, and two playlists can disagree by a rounding step. It triples the text, which gzip absorbs.
- **Tokens are a path prefix.** Stock players drop a query string when they resolve a relative URI, and
  writing the token into each URI would mean one playlist per viewer. A prefix is inherited for free.
  A connection caches its last verified token, so the HMAC runs once.

## Profile

At 144,000 requests/s on one thread (12,000 players, 20 per connection, media at 0.2%), the functions of
the edge and manifest crates above 0.5% added up to 7% of the samples; the largest was path parsing at 2.8%.
The rest is the HTTP server and the kernel, so the core was not tuned further.

## The cost of tokens

With 4,000 viewers and media at 2%, tokens cost 12% of the edge's CPU (`experiments/edge-variants/token-cost`).

| Change | Cost in each pair of runs, % |
|---|---|
| The verified token stored inline, and a word-wise search for its end (21bd733) | 8.2, 10.7, 2.3, 10.4, 8.5, 10.9 |
| Also a Huffman table of 12 bits instead of 14 | 8.6, -1.9, 7.7 |

The first guess, cache misses on the stored token, was the smaller part. A profile put 60% of the
remaining difference in decoding the longer path. Its share of user time, on busy cores, side by side:

| Table | Tokens, % | Tokens and CMCD, % |
|---|---|---|
| 14 bits, 64 KiB | 11.3, 15.0 | 19.3, 19.7 |
| 12 bits, 16 KiB | 7.7, 10.8 | 16.0, 10.9 |
| 10 bits, 4 KiB | 9.5, 12.5 | |

The three pairs are too few and too noisy to show that the cost is under the target of 5%.

## Fewer bytes

On real machines a player with thin media needed 43 kbit/s. After a provider's loss, reloads of the 2-hour
playlist overflowed an edge's network queue. Each row is one change by itself. The playlist rows were
measured on sample texts, with gzip.

| Change | Delta, bytes | 2-hour playlist, kB | Decision |
|---|---|---|---|
| None | 527 to 530 | 23.3 | |
| Level 6 instead of 4, for 0.7 µs more | 502 | 23.1 | Yes |
| Level 9, for 5 µs more | 496 | 21.9 | No |
| Omit the dates that follow from the durations | 507 | 9.9 | Yes |
| Without those dates, blocks of 256 segments; also a 1 KiB window | | 8.6; 7.7 | No: each update renders up to 4 times the text |
| Parts for 2 target durations instead of 3 | 500 | | No: a player that resumes late would lose its parts |
| Omit a discontinuity sequence of 0 | 518 | | No: 2% |
| End the stream instead of flushing it | 523 | | No: 1% |

"Gzip absorbs the dates" was wrong: they were 58% of the long playlist. The reason for them still holds, so a date
is omitted only if the previous duration is a whole number of milliseconds; then the sum is exact from any start.
AAC segments rarely are, so their playlists do not shrink. Dates in microseconds would cover them, but would
differ from those of 0.1.0 during an upgrade. hls.js, Shaka, ffmpeg, mpv and GStreamer passed their tests.
The change weakened the fleet's check of P2b, which compared only stated dates, until 2bb6365.

Response headers were literals, so that one encoded block fitted every connection: about 130 bytes, 12 times a
second. With HPACK's dynamic table they are 11 to 14 bytes, plus 30 for each new `Date`. A connection stores one byte
per field, not a table. By these sizes, headers and deltas together save about 13 of the 43 kbit/s.
