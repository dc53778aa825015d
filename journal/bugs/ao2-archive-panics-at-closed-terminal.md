# AO2: a following archive panicked when its terminal closed

A model tester of the operator's tools closed the terminal of a detached `livetier archive`. It exited with 101 at its next progress line, and the archive lacked the rest of the stream.

## Cause

`eprintln!` panics if standard error takes no write. The live message of `livetier publish` and every command's final error had the same fault.

## Fix

All three ignore a failed write to standard error, as the logs already did.

## Test

`failing_standard_error_does_not_change_the_exit_status` and `archive_panics_at_closed_stderr.py`.
