# G21 and G35: a period started before the previous one

**Found by** a model tester of the gateway and the publisher. `publish --prefill` on an existing stream dated its
history before the earlier media. Another model tester got the same from a gateway restart (G35).

**Cause.** The sequencer took any stated date.

**Fix.** `publish` limits `--prefill` to the time since the end of the stream's media, and never states an earlier date.
For any client, the sequencer raises a period's start to that end, so DASH periods stay in order.

**Failed attempt.** The first version raised the date in HLS too. The black-box audit showed that this broke the API, in
which `date` sets the program date. Each segment now has the difference, which only HLS playlists apply.

**Cost.** 8 bytes of memory for each segment. After such a date, HLS and DASH show different times.

**Tests.** `period_never_precedes_earlier_media_but_keeps_its_stated_date`,
`prefill_of_a_second_run_does_not_overlap_the_first`.
