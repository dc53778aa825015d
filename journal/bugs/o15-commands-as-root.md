# O15: a command as root made files unreadable

**Found by:** A model tester of the operator's tools.

**How it showed:** After `token revoke` as root, nodes of another user kept the token valid and could not start.

**Cause:** The replacement of a file belonged to whoever wrote it, with mode 0600.

**Fix:** A replaced file keeps its owner and mode. What root creates belongs to the owner of its directory.

**Cost:** None found.

**Test:** `files_that_root_writes_stay_readable_for_the_nodes`; `token_command_as_root.py`.

**Found in the first fix, by a model tester:** An operator who may write another user's file got EPERM. That error is
ignored if the group or others may read the file (`revoke_fails_on_file_of_other_owner.py`).
