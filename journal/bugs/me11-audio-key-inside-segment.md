# ME11: HLS named the old key for an audio segment

A model tester of encryption rotated keys with Shaka Packager. Each first audio segment of a key began with a few frames of the old one. An
audio segment was closed up to half a part before the expected boundary.

Audio with marks and changing keys is not closed early, and its segments begin at a mark within 250 ms of the video's boundary. See
`audio_segment_begins_with_its_new_key`.

The cost: such a segment is closed only with the next part, so Shaka can request one part twice. Without `pssh` boxes in the fragments, the
first change is not foreseen.
