# OR11: an origin deleted its own position after a jump of the clock

Found by a model tester of the origins. With one origin down, another restarted with a clock 8 days ahead, and all ingest got
503.

## Cause

Files that had been unused for 7 days were removed before the origin opened its own.

## Fix

The origin locks its own file first, and files are removed only beyond a count of 4,096, oldest first.

## Other attempts

Changing only the order would still have removed the files of the machine's other stopped origins.

## Cost

A machine that starts many clusters keeps up to 16 MiB in `/dev/shm`.

## Test

`restart_after_a_jump_of_the_clock_needs_only_one_peer`.
