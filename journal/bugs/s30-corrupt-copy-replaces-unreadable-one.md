# S30: a read error at a start let a corrupt copy replace the good one

**Found by** the [simulation of I/O errors](../origin-simulation.md#io-errors). It was not reproduced on real processes.

**How it showed.** A repaired part had a good and a corrupt copy on one disk. After one EIO during the start, the origin
forgot the good one, and with a peer's disk lost too, the part counted as lost.

**Cause.** The fix of [S4](s4-restart-revives-corrupt-copy.md) let the second copy win unless the first verified. A copy that
could not be read did not verify.

**Fix.** An unreadable copy is replaced only by one that verifies. If neither can be read, the file is loaded again later.

**Not covered, by reading.** A file that stays unreadable is deleted once every live part is indexed elsewhere. That other copy may
be corrupt and not scrubbed yet. It matters only if both peers lack the part too.

**Cost.** One more read in that case.

**Tests.** `corrupt_copy_does_not_replace_an_unreadable_one_when_reopening`, `error_at_each_call_site_loses_no_part`.
