# AO5: a gateway's restart hid a run behind a restored stream

A model tester of the operator's tools restored an ended stream while a later run had its name, and then restarted the gateway. The encoder got 409, and `livetier status --check` passed.

**Cause.** The fix of UO4 tells this from a run that began behind an ordinary ended stream by whether the run had been published. The gateway knew that only in memory, and the restored origins not at all.

**Fix.** The stream's `cluster.clock` file also names the source that was published last, and is written every 10 s and when a restore shows.

**Rejected.** The origins could report that a recovery followed the stream's end. A power cut would then also turn the 409 of an ordinary ended stream into 200.

A write at each selection passed the case too. It shifted the simulation's random schedule, and seeds 2200005292 and 4000000805 then had an audio skip and an unpublished confirmed sample.
Those look like G78, and were not analysed.

**What remains.** A gateway still answers 409 if it has lost its disk, or if it stopped within 10 s of the run's publication and before the restore.

**Tests.** `restarted_gateway_reports_its_published_run_behind_a_restored_stream`, which failed before, and `restarted_gateway_hides_run_behind_restored_stream.py`.
