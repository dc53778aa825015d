# Three leads of the tests of the clients

**Found by** a model tester of the clients, in random streams and by reading. None has a script. Each test below failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A rendition that returned after a dropout lost its first segment, if the video trailed the audio. | Its gap waited for 0.2 s after the audio's segment. | It also waits for the time by which the track has trailed. | `returning_video_that_trails_the_audio_gets_no_gap` |
| Renumbered audio without a language became a new track, and the old one died. | Only equal languages matched. | An unstated language matches last. | `renumbered_audio_without_a_language_continues_its_track` |
| A standby that repeats its section kept the published audio waiting at each boundary. | Each copy counted as a new section. | Only a named run's first does. | `repeated_section_of_a_standby_does_not_keep_the_audio_waiting` |

**Cost.** The gaps of a dead track come later by its earlier lag, at most one segment.
