# ME10: a backlog moved the HLS dates into the future

**Found by** a model tester of subtitles, events and the bridge.

**Symptom.** After 30 s of backlog arrived at once, the dates were 17 to 20 s ahead, and were taken back later.

**Cause.** Dates are corrected when media has been late for 10 s, and that was measured in decode time.

**Fix.** The delay must also not have fallen over those 10 s, as it does while a backlog drains.

**Tests.** `backlog_moves_no_date` in the sequencer.

**Cost.** None.
