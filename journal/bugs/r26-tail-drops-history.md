# R26: a warm node dropped its history at a tail

**Found by:** A model tester of the core.

**How it showed:** After both shields restarted, an edge refused segments that it had cached for 2.1 to 2.5 s.

**Cause:** A restarted shield sends a tail, which replaced the whole timeline.

**Fix:** Within a cluster, the closed segments that adjoin the tail are copied into it before it becomes visible. After
an outage longer than the tail, the history is still loaded again.

**Cost:** The history is copied once, in the relay's task.

**Test:** `tail_of_the_same_cluster_keeps_the_loaded_history`; `shield_restart_drops_edge_history.py`.
