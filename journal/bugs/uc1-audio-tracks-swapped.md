# UC1: a ladder change swapped two audio tracks of one language

**Found by** a model tester of the clients, with one DASH output of ffmpeg that has English main audio and an English audio description.

**Symptom.** After a restart with a further rendition, the default audio track had the description's sound, and both tracks were marked as descriptions.

**Cause.** ffmpeg's numbers shifted by one, so the main audio got the description's name. A name counted as long as its codec and its language fitted.

**Fix.** Once one numbered name has changed its content, the later numbers of audio tracks count for nothing. Those tracks are matched by their roles and
channels, or else in their order. Other stated roles also show such a shift. Comparing only the roles, as the tester first suggested, leaves two
tracks without any marks swapped, and ffmpeg states a role only in its MPD, which can follow the first segment.

**Tests.** `audio_tracks_of_one_language_keep_their_content_when_their_numbers_shift`, and `ladder_change_swaps_audio_of_one_language.py`.

**Cost.** In a stream with roles, a restart that renumbers audio without a role is published one upload later.

## The first fix swapped tracks that changed their channels

**Found by** a model reviewer of the fix: of two stereo tracks of one language, the first became 5.1 at a restart, and the default track then had the commentary.

**Cause.** The wrong guess that other channels under a numbered name prove a shift. The unchanged second track then took the first free stereo track. Names such
as `audio1`, a standby with other channel counts, and a track that gained a role had the same fault.

**Fix.** Channels show no shift. Roles show one, and roles or channels decide after one, only if they pair every track of the shorter ladder with one of the other.
If they do not, a track has changed them, and the name or the order decides. Preferring a track's own name, as the reviewer suggested, would still swap the tracks
when a rendition is added in the same restart.

**Tests.** `other_channel_counts_move_no_named_audio_track`, `audio_track_that_changes_its_channels_or_role_keeps_its_order`, and `channel_change_swaps_audio_tracks.py`.

**Cost.** An audio track that is added or removed before another of the same language and roles is not detected, as in 0.3.0. Its descriptions equal those of a change of channels.
