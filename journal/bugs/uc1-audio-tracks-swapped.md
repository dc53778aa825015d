# UC1: a ladder change swapped two audio tracks of one language

**Found by** a model tester of the clients, with one DASH output of ffmpeg that has English main audio and an English audio description.

**Symptom.** After a restart with a further rendition, the default audio track had the description's sound, and both tracks were marked as descriptions.

**Cause.** ffmpeg's numbers shifted by one, so the main audio got the description's name. A name counted as long as its codec and its language fitted.

**Fix.** Once one numbered name has changed its content, the later numbers of audio tracks count for nothing. Those tracks are matched by their roles and
channels, or else in their order. Other channels or other stated roles also show such a shift. Comparing only the roles, as the tester first suggested, leaves two
tracks without any marks swapped, and ffmpeg states a role only in its MPD, which can follow the first segment.

**Tests.** `audio_tracks_of_one_language_keep_their_content_when_their_numbers_shift`, and `ladder_change_swaps_audio_of_one_language.py`.

**Cost.** In a stream with roles, a restart that renumbers audio without a role is published one upload later.
