# OT3: corrupt page files accumulated until a restart

Found by a model tester of the operator's tools. One bit flipped in a page file of each running origin in turn. After a
restart of all three, every stream was lost.

## Cause

A page file is written once and was read only at a start. An idle origin keeps its snapshot and its log for hours too.

## Fix

A background task verifies the frames of the log, the snapshot and each page file at the rate of the scrub, with 10 s between
passes. A corrupt file is written again from memory.

## Cost

Reads of up to `scrub_bytes_per_s` beside those of the parts. A leader whose log file is corrupt resigns once.

## Test

`corrupt_file_is_found_and_written_again` and `corrupt_files_of_the_log_are_written_again_before_a_restart`.
