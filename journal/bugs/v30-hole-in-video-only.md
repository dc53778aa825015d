# V30: dash.js stays frozen after a takeover

**Symptom.** dash.js stopped about 3.1 s into the new period, inside a buffered range, in 3 of 28 trials. With its debug log on, it did so in 2 of 36.

**Cause.** Both logs had a hole of about 0.1 s in the video's buffer, and none in the audio's. The failed encoder's audio had outlasted its video, and the new
period began at the end of that audio. Chromium plays the audio across such a hole for 3 s without a new frame, and then stops. Only a seek makes it
continue. dash.js seeks if one of its checks, 100 ms apart, finds the next range ahead. So it froze when the position had left the hole by the first check after the new video's arrival. Encryption, events and the length of the outage had no part in it.

| Option | Verdict |
|---|---|
| Start the period at the end of the video, in the manifest | Its start would move when the earlier period expires. Not built. |
| The same, in the timeline | It needs no seek. But the media would be dated before its capture, so dash.js would request it too early. Not built. |
| Start the period 0.25 s after the audio, so that both tracks have a hole | Chosen. Players keep 0.1 s of audio before a period, and Chromium plays across two frames. |

**Cost.** Such a run's dates are up to 0.25 s later, and a player seeks once.

**Tests.** `takeover_leaves_no_hole_in_the_video_alone`, and the case `takeover_leaves_hole_in_video.py`.
