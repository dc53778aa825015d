# C6: rewinds in flight got 404 after `recover`

**Found by** a model in an earlier audit. The parts were intact.

**Cause.** A new cluster identifier ended all fills as if their streams had been deleted.

**Fix.** They end with a retryable error. Intact parts [keep their URIs](o20-recover-reuses-uris.md), and a process
restart needs no recovery.

**Cost.** None.

**Test.** `fill_in_progress_is_not_reported_gone_when_the_cluster_changes`.
