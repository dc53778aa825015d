# OP4: the upgrade gave an active and a standby encoder one source

Found by a model tester of the operator's tools. One of the two encoders got 409 for good, and once their tracks were mixed.

**Cause.** The names `upgraded.period-N` and `upgraded.next` were the same on every gateway.

**Fix.** Each name has a hash of the gateway's name. The origins recognize one encoder behind two gateways by its samples, as they
do for any encoder without a run name.

**Cost.** Such an encoder is recorded twice.

**Test.** `two_gateways_give_their_encoders_different_sources`, and `upgrade_merges_independent_encoders.py`.
