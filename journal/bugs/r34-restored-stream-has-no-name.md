# R34: an edge denies a stream after a second restore

**Found by:** A model tester of restores.

**How it showed:** After a restore with the stream live, and another with it ended, its documents got 404 at a running edge.

**Cause:** A worker mapped a name to an epoch only when it created the epoch's view. The first restore superseded the
epoch, and the second returned the name to it.

**Fix:** Every update of an epoch that is not superseded sets the name.

**Cost:** One hash table write for each publication.

**Test:** `superseded_stream_regains_its_name_after_a_restore` and `second_restore_hides_ended_stream.py`.
