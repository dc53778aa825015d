# UC6 and UC9: open GOPs of H.264, and one wrong timestamp in the bridge

Found by a model tester of the clients. UC9 was that tester's lead.

## UC6: no player in Chromium could join H.264 with open GOPs, and nothing said why

**Cause.** This is inferred. After an intra picture that is not an IDR picture, later frames name pictures that a joining decoder
has never had, and Chromium's software decoder fails. It depends on the GOP's structure, and some such feeds play.

**Change.** The bridge and the gateway log the cause and the remedy once, and the manual names the limit. Such a feed still does not play when it is copied.
Only encoding it again helps, which `--ladder` does. Refusing the feed would stop those that do play.

**Test.** `open_gop_of_h264_is_published_and_reported_unless_it_is_decoded`. The gateway's warning has none.

## UC9: one timestamp that was 0.5 to 2 s off shifted its track, and then started a new run

**Cause.** The clock took the step forward for a pause, and the step back beside it for a jump. So the track kept an offset that the others did not have.

**Fix.** A frame whose timestamp does not continue its track waits for the next one, for up to 0.5 s. If that continues the earlier ones, the frame gets the time between them.

**Cost.** The first frame after a real step of the clock is one frame later.

**Test.** `single_wrong_timestamp_is_replaced` now has small errors, both directions and audio, and failed before.

## UC9 again: smaller errors, which ffmpeg does not even out

A model reviewer saw that one timestamp that is 0.4 s late inserts 0.4 s into both tracks, and that a step of -0.7 s costs lip sync for 2 s and a new run.

**Causes.** At a step back of over 0.1 s in MPEG-TS, ffmpeg delays all tracks for good, so errors of 0.15 s and of -0.4 s did the same. And audio packets of 0.36 s
turn a step of -0.7 s into one of -0.34 s, which the clock took for jitter while it shifted the video.

**Fix.** After eight steps forward, a frame also waits if its step differs by 0.1 s from all of those and from its arrival. A shorter step back is a jump
if another track's offset continues the track. Both leads now give every frame, the feed's duration and one period, as do steps of -0.2 to -0.6 s.

**Wrong guess.** The first version also replaced the first audio packet after a real step of -0.4 s, and inserted 0.2 s. A frame is now kept if the next one follows it at a regular distance.

A model reviewer then found two regressions for senders that state only presentation times. At first any step back was a jump while the offsets differed,
so each B-frame moved the video forward (BR2, `reordered_video_keeps_its_times_after_a_jump`). And eight P-frames in a row made such a track regular, so a right time
was replaced (BR3). A track that has been reordered twice now keeps the limit of 0.5 s. That alone failed the case, whose first B-frames come late,
so video must also be over three frames late. Only the first run of four or more B-frames can still have a right time replaced.

**Remaining.** An error of less than one audio packet keeps the order, so it is not replaced. It inserts its length into both tracks, which stay in sync.

**Tests.** `single_wrong_timestamp_is_replaced` and `step_back_that_long_audio_packets_hide_keeps_the_synchronization` failed before. Two more guard valid timestamps.
