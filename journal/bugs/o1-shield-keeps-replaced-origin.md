# O1: a shield kept its connections to a replaced origin

**Found by:** A model tester of the operator's tools, by reading.

**How it showed:** It was not run. An origin's peers [had the same fault](o24-peer-keeps-replaced-origin.md).

**Cause:** An upstream was identified by its name, and its address was read only for a new connection.

**Fix:** The address is part of the upstream's identity, so a reload that changes it closes the connections and dials again.

**Cost:** None.

**Test:** `changed_address_replaces_only_that_upstream`.
