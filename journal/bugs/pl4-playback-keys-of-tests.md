# PL4: the browser tests ran out of playback keys

**Found by** a model tester of players, in 3 of 3 runs with 3 workers. Six tests each added a key to their worker's cluster, which allows four.

**Fix.** The fixture adds one key, and the tests none. The product was right. The suite with one worker shows it.
