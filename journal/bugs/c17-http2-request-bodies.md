# C17: four h2spec cases failed

**Found by:** A model auditor, with h2spec.

**How it showed:** DATA on a closed stream, and a body that differs from its `content-length`, were accepted.

**Cause:** Request bodies were discarded without accounting.

**Fix:** The session counts declared bodies and resets a mismatch, and knows which streams the client has ended.

**Cost:** None found.

**Test:** The tests in `http2/tests/request_bodies.rs`. h2spec itself was not run again.
