# O32: `replace-origin` accepted another node's ports

**Found by:** A model tester of the operator's tools.

**How it showed:** Two origins were configured on the same listeners.

**Cause:** Only the host list was checked for conflicts.

**Fix:** The command compares the new listeners with those of every other node.

**Cost:** None found.

**Test:** `replace_origin_refuses_the_ports_of_another_node`; `replace_origin_accepts_used_ports.py`.
