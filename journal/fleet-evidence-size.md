# Three million players in 50 MB

**Problem.** The two whole events wrote 122 and 305 MB from 113 processes. The budget is 440 kB each.

The events' files were gone, so we made three samples with 827a1f8: one shard with the event's groups,
streams and faults against 72 edges on one machine.

| Sample | Run | Version 2 | Columns | Also compacted |
|---|---|---|---|---|
| Healthy | 9,000 players, 91 s | 390 kB | | 144 kB |
| No path | 26,500 players on a starved machine, about 2 min; most were refused | 1,672 kB | 1,174 kB | 300 kB |
| Collapse | 26,500 players, 91 s; every viewer stalled | 7,406 kB | 4,597 kB | 1,430 kB |

**Wrong guesses.** We expected the 25,000 listings of the 2-hour window and the sampled viewers to matter.
The listings' paths and dates take almost nothing once they are columns, and the sample was already sized for
the whole run. And encoding alone gained only a factor of 1.5: a disturbed history is microsecond times,
at over 2 bytes of entropy each. There had to be fewer of them.

## What each change does

| Change | Effect |
|---|---|
| A column for each field, the best of several predictors, strings as template and numbers, zstd | The table. It is a serde format, so it has no code for each type, and a new field needs no new version. |
| Failures summed over tracks; those that no predicate reads in periods of 10 s | Collapse: about 2.3 MB to 0.25 MB. Two thirds of the groups were never judged. |
| Only the stalest position of each instant | Collapse, open reloads: 1,314 to 248 kB |
| Pruning of single intervals, and the schedule of parts inside whole segments | Needs the players, so it is not in the table. Aimed at the 569 kB of send times that remain in the collapse. |
| Bytes of an edge and second to 6 significant bits, with a carry | Most of 153 to 144 kB |

Two changes to the checker keep it as strict. Merged tracks are excused only by *one* interval that overlaps
the earliest end and the latest send, and therefore every request. P3b is also evaluated just before each
injected delay, because a longer interval could otherwise hide a shorter one. Every predicate test now runs on
both the full and the compacted history.

## Results

| Run | Histories |
|---|---|
| 300,000 players on real machines, 12 edges, 48 processes, 365 s (08fea50) | 12.1 MB; 158 to 360 kB each |
| One shard of 12,000 players, 72 edges, 292 s, a third of them stalled (f55cd60; void) | 324 kB, of which over 33 kB is a sampled viewer |

113 processes of the second kind, at 365 s, would write about 41 MB. That is a projection. A run that
collapses still exceeds 50 MB.

The publisher's record was 70 MB with a 2-hour window; compressed, with a flush for each line, it is 8 MB.
The taps of the first run wrote 39 MB. They grow with fetches, not with players.

## Not done

- *Times in milliseconds* would save a byte each, but a part can be named, and a killed edge can reset a
  connection, within 1 ms of the recorded cause. Either rounding direction changes verdicts.
- *Checksums* are now the largest item, 139 kB of 284. For synthetic parts they could be recomputed from
  the payload header. The reader would have to generate every part, and the budget is met without it.
- *Columns for the taps.* JSON lines can be searched with ordinary tools, which is how most faults were found.

## Every proof

Only 100 proofs of each predicate were kept, and D5 looked only at those, so it could miss a late
violation. The limit is now 100,000, in a sorted set: insertion into the former vector was quadratic.
