# O28: a failed read raised the encoder alert

**Found by** a model tester of the operator's tools. One GET without a token raised `LivetierEncoderRejected` until the
next part.

**Cause.** Every error about a stream counted as a rejection of its encoder.

**Fix.** Only PUT and POST count, and a refusal as a possibly delayed copy does not. There is no cost.

**Test.** `status_reports_only_refused_writes_and_shortens_their_errors`.
