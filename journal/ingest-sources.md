# Encoder runs are sources in the log

## The problem

The gateway of 0.2.0 had grown from 3,200 to 10,000 lines through about 75 fixes, and twelve bugs that lost or
mispublished media were still open. Each new tester found more. They had three common causes:

- A request did not say which run of an encoder sent it, so the gateway inferred that from timing.
- Two gateways chose between their encoders without consensus, by watching each other's dates.
- Media that lost that choice was deleted, although its encoder had got 200.

## The design

Every run is a source in the origins' log, and every gateway uploads all that it gets. The log records all sources and
publishes one. `docs/sources.md` has the rules. This entry has the decisions behind them. None of the rejected options
was built, so the only numbers are those of the chosen ones.

### Who numbers segments

| Option | Why, or why not |
|---|---|
| The gateway numbers segments within a run | Numbering needs state that all tracks share. Two gateways with one run, or one gateway after a crash, would have to agree on it. That agreement was most of the old `segmenter`, `completion` and `period`. |
| The log numbers each source's segments at append | The segment duration is unknown before the stream exists, and a standby could continue only at its own boundaries. |
| **The log numbers at publication** | Only the selected source needs numbers, and the log already orders all its tracks. The gateway cuts parts for each track alone. A standby can continue at any key frame. |

The price is that the grouping rule is in the state machine, and so frozen by replay. Its parameters are in each plan
(`SegmentRules`), so the planner can still change the policy.

### What the state machine decides

It publishes only what needs no decision: the next part of an attached track that decodes after the previous one and fits.
That happens in the append's own commit, so the delay has no further round trip. At anything else it stops. The planner
then proposes one step, such as `Select`, `Attach`, `Detach` or `InsertGaps`, and the state machine checks that step for
safety. A switch takes two commits, because `Select` and `Attach` are separate. That was simpler than a planner that
predicts the effect of its own actions.

### One request

A first sketch had requests to read a source, upload a section, append, declare a hole and report a backlog. They became
one idempotent request, whose reply is the state of the source. A failed compare-and-swap is no error, so the gateway has
one path: drop what is stored, and cut the rest again. A hole is a flag on the part after it, and late media goes into the
hole by the same swap.

The backlog is a watermark: all media that reached the gateway before this time is in the log. It only rises, so a delayed
or repeated request cannot falsify it. It also tells a dead encoder from a slow gateway without any timeout.

### Costs

| Cost | Measured |
|---|---|
| A recorded part | 80 bytes in memory and 94 in a snapshot, beside 47 for its timeline entry. A gateway's stream so has three times the snapshot of a direct writer's. |
| One call of the planner, for three tracks and 10 minutes of recording | 10 µs in the development profile, with the first version of the planner |

A published part's entry in the recording repeats its timeline entry. Dropping it would halve the memory, but retrieval
would then need two code paths. That was not done.

## Wrong guesses

The first planner passed its own 45 scripted tests, and then failed 148 of 4,000 seeds of the simulation, which runs it
with the real gateway. These were the causes.

| Guess | What happened | Now |
|---|---|---|
| A source is overdue after one fragment's duration | Encoders that upload whole segments of short fragments were overdue in every segment, and two healthy ones alternated. | The interval is measured from arrivals. |
| A run is a restart if its first part arrives within 1 s of the previous run's last | A late request of the old run cost the new one its first 3 s. A second encoder was replayed from its start. | On a shared gateway, a run is a restart unless steady arrivals of the old one prove an overlap. |
| A track is silent if the others are 6 s ahead | In a backlog, a track that was only uploaded later got gaps. | Silence counts in arrival time, and only up to the watermark. |
| The highest watermark of a run's gateways counts | The gateway that had missed the media vouched for the one that still held it. | The lowest counts, among those that report. |
| An interchangeable run takes over whenever it is ahead | Locked encoders with different cuts alternated, and lost audio at each switch. | The selected one must be late, and the other must continue every track. |
| A frame after a dropout may start any segment, since its chain is unbroken | A player resets its decoder at a gap and at a discontinuity. | The log refuses both. |
| A part may exceed the part target by 25%, as in 0.2.0 | The undeclared time added up to 112 ms in a segment. | Only a long frame may. Otherwise the part target rises. |

Two more came from scripted tests:

- After a first segment of 0.8 s and later ones of 6 s, audio followed predicted boundaries, got a number ahead, and
  needed 15 segments to fall back. Audio now waits for the video until two segments agree.
- Splitting a segment first and learning the encoder's habit afterwards cost one segment without a key frame at the first
  scene cut. The log now starts a segment at any key frame that all renditions have, if the next might not fit.

A model tester then found that epoch timestamps do not prove one timeline. An encoder whose clock had been 60 s ahead
froze the stream for that long once it was corrected. Two runs whose delays steadily differ by over three segments are now unrelated.
The same tester stopped a cluster with 3,000 runs of an encoder in a crash loop, because each plan compared all of them.
A plan now considers at most 25, from an index by arrival. The same script then passed on two cores, with 4.1 s of the
origins' CPU time in 10 s.

Before the last of these fixes, 103 of 100,000 new seeds failed. Not all were examined. Those that were have the causes under
"What cannot be known", or a reused run name, or a rendition that resumes at a key frame inside the others' segment.

## Limits that can rise

HLS forbids a change of the target duration and of the part target. But limits that an untypical start has fixed for good
are worse: with AWS MediaLive's short first segment, 8 of 13 segments had no key frame (N3). Waiting for a second segment
before creating the stream would delay every stream's start, and still not cover a later run with longer segments. So
the limits rise, as rarely as the evidence allows.

## What cannot be known

- A run whose media reached a gateway only in bursts has no usable capture time. A second run on that gateway may then be
  its restart or a second encoder. It is published from its start, which repeats media if it was a second encoder.
- When an origin starts with a wall clock far ahead, the cluster clock steps. Arrivals on both sides of the step, or at a
  gateway that has not learnt of it yet, compare wrongly.
- Two unlocked encoders' input delays cannot be compared, so a switch skips or repeats their difference.
- A gateway that starts in an outage and restarts before its first reply cannot prove that a run began after a deletion.
  That run is recorded, and refused.

## Bugs that this removes

| Bugs | How |
|---|---|
| G3, G20, G44, G53 | Whatever is not published stays in its recording. |
| G7, G75, G76 | An append is a compare-and-swap on decode time, and no gateway is a standby. |
| G48, G58 | Switches and deletions are ordered by the cluster clock. |
| G62 | Frames after a dropout stay in their period, and the discontinuity precedes a key frame. |
| N4 | Runs on one timeline are compared by decode time. |
| N10 | A source's tracks are mapped to the stream's by name, and by format if the names have shifted. |
