# UC2, UC4: the bridge exchanged audio tracks, and chopped audio with jitter

**Found by** a model tester of the clients.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| UC2 | While the first of two PIDs with one language was absent, the second was published in its track. | Names were given to the tracks that had frames in the run. | The program table names them, and a PID keeps its name when the table changes. |
| UC4 | 20 ms of jitter gave 89 dropouts in 16 s by SRT, and frames that were 200 ms late gave 15 by RTMP. | Each frame's error was corrected at once: from 10 ms in ffmpeg, and from 80 ms in copied AAC. | An error of over 80 ms is corrected once the timestamps have advanced by 100 ms with it. |

Frames that queue behind a late one have almost its timestamp, so such an error has drained before the timestamps advance. A fixed window
would have had to be as long as the longest delay. The rule exists twice, because only ffmpeg knows the durations of the frames that it decodes.

**Cost.** After a loss of under 1 s, 0.1 s of sound plays before the silence instead of after it. By SRT, losses are filled only once they add up to 80 ms.

**Tests.** `audio_is_named_by_the_program_table_and_keeps_its_name`, `silence_replaces_lost_audio_but_no_audio_that_is_stamped_late`,
`aac_that_is_stamped_late_gets_no_silence`, and the two cases.
