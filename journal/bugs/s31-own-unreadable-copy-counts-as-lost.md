# S31: an origin counted its own unreadable copy as lost

**Found by** the [simulation of I/O errors](../origin-simulation.md#io-errors), in 19 of 186 runs. It was not reproduced on real processes.

**How it showed.** The origin with the last copy had a read error. It reported "no copy on any origin", which invites the
operator to replace the very disk that has the copy.

**Cause.** Repair took a 404 from both peers for a loss. The peers had been taught that an error is no answer, but the origin's own store was not asked.

**Fix.** A part is not lost while the local store has an unreadable copy of it, or a file that it could not load.

**Cost.** That origin is unready meanwhile, as its peers already were.

**Test.** `error_at_each_call_site_loses_no_part`.
