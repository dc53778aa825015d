# O20: after `recover`, immutable URIs returned other bytes

The design in this entry has since been replaced by [incarnations and branches](../incarnations-and-branches.md).

**Found by** a model tester of the operator's tools. New parts took the indices of lost ones, and edges listed the lost
parts once more.

**Cause.** Epochs and indices continued from the surviving log, and the cluster identifier changed only after the first
reads.

**Fix.** At the first entry of a recovery's generation, every live stream is copied to a new epoch, and the cluster
identifier changes. The old epoch stays for one window, so its intact parts keep their URIs. Its playlists get 404, and
so does its open segment, which caches may hold in a longer form.

| Option, on paper | Verdict |
|---|---|
| Pad the lost numbers with gaps | A batch can publish any number of segments, so no count is enough |
| Skip part indices | Segment URIs have the media sequence number, which must be contiguous |
| A generation in file names | One playlist would step back and change its numbers' durations |
| Rename the epoch | Intact parts would lose their URIs |
| Copy the epoch (chosen) | Caches, repair and garbage collection see an ordinary ended stream |

**A failed attempt.** The first version kept the epochs if one origin had not rebooted and the other's log ended at the
same entry, to spare the viewers after a reboot beside a lost origin. A model tester broke it by seeding the second
origin with a copy of a lagging survivor. A backup from the moment of the survivor's partition looks the same, so no
test of the logs is safe.

**Cost.** Players must load the stream again after every recovery, even one that lost nothing. The records take twice
the memory for one window.

**Test.** `forced_recovery_reuses_no_uri`, `forced_recovery_of_an_old_disk_and_a_lagging_one_reports_a_loss` and
`forced_recovery_with_a_copy_of_the_survivor_reports_a_loss`.
