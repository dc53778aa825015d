# C15: an edge with an unusable certificate was ready

**Found by:** A model tester of the cluster. Another found that the expiry metric ignored the issuer.

**How it showed:** With an expired or wrong-name certificate, the edge was ready and steering named it.

**Cause:** Neither dates nor names were checked.

**Fix:** Readiness and steering check the names, and the dates of the certificate and its issuer, at the time of use. An
unusable certificate does not replace a usable one, while the rest of the reload applies. The expiry metric includes the
issuer.

**Cost:** A node whose certificate names neither its advertised host nor its provider's URL is now unready.

**Test:** `edge_with_an_unusable_certificate_is_unready_and_gets_no_viewers`; `unusable_edge_certificate.py`,
`expiring_intermediate_is_not_reported.py`.
