# OR2: tracks that are added to a long window are not published

Found by a model tester of the origins.

**How it showed.** After 23 hours in a window of a day, an encoder restarted with two more audio tracks. One of them got
200 for everything and was never published. The stream then froze at the next takeover, and `end` got no reply.

**Cause.** A new track gets a gap for each segment of the window. Those gaps counted against the budget of 65,536 that
protects the origins from a writer whose tracks lag, so the log refused the second track. The planner proposed the
refused step again, ahead of all others ([IN13](in13-refused-plan-blocks-planner.md) removes that).

**Fix.** Under the rules of version 4, the gaps of a new track are outside the budget, up to twice the window's nominal
number of segments. The window and the limit of 64 tracks bound them. The planner adds only as many tracks in one command
as the budget would allow, and at least one. A direct `PUT` of a track gains the same.

Beginning the track near the live edge was rejected: players need the same segment numbers in all tracks (T33).

**Test.** `tracks_are_added_to_a_full_window_of_a_day` in the sequencer's `tests/sources/ladders.rs`.

**Cost.** One command can add a whole window of gaps to one track, which is 86,400 with 1 s segments and the longest window.
