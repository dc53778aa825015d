# RX1: main audio without a role was published in the description's track

**Found by** a model reviewer of the fixes for [UC1](uc1-audio-tracks-swapped.md), with ffmpeg's DASH output and no fault.

**Symptom.** A run had an audio description and then main audio without a role. After a restart without the description, or in the other order, the tracks
had each other's sound. [main, commentary, description] restarted as [main, description, dub] did the same. Two ladders that 0.3.0 got right were wrong too:
a stereo track that became 5.1 beside a new one, and a second track that gained a role beside a new third.

**Cause.** A track without a role never showed a shift, since its MPD might still have been missing. One role without a counterpart discarded all roles.
And each earlier fix had been checked only against its own ladder.

**Fix.** A table of 40 ladder changes came first. Each runs with an added, a removed and no changed rendition, with a punctual and a late MPD, and with a further restart.
47 of those 240 runs failed. One list of evidence, strongest first, now pairs the tracks (`Evidence` in `mapping.rs`). A restart waits for the MPD while the new run lacks one of the
stream's roles, or a further track lacks its language.

**Tests.** `audio_tracks_keep_their_content_across_ladder_changes`, `roles_that_follow_the_first_segment_decide_without_a_language`, and `main_audio_moves_into_description_track.py`.

**Cost.** Two pairs of changes have equal descriptions, so one of each must be wrong. The position decides both, as in 0.3.0:

| Before | After | Taken for | Not for |
|---|---|---|---|
| A, B | A, a track with a role, a track without | B gains the role, and C is added | A track is inserted before B |
| Stereo A | A further rendition, 5.1, stereo | A becomes 5.1, and B is added | A track is inserted before A |

A restart that drops a track with a role, or the role `main`, is published one upload later.

## BR4: a dropped role moved the main audio

**Found by** a model reviewer of that fix. A track had a role in one run, none in the second, and the third gave that role to another track, which then took its place.

**Cause.** The stream kept a role that the encoder no longer stated, and the new rule trusted it.

**Fix.** A numbered track loses a role that its run has not stated within 3 s.

**Tests.** `role_that_a_run_has_dropped_identifies_no_track`, and `dropped_role_moves_main_audio.py`.

**Cost.** While a standby that states no roles is published, its numbered tracks have none in the manifests.
