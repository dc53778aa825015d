# O6: the first gradual steering update was immediate

**Found by** a model tester of the operator's tools. On a new cluster, `steer --weights b=100 --duration 300` moved
everyone at once.

**Cause.** The initial shares were divided only between the providers that the update named.

**Fix.** The origin adds the configuration's providers to the command, and the shares start equal between all of them.
There is no cost.

**Test.** `gradual_steering_moves_shares_linearly`.
