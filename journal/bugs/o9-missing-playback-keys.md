# O9: missing playback keys were not reported

**Found by:** A model tester of the operator's tools.

**How it showed:** `protected_streams` without keys showed nowhere, and the edge could not restart.

**Cause:** The edge only logged the failed reload of its keys.

**Fix:** `init` refuses that configuration. An edge reports the failure like any other failed reload.

**Cost:** None found.

**Test:** `init_refuses_protected_streams_without_a_key`, `missing_file_is_reported_until_it_arrives`;
`missing_playback_keys_unreported.py`.
