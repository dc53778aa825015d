# LE14: a large file could not be uploaded again

A model tester got 409 for a file of 0.9 MB with one added cue. The limit counted the cues that the upload replaced.

It counts only new ones. See `repeated_cues_need_no_capacity`.
