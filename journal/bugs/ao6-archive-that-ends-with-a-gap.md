# AO6, AO7: an archive that ends with a gap, and a ticket key from the future

A model tester of the operator's tools saw each of these once.

## AO6: HLS players never ended an archive whose last video segment was lost

Of 10 s, hls.js stopped at 7.9 s and Shaka at 9.9 s, and neither reported the end. Both wait for media after a gap. With playlists of 70 s whose
audio or video had only gaps after 6 s, both froze within 12 s.

**Fix.** A playlist ends with the last segment in which any track of its kind has media. With the shorter playlist, hls.js played the other track to 70 s, and Shaka ended with the shorter one.
A rendition that ends before another keeps its gaps, because a player would otherwise end with it. The DASH players were not affected.

**Tests.** `playlist_ends_with_a_gap_only_if_another_rendition_continues` and `archive_with_lost_last_video_never_ends.py`.

## AO7: no TLS session resumed after an `init` with a wrong clock

`init` advances the operator's copy of each ticket key, which cannot be undone. After one run with a clock that was three days ahead, every later run distributed a key that had not begun yet.

**Fix.** `init` replaces a key that begins in the future with a random one.

**Cost.** An `init` with a clock that is over 6 hours behind replaces a good key, so each viewer has one more full handshake.

**Test.** `key_that_a_wrong_clock_has_advanced_is_replaced`.
