# C3: a returning viewer's long playlist lasted for one reload

**Found by** a model tester of the edges.

**Symptom.** After an outage of 45 s, the first playlist started at the viewer's position, and the next one at the last
30 s. Shaka skipped 28 s.

**Cause.** Players name the part after the last listed one, and the next reload can precede the next download. The
tracking of downloads (`e14-gaps-of-shed-viewers.md`) took a position from a directive only in a viewer's first reload.

**Fix.** Any reload's position counts as a download, unless it precedes the viewer's last playlist.

That passed the script, but Shaka still jumped by 6 to 10 s at a time. It fills 10 s of buffer at once, the playlist then
started at its newest download, and it seeks when its playback position precedes the playlist. So a long playlist keeps its
start until the downloads are about 24 s ahead.

A model tester of the fix found that the recorded position, 3 segments before the directive, could precede that playlist. It
then lowered the media sequence number of other viewers at the same address. It is now limited to the playlist's start
(`old_directive_does_not_lower_the_start_for_another_viewer_of_its_address`). That left a fall of one segment, because a held
reload can get a later start than was recorded at its arrival. A held reload now keeps the oldest known download, and a
connection's next playlist starts no earlier than the held one can have.

**Failed attempts.** Moving the start at the speed of the live edge depended on whether a reload arrived before the edge had
caught up. Keeping the start that was computed at the reload's arrival let the media sequence number fall.

**Cost.** A trailing viewer's playlist has up to 12 more segments. Shaka still skips up to 2 segments whose parts have left
the playlist (V2). A player that buffers more than 24 s can have its position before the playlist.

**Test.** `returning_viewer_keeps_its_playback_position_until_it_seeks_to_the_live_edge`,
`next_blocking_reload_drops_returning_viewer.py` and `shaka_skips_after_long_edge_outage.py`.
