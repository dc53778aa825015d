# VW1 and VW4: the player page at "Live" and at the end

**Found by** a model tester of the views.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| VW1 | "Live" after "Back 30 s" froze for up to 5 s on a restarted stream. | By hls.js's source: the buffer ends 2 µs before a segment that was loaded whole, and `findFragmentByPTS` tolerates 1.5 µs. `getFragmentAtPosition` then stays at that segment while its parts are listed. | A viewer over 3 s behind gets a new player. |
| VW4 | An ended stream looked like a hang. | The page ignored `ended`. | It says so, takes back the last stall, and shows no latency. |

VW1 showed only after a last segment of one part (0.333333 s), and not after one of three parts.

**Cost.** "Live" loads the multivariant playlist again. A seek to the live edge with the browser's own controls can still wait.

**Tests.** `page_freezes_on_return_to_live.py`, and "the page rewinds, returns to the live edge, and says when it waits".
