# G21 and G35: a period started before the previous one

**Found by** a model tester of the gateway and the publisher. `publish --prefill` on an existing stream dated its
history before the earlier media. Another model tester got the same from a gateway restart (G35).

**Cause.** The sequencer took any stated date.

**Fix.** A period's date is raised to the end of the stream's media. A refusal was rejected, because a gateway has
already confirmed that media. `publish` also limits `--prefill` to the time since that end, or its live dates would lie
in the future.

**Cost.** A date that is wrongly in the future cannot be corrected without deleting the stream.

**Tests.** `stated_date_never_precedes_earlier_media`, `prefill_of_a_second_run_does_not_overlap_the_first`.
