# O8: a failed reload was never repeated

**Found by:** A model tester of the operator's tools.

**How it showed:** After EMFILE, or a certificate that arrived after its configuration, a revocation never applied.

**Cause:** The file versions were recorded whether or not the reload succeeded.

**Fix:** They are recorded only after a success, so a failed reload is repeated every second. Each distinct error is
logged once.

**Cost:** None found.

**Test:** `missing_file_is_reported_until_it_arrives`; both scripts of O8.
