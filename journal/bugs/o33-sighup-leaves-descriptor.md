# O33: SIGHUP to `up` left `cluster.json`

**Found by** a model tester of the operator's tools. The file still listed the process identifiers of dead nodes.

**Cause.** The signal's default action ended the process before its clean-up.

**Fix.** `up` treats SIGHUP like SIGTERM. A handler would override `nohup`, so it installs none if the signal is ignored.

**Cost.** None found.

**Test.** `sighup_stops_the_cluster_unless_the_parent_ignores_it`; `up_leaves_descriptor_after_sighup.py`.
