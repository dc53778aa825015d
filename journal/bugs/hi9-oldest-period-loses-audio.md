# HI9: the oldest DASH period lost the only audio track

**Found by** a model tester of the clients' history. Shaka offered no audio while the window began in the gaps of the only audio track.

**Cause.** A period had only the tracks with a segment in the window, and Shaka builds its variants from the kinds that all periods have.

**Fix.** In a live manifest, the oldest period has the next period's tracks of that kind, with an empty `SegmentTimeline`. A finished clip
leaves the period out, because its player would start there.

**Wrong first attempt.** Leaving it out of live manifests too broke the property that they address every segment of the window.

**Cost.** A finished DASH clip that starts in such an outage lacks the other kind's media up to its end. The HLS clip has it.

**Tests.** `oldest_period_keeps_its_only_audio_track_when_the_window_starts_in_its_gaps`, and the case HI9.
