# O3: `init` overwrote restored secrets

**Found by:** A model tester of the operator's tools.

**How it showed:** After the documented backup was restored, `init` replaced the authority's key and both tokens, and
protected streams played without a token.

**Cause:** The backup lacked `ca.pem` and the configuration, and `init` took their absence for a new cluster.

**Fix:** `init` and `up` refuse secrets without the configuration, and a key without its certificate. The error says
where to get the missing file. The documented backup is the whole directory.

**Cost:** After a first `init` that was killed midway, the operator must remove its secrets.

**Test:** `init_keeps_restored_secrets_and_names_the_missing_file`; `restore_of_secrets_backup.py`.
