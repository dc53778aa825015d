# O11: a delayed steering update reverted a later one

**Found by** a model tester of the operator's tools. `steer` timed out at one origin and succeeded at another. The first
copy arrived after a second `steer`, and undid it.

**Cause.** Updates had no version. The command only checked that the origin had just answered a read.

**Fix.** The update states the revision of that read, and the origins refuse it if the policy was written since: see
[C1](c1-delayed-requests.md).

**Cost.** One of two concurrent commands repeats its request.

**Test.** `delayed_copy_undoes_no_later_request` covers the origins. Only the script `delayed_steering_update.py` covers
the command.
