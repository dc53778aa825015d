# HI4: text followed audio that led the video

A model tester of the recorded history saw early cues 1.8 s late beside whole video segments. Any track's later segment ended the wait for
the video.

Audio ends it only once it leads by more than the time after which video is padded, at a switch, or at the end. See
`text_waits_for_video_that_trails_the_audio`.
