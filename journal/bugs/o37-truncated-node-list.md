# O37: a truncated node list disconnected the edges

**Found by** a model tester of the operator's tools. While a copy stalled between two nodes, a shield applied it, and
treated the missing edges as revoked.

**Cause.** The required nodes came first, so a prefix without the optional ones was valid.

**Fix.** Commands write the origins last. All three are required, so a valid prefix lacks at most the last one's `http`. Parsing
moves them to the front again, so that tables and `cluster.json` keep their order. An end marker would have refused
files that operators edit.

**Cost.** A file of 0.1.0 is protected only after the next `init`, which the upgrade runs.

**Test.** `each_prefix_of_the_configuration_is_invalid_or_has_all_nodes`; `truncated_node_list_stops_delivery.py`.
