# O10: `up` left a restarted node running

**Found by:** A model tester of the operator's tools.

**How it showed:** A node that was restarted by hand outlived `up`, and blocked the next one.

**Cause:** Processes were matched by their exact command line.

**Fix:** They are matched by the canonical path of their `--config`.

**Cost:** None found.

**Test:** `stop_includes_a_node_that_was_restarted_with_a_relative_path`; `up_leaves_restarted_node.py`.

**Found in the first fix, by a model tester:** `node` was matched anywhere in the arguments, so `up` ended a tmux server
that had started a node. It must be the first argument (`program_that_only_started_a_node_is_not_a_node`).
