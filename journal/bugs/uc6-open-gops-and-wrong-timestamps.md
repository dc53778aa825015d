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
