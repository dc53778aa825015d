# H1: a playback token reached the access log

**Found by:** A model tester of the HTTP server.

**How it showed:** After a change of pathway, Shaka's CMCD key `nor` is an absolute URL with the token.

**Cause:** Only the path was stripped of its token.

**Fix:** Whatever has the form of a token's signature is removed from each logged field, whichever key or encoding
carries it.

**Cost:** None found.

**Test:** `signature_is_removed_from_every_form_of_url`; `playback_token_in_access_log.py`.
