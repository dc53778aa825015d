# OR10: another spelling of `--config` counted as a reboot

Found by a model tester of the origins. With one origin down, another was restarted through `..` or a symbolic link, and all
ingest got 503.

## Cause

That of [OR4](or4-stale-position-hides-restore.md): the position file was named by the path as it was typed.

## Fix

The same.

## Cost

None beyond that of OR4.

## Test

`restart_under_another_spelling_of_the_path_needs_only_one_peer`.
