# O12: one origin's 401 stopped ingest and steering

**Found by** a model tester of the operator's tools. An origin that was down during a token rotation came back, and its
401 stopped the gateway and `steer`.

**Cause.** Both clients took any 4xx as final.

**Fix.** They try the other origins, and a 401 is final only when a majority has given it.

**Cost.** A wrong token takes two requests to fail.

**Test.** `token_is_refused_by_all_origins_but_not_by_one`. Its first version expected `steer` to fail when two origins
refuse the token, but the third may answer first.
