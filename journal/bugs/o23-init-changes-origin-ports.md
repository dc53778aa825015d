# O23: `init` accepted other ports for the origins

**Found by:** A model tester of the operator's tools.

**How it showed:** A shield that reconnected after the change reached no origin.

**Cause:** Only the host was compared with the existing configuration.

**Fix:** `init` also compares the `internal` and `replication` ports, and names `replace-origin`. `up`, which restarts
every node, may still change them.

**Cost:** None found.

**Test:** `init_refuses_other_ports_for_an_origin`; `init_changes_origin_ports.py`.
