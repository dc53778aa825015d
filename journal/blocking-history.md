# A history that a busy machine cannot fail

## The problem

No blocking test judged clips, DASH, cues, substitutes or the list of tracks while nodes failed. A model tester's recorder did,
and found nine bugs (HI1 to HI9) that the scenarios' checker passes. That recorder could not block a change: it needs root and
network namespaces, runs for a fixed time, and excuses a reply by guessing from clocks which state the stream had.

## The options

| Option | Result |
|---|---|
| Adopt the recorder, without its time limits | Not built. Its encoder waits for automatic padding and its runs end by the clock, so both the expected timeline and the number of checks depend on the machine. |
| A scripted broadcast, with one fault and a fixed set of requests for each segment | Chosen. The expected reply follows from the segment's number, so the checks compare for equality. |

The publisher declares its gaps, so automatic padding is not judged. Nor are expiry, late cues and power cuts.

## Measurements

Dev build, on cores that other work shared. A run has about 7,500 requests and 175,000 checks.

| Condition | Duration |
|---|---|
| 4 cores | 57 to 101 s |
| 2 cores, beside three busy loops | 117 to 154 s |
| Random processes of the run stopped for 1 to 23 s at a time | 182 and 232 s |

All of these passed. Against 0.3.0 the history fails, on the start of a clip (HI3), the substitutes of an added rendition
(OP10) and text reloads that are answered without their part.

It found one bug while it was written. While a track is dead, a new DASH period withdraws a listed segment of every track until
that segment is complete, because the period waits for the dead track's gap.

## Wrong guesses in the checker

- A live playlist always has a hint. A dead or newly added audio track has none, and nor has a clip that has reached its end.
- A request for gaps up to the next segment closes a short one. It declares nothing, so the first gap closes it.
- A static manifest always starts at 0. The one that a reloading player gets keeps its program dates.
- An event that overlaps the start of a DASH clip has its own time. It has the period's start, if that is later.
