# ME3: connections in a gateway's outage were published out of order, or never

**Found by** a model tester of subtitles, events and the bridge.

**Symptom.** Six RTMP connections, five of them during an outage, came out as 1 3 4 5 2 6, or with whole connections missing. The
log said for each that a gateway had all its media.

**Cause.** All runs uploaded at once, each on its own retry timer, and the origins order runs by their arrival.

**Fix.** One `Backlog` holds the fragments of all runs. A fragment waits for each earlier run that had ended when it was queued. A
run's end is the time of its last frame, so a half-open connection that times out later still counts as earlier. The limit of 8
now counts running converters, and waiting runs are limited by 2 GiB, so a ninth reconnection in an outage is accepted. The final
log line names refusals and tracks without output.

**Test.** `backlog::tests::run_waits_until_the_run_before_it_has_finished`

**Cost.** A new run's first upload waits until the previous ffmpeg has flushed and a gateway has confirmed that.
