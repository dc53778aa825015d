# S5: one command padded millions of gaps

**Found by** a model tester of the origins. 24 hours of history on one of 64 tracks, followed by a discontinuity,
stopped every origin for 4 to 7 s. With 1 GiB each, they aborted, and again at each restart.

**Cause.** One track's lead over the others had no limit, and padding runs in the consensus task.

**Fix.** Each stream has a budget of 65,536 gaps, which refills at the rate that the shortest segments need in real
time. A segment that would put the other tracks further behind than the budget is refused with 400. A tick also pads
only a limited number of gaps. A plain limit on the lead was rejected, because alternating batches and discontinuities
would fill the memory just the same.

Initialization sections had the same fault: their total could exceed the 1 GiB of a message to a cold node. It is now
limited to 128 MiB, and each stream can always have 128 KiB, so that one publisher cannot lock the others out.

**Failed attempt.** With a flat budget, the script passed once, and then measured 1.56 s against its limit of 1.5 s on two
shared cores, because each gap looked at all 64 tracks. Padding now selects its reference tracks once, and beyond 16 tracks
the budget shrinks, to 16,384 at 64. That still allows one full batch for each track in turn.

**Cost.** History beyond the budget must be written to all tracks together. Entries of [format
version 1](../format-versions.md) still replay without the limit.

**Tests.** `crates/storage/sequencer/tests/commands/limits.rs`.
