# H9: errors without a cause or a counter

**Found by:** A model tester of the HTTP protocols.

**How it showed:** 416, 431 and the parser's 400 had an empty body, and `livetier_edge_refusals_total` did not change.

**Cause:** They bypassed the edge's table of refusals. So did the 503 for an interrupted HTTP/1.0 response.

**Fix:** The server's own errors are a `Rejection` with a message and a counter, and 416 is a refusal.

**Cost:** Four more values of the label `reason`.

**Test:** `parser_errors_have_a_cause_and_a_counter`, `unsatisfiable_range_has_a_cause_and_a_counter` and
`errors_without_cause_or_counter.py`.
