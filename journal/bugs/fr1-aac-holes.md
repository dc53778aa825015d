# FR1: holes in AAC from RTMP accumulated as a lip-sync error

**Found by** a model tester who reproduced public field reports.

**Symptom.** After six holes of 0.3 s, the sound was 1.7 s ahead in Chromium.

**Cause.** AAC was copied with its holes, and browsers play frames back to back.

**Fix.** The bridge counts the frames against their timestamps. Beyond 80 ms it inserts silent AAC frames, or drops frames.
Encoding all audio would be shorter, but costs every OBS user a generation of quality.

**Test.** `flv::tests::holes_in_aac_are_filled_and_excess_frames_are_dropped`

**Cost.** AAC that is not LC or HE in mono, stereo or 5.1 is now encoded.
