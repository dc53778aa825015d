# O5 at the origin: an upload outlived its token

**Found by** a model tester of the operator's tools. It read that an origin checks a token only once, so a body that
took up to 60 s was committed after the revocation.

**Fix.** The token is checked again when the body has arrived. Nothing takes effect before that.

**Cost.** One more token check for each upload.

**Test.** `upload_is_refused_if_its_token_is_revoked_before_its_body_ends`.
