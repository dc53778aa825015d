# O41: the upgrade steps lost the spool of redundant gateways

**Found by** a model tester of the operator's tools. In 2 of 10 streams, 24 s that both gateways had confirmed were
never published.

**Cause.** The steps restarted the gateways last. So gateways of 0.1.0 met the end of the origins' outage, with
[their own fault](g3-standby-discards-spool.md).

**Fix.** The gateways restart while the origins are stopped, as the tester proposed. Each then meets only origins of its
own release.

**Cost.** Until the origins run, a restarted gateway answers 503 `unknown_definition`, although it spools the media.

**Test.** `upgrade_with_standby_discards_spool.py`, which needs a binary of 0.1.0. `--gateways-last` has the old order.

It failed once after the fix, with four clusters on two cores: one of 10 streams lacked 10 s that both gateways had confirmed, and
the writer had changed twice. That run was not diagnosed. It resembles the open takeover losses of G3.
