# S24: a paused body got 400

**Found by** a model tester of the origins. A body that paused for 15 s got 400, which tells a client not to repeat it.

**Cause.** Every error of the body, including the server's idle timeout, counted as invalid input.

**Fix.** That timeout gets 408. There is no cost.

**Test.** `paused_body_gets_a_timeout_status`.
