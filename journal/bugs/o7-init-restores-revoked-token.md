# O7: overlapping commands undid a revocation

**Found by:** A model tester of the operator's tools. Another found the same between `add-key` and `retire-key`.

**How it showed:** `token revoke` and `init` both exited with 0, and the token was valid again.

**Cause:** Only `token` took the lock.

**Fix:** `init`, `up`, `token`, `playback-token` and `replace-origin` hold one lock from their read until their last
write.

**Cost:** None found.

**Test:** `commands_that_write_the_directory_wait_for_its_lock`; `init_restores_revoked_token.py`,
`concurrent_key_commands_restore_retired_key.py`.
