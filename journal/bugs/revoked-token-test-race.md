# The test of a revoked token could fail by chance

**Found by** CI: `revoked_token_ends_an_open_request` timed out while it waited for `video.mp4` in the stream's `last_error`.

**Cause.** The test revoked every ingest token, including the one that the gateway sends to the origins. The log shows
that the gateway's own requests then got 401 once a second. Each overwrites `last_error`, so the encoder's error can be
gone before the test polls the status.

**Fix.** The open request has a token of its own, and only that is revoked. The assertions are unchanged.
