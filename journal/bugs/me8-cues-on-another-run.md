# ME8 and LE11: without run names, spooled cues appeared on another run

A model tester of subtitles restarted an encoder during an outage of the origins. Another found the reverse after a short pause of them. A
run owned all later arrivals until the origins knew the next run, and text leaves the spool before media. In LE11, the stated age of an
upload was outdated by the request's delay.

A run takes a cue only once it has media that arrived later, or the next run is known. The gateway states the arrival on the cluster clock,
and the origin turns that into an age before it proposes. See `spooled_cues_without_a_run_name_stay_with_their_run`.

The suggestion was that the gateway names the run. It cannot: it learns whether a section began a run only at the first fragment. The cost:
a cue without a run name that follows the newest video waits for the next part, unless its sender is segmented.
