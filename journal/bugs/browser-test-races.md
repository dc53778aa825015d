# Races in the browser tests

A model found these by reading the tests. Neither had failed in a run.

| Test | Race | Change |
|---|---|---|
| "all players cross an encoder restart" | The encoder was killed at any time. Between two tracks' first parts of a segment, that leaves a gap, for which dash.js raises the documented error 27. The test allows no error. | The encoder is killed while all tracks have one or two parts of the same segment. `tests/cases/run V20` covers the gap. |
| "all players play through nginx" and "Varnish" | The last URL of hls.js had to be in the cache, although that request could have been aborted. | The test takes the last URL that got 200. |

No assertion changed, but the first test no longer meets a restart between two tracks' first parts. The manifest for that is checked without
real time by `restart_between_the_first_parts_of_two_tracks_lists_only_the_begun_segment`, `declared_gap_is_not_predicted` and
`manifest_after_a_gap_has_a_service_location_that_did_not_predict_it`.
