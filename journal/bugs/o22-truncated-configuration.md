# O22: a truncated configuration unprotected a stream

**Found by:** A model tester of the operator's tools.

**How it showed:** While a copy stalled before `[edge]`, a protected stream was served without a token.

**Cause:** Optional tables came after the nodes, so a prefix without them was valid.

**Fix:** Every command that writes the configuration puts `[[nodes]]` last. A prefix that lacks a setting then lacks all
nodes, and is refused. A table that the operator appends is moved by the next `init`, which distribution always runs.

**Failed or rejected:** A checksum or an end marker would break files that operators write or extend themselves.

**Cost:** None found.

**Test:** `no_prefix_of_the_configuration_unprotects_a_stream` parses every prefix;
`truncated_configuration_unprotects_stream.py`.
