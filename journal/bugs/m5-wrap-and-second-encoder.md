# M5: a wrapped decode time or a second encoder turned a track into gaps

Found by a model auditor of real encoders.

**Symptom.** The video became gaps, without an error.

**Cause.** Both looked like a track that restarts alone. The shifted time did not fit a 32-bit `tfdt`, and the two
encoders' fragments kept replacing each other.

**Fix.** A wrapped time is extended and its box widened. A new run replaces the current one only when that is silent,
and gets 409 otherwise.

**Cost.** A restart waits until the previous run's next upload is 300 ms overdue.

**Tests.** `breaks::wrapped_32_bit_decode_time_continues_the_period`,
`requests::second_encoder_is_refused_until_the_first_stops`.
