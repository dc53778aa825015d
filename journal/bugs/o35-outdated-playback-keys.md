# O35: an edge with outdated playback keys passed `status --check`

**Found by** a model tester of the operator's tools. An edge that had missed a rotation accepted retired tokens.

**Cause.** The access checksum covers only the configuration, and only edges have the key file.

**Fix.** Each edge reports a checksum of its loaded keys, and `status` compares those. It is a truncated HMAC of a
constant. A plain SHA-256 would be the effective HMAC key of a secret over 64 bytes.

**Cost.** `status --check` fails while a rotation is being distributed.

**Test.** `edge_with_other_playback_keys_fails_the_check`.
