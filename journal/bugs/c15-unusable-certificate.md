# C15: an edge with an unusable certificate was ready

**Found by:** A model tester of the cluster. Another found that the expiry metric ignored the issuer.

**How it showed:** With an expired or wrong-name certificate, the edge was ready and steering named it.

**Cause:** Neither dates nor names were checked.

**Fix:** Readiness and steering check the names, and the dates of the certificate and its issuer, at the time of use. An
unusable certificate does not replace a usable one, while the rest of the reload applies. The expiry metric includes the
issuer.

**Cost:** None found.

**Test:** `edge_with_an_unusable_certificate_is_unready_and_gets_no_viewers`; `unusable_edge_certificate.py`,
`expiring_intermediate_is_not_reported.py`.

**Found in the first fix, by a model tester:** An edge whose certificate names only its load balancer was never ready. A
name mismatch now gives a warning and keeps steering away, but leaves readiness alone
(`certificate_for_shared_name_is_never_ready.py`).
