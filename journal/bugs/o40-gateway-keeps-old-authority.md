# O40: a gateway kept the old authority after a rotation

**Found by** a model tester of the operator's tools. After the documented rotation, `status --check` passed, and every
stream of a gateway stopped at the next restart of the origins.

**Cause.** The gateway rebuilds its client when the configuration changes, and a rotation changes only `ca.pem`.

**Fix.** A reload also notifies the configuration's watchers when the trusted authorities differ.

**Cost.** The gateway opens new connections at each step of a rotation.

**Test.** `running_gateway_reconnects_to_origins_under_a_new_authority`; `gateway_after_authority_rotation.py`.
