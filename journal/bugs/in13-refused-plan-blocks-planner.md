# IN13: a step that failed was proposed for ever, and the stream stopped

**Found by** a model tester of ingest.

**Symptom.** ffmpeg sent whole 6 s segments whose video began 2 s after the audio. Everything got 200, nothing was published, and
no later run either. The leader committed about 280 selections a second, and `end` never replied. IN2, LE2 and OR2 ended
in the same state for other reasons.

**Cause.** Two things. The selection gave the video a leading gap, so the audio had to begin the first segment, but the audio's
first part was placed by its midpoint, in the second. And the planner was a function of the state alone, with a fixed
order of steps, so a step that left the state unchanged came first for ever. `end` took each plan for progress.

**Fix.** The selection counts its gaps from the midpoint of the first audio part, and the part at a period's start
always belongs to its first segment. For the whole kind:

- Under the rules of version 4, the log remembers its recent actions. One has failed when it is refused twice, or applied
  twice without a new part or gap. The planner then takes the next step, the next key frame or the next run, and retries later.
- A selected run whose media arrives for two target durations without being published is overdue, whatever the reason.
- The leader's status and log name the failed step and its cause.
- `end` counts only the arrival time of published media as progress, up to its own time. It gives 503 with the cause, and
  `force` overrides that. It now also waits for a backlog of over 1,024 parts, which one command does not publish.

**Options.** The leader could have kept the failures in memory. But `end` runs on any origin, and a new leader would start
again. A single refusal cannot count either: an append can overtake a plan, and skipping that key frame would lose media.

**Tests.** `tests/sources/failures.rs` and `video_that_starts_inside_the_first_audio_part_is_published` in the sequencer.

**Cost.** A failing step is committed twice a second instead of continuously. A snapshot has up to 128 actions for a stream,
and normally none. While the state still has the rules of version 3, failed steps are not remembered.
