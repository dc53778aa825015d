# R46: an edge falls 4 parts behind after two leaders fail in turn (open)

**Found by:** a model that ran `experiments/dense-faults/random-dense.toml` at its full length, with seed 1.

**How it showed:** The leader is killed at 34.2 s and restarts at 36.8 s. Its successor is cut off at 37.6 s, while a distant
shield has no link to the origins. Parts are acknowledged again from 37.7 s, but an edge beside the origins named none of them
for 1.1 s, which breaks P3b. Three of three runs showed it between 38.7 and 39.4 s. Only one of them was not void. A single
run of an earlier build had passed.

**Cause:** Not diagnosed. It was found too late for a fix.

**Test:** `tests/cases/run R46`, an expected failure.
