# O20: after `recover`, immutable URIs returned other bytes

**Found by** a model tester of the operator's tools. New parts took the indices of lost ones, and edges listed the lost
parts once more.

**Cause.** Epochs and indices continued from the surviving log, and the cluster identifier changed only after the first
reads.

**Fix.** A recovery that may have lost entries takes an odd generation. At its first entry, every live stream is copied
to a new epoch, and the cluster identifier changes. The old epoch stays for one window, so its intact parts keep their
URIs. Its playlists get 404, and so does its open segment, which caches may hold in a longer form.

| Option, on paper | Verdict |
|---|---|
| Pad the lost numbers with gaps | A batch can publish any number of segments, so no count is enough |
| Skip part indices | Segment URIs have the media sequence number, which must be contiguous |
| A generation in file names | One playlist would step back and change its numbers' durations |
| Rename the epoch | Intact parts would lose their URIs |
| Copy the epoch (chosen) | Caches, repair and garbage collection see an ordinary ended stream |

**Cost.** Players must load the stream again after such a recovery, and the records take twice the memory for one
window. One case keeps its epochs: one origin has not rebooted, and the other's log ends between that one's last applied
and last stored entry. A reboot beside a lost origin leaves that state, and should not drop the audience (C6). A loss
can look the same only if the rebooted origin was restored from a backup taken within one tick of the moment at which
the survivor was cut off. Then only [the caches](o19-restore-from-backups.md) can show it.

**Test.** `forced_recovery_reuses_no_uri`, `forced_recovery_of_an_old_disk_and_a_lagging_one_reports_a_loss` and
`forced_recovery_after_a_mere_reboot_reports_no_loss`.
