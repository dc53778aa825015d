# O43: `status` reported different tokens during an upgrade

**Found by** a model tester of the operator's tools. With equal files, `status --check` failed until the last node had
been upgraded.

**Cause.** Nodes of 0.1.0 report no checksum of their tokens, and the empty default counted as another value.

**Fix.** Only reported checksums are compared.

**Cost.** Outdated tokens on a node of 0.1.0 go unnoticed, as they did under that release.

**Test.** `node_without_a_checksum_does_not_have_other_tokens`.
