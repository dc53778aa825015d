# Races in the browser tests

A model found these by reading the tests. Neither had failed in a run.

| Test | Race | Change |
|---|---|---|
| "all players cross an encoder restart" | The encoder was killed at any time. Between two tracks' first parts of a segment, that leaves a gap, for which dash.js raises the documented error 27. The test allows no error. | The encoder is killed while all tracks have one or two parts of the same segment. `tests/cases/run V20` covers the gap. |
| "all players play through nginx" and "Varnish" | The last URL of hls.js had to be in the cache, although that request could have been aborted. | The test takes the last URL that got 200. |

No assertion changed.
