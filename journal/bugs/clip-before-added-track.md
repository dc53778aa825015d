# A clip that began before an added track did not play

**Found by** a model developer, from a lead of the archive's fix ([OP10](op6-archive-loses-segments.md)). After a restart had replaced the language,
hls.js played none of a 20 s clip, and Shaka 16 s. After one had added a rendition, Shaka played 10 s.

**Cause.** An added track begins with gaps. Only the archive gave all of them substitutes.

**Fix.** A clip's playlist does so when it is rendered, with the archive's ranking. The choice reads only the tracks' runs, which every edge has,
and applies from the track's first media on, so a viewer's playlist does not change afterwards.

[UR1 and UR2](ur1-substitutes-of-added-track.md) were faults of this fix.

**Cost.** `dvr.m3u8` keeps the gaps.

**Tests.** `clip_names_other_tracks_before_the_first_media_of_an_added_one`, and `clip_with_added_track_does_not_play.py`.
