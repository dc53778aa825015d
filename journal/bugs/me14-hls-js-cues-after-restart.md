# ME14: hls.js misplaced the cues after a restart

A model tester of subtitles rewound across a restart whose timestamps began at 1,000 s. With `MPEGTS:0`, hls.js places cues before it knows
the times of that discontinuity's video.

The header maps 1 ms to 90 ticks. It is part of the segment's section, so the bytes of earlier segments do not change. See
`upgrade_keeps_the_displayed_cues_and_repeats_none`.
