# S25: one origin's hung disk reads stopped rewinds

**Found by** a model tester of the origins. 44 to 46 of 200 segments were refused for over 3 s.

**Cause.** An origin asked its peers only after its own read had returned.

**Fix.** After 500 ms it asks them too. The transfer of a snapshot got a timeout as well, of 30 s without progress.

**Cost.** A read that is merely slow also costs a transfer between origins.

**Test.** `hung_local_read_is_answered_by_a_peer`.
