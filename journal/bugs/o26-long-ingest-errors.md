# O26: long ingest errors made an origin unreachable

**Found by** a model tester of the operator's tools. 20 rejected definitions with 60,000-character field names pushed
the status reply over its 1 MiB limit.

**Cause.** The status kept each whole message.

**Fix.** It keeps the first 256 bytes, without control characters. The reply to the encoder is unchanged.

**Test.** `status_reports_only_refused_writes_and_shortens_their_errors`.
