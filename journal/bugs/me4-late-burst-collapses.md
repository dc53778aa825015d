# ME4: late cues landed on one time

A model tester of subtitles stalled the text sender for 10 s. Three of five IMSC documents were then in no sample. A cue inherited at most
2.5 s more delay than it was late itself, so the rest of a burst started together.

A cue inherits the whole delay. Cues beyond a segment's 64 KiB wait in the same queue, and no longer age out. See
`burst_is_displayed_in_sequence_and_its_delay_ends_without_pauses`.

The suggested fix, to let only pauses reduce the delay, would leave captions without pauses 10 s late for ever. So after the burst has been
displayed, a delay above 2.5 s shrinks by a quarter of the elapsed time. The cost: those WebVTT cues overlap, and those IMSC documents last
three quarters of their time.
