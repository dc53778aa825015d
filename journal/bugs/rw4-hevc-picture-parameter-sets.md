# RW4: the bridge began a run at most key frames of adaptive HEVC

**Found by** a model reviewer of the bridge's fixes. x265 with `opt-qp-pps=1` gave 6 periods in 16 s, and 395 of 400 frames.

**Cause.** The fix of ME13 made HEVC's picture parameter set a part of the track's format, because newer versions of ffmpeg remove
parameter sets from the samples of `hvc1`. Each run restarts ffmpeg, and loses the leading pictures of an open GOP.

**Fix.** ffmpeg writes `hev1`, whose samples keep their parameter sets in every version, and the bridge renames the sample entry to `hvc1`.
That is the output of 0.3.0 with ffmpeg 5.1, and it also covers a set that changes between key frames.

**Rejected.** Publishing `hev1` would change the codec of existing streams, which the origins refuse, and Apple's players expect `hvc1`.

**Cost.** `hvc1` declares that its samples need no further parameter sets. A decoder that ignores them would decode such a sender
wrongly. ffmpeg uses them, and Safari was not tested.

**Not fixed.** Audio that begins late or changes its format is still dropped up to the video's next key frame. A segment has one
initialization section, and audio segments begin with the video's, so that audio would need a second converter to the earlier format.
A late track has no earlier format, and can begin only with a segment. The log now has a warning.

One attempt gave the new run all the audio since the change, instead of the last 0.5 s. With audio that began 1.7 s before a key frame, all of it was
published, but beside a gap of 2 s in the video, which had lost no frame. That adds 2 s of delay and a frozen picture, so it was undone.

The known issues also said that ffmpeg 9 misses a picture parameter set between key frames. That had been true for `hvc1` only. With the bridge's tags,
ffmpeg 5.1 and 9.0.2 both keep such a set in the samples of H.264 and of HEVC.

**Tests.** `ts::tests::size_and_aspect_ratio_are_part_of_the_track`, `run::tests::hevc_keeps_its_run_and_its_changing_picture_parameter_sets`
(also run with ffmpeg 9.0.2), and the cases RW4, of which `bridge_drops_start_of_late_audio.py` is open.
