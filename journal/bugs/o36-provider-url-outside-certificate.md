# O36: `status` missed a provider URL outside its certificate

**Found by** a model tester of the operator's tools. Steering sent viewers to a host that every client refused.

**Cause.** An edge is content if its certificate names any one of its hosts.

**Fix.** `status` connects to each HTTPS address in `edge.provider_urls`, and compares the certificate that it gets with
the host. Requiring that host in the edge's own certificate would be wrong behind a cache that ends TLS.
The first version ignored an address that does not answer, and the script still failed: its host resolves to another
loopback address than the edge's. That is now reported too, so only the Rust test shows the comparison of names.

**Cost.** One HEAD request for each address, and up to 2 s if it does not answer. Like the other name mismatch, it does
not fail `--check`, on which rolling restarts wait. The dashboard does not show it.

**Test.** `status_reports_a_provider_url_whose_certificate_names_another_host`; `provider_url_outside_certificate_passes.py`.
