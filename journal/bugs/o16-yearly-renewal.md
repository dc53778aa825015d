# O16: a yearly `init` let certificates expire

**Found by:** A model tester of the operator's tools.

**How it showed:** A run one hour before the anniversary renewed nothing, and the certificates expired before the next.

**Cause:** The renewal threshold equalled the interval.

**Fix:** Certificates are renewed 18 months before their expiry.

**Cost:** None found.

**Test:** `certificate_that_barely_outlasts_the_next_yearly_run_is_renewed`; `yearly_apply_lets_certificates_expire.py`.
