# O19: two or three old disks went unnoticed

The design in this entry has since been replaced by [incarnations and branches](../incarnations-and-branches.md).

**Found by** a model tester of the operator's tools. `status --check` passed while edges served the lost timeline or
404, and URIs were reused.

**Cause.** Nothing outside the disks knew their age, and a cache took a lower sequence for a confirmation.

**Fix.** There are two witnesses. The [position in tmpfs](c8-restart-beside-a-lost-origin.md) shows an old disk, and is
kept until the origin has caught up. Two origins that are empty or lack entries that no log has wait for `recover`, as
an empty directory may be a missing mount. Three old ones have nothing to wait for, and force the recovery themselves.
After a reboot, the caches are left: each probe carries its sender's sequence and the checksum of its newest part, a
shield passes on that of an edge, and an origin that lacks either [renews the epochs](o20-recover-reuses-uris.md). The
first version sent only the sequence, and a model tester got wrong bytes by uploading more than was lost before the
shields reconnected.

**Cost.** A rebooted origin takes no upload for 2 s, so that caches can reconnect first. A restore with a reboot and
without any reachable cache cannot be told from a power cut. Renewing the epochs after every power cut would cover it,
but would give all viewers 404 in a fault that loses nothing.

**Tests.** `two_old_disks_beside_an_empty_one_wait_for_the_operator`, `restore_of_all_disks_is_detected`, the three
`restore_that_only_*_can_detect_reuses_no_uri`, and `caches_get_time_to_report_a_restore_only_after_a_reboot`.

## A restore with a reboot and without a cache

A model tester uploaded before the shields reconnected, and 12 of 18 parts got the URIs of lost ones.

| Option | Verdict |
|---|---|
| Wait for every shield | A dead shield stops ingest, and a restarted one knows nothing |
| New epochs after every reboot of two origins | Complete, but every viewer gets 404 after a short power cut |
| Store a file's inode number or birth time | Misses a restore that overwrites the files in place |
| Store a file's change time in that file (chosen) | No program can set it, so every copy of the files shows |
| Distrust a disk that has been unused for 5 minutes (chosen too) | Covers snapshots of volumes, which keep change times |

**Fix.** An origin without a position reports such a disk to its peers. If two disks may be old, the recovery begins a
generation, which renews the epochs before any upload. The stamp is rewritten only once the origin has caught up, so a
restart in between hides nothing.

**A regression, found by a model reviewer.** At first a long downtime counted like a copy, so the ordinary outage of two
machines gave viewers 404. It now counts only if the third disk is in doubt too
(`long_downtime_begins_a_generation_only_without_a_current_replica`). That gives up two snapshots beside a third origin that
was cut off, which looks like the outage of those two.

**A regression of that change, found by another model reviewer.** A third origin with a position counted as current, although
its process had been stopped for 5 minutes. One snapshot and one empty disk beside it reused 12 URIs. A position shows
only that a disk has lost nothing, so such an origin now reports that it may lag
(`position_of_a_stopped_replica_does_not_show_that_its_peers_are_current`, `snapshot_beside_lagging_origin_reuses_uris.py`).

**Cost.** One more fsync a second, and one more field between origins. Players must load the stream again when all
machines were down for 5 minutes, or two rebooted with copied directories, although nothing was lost.

**What no fix can reach.** A snapshot of the volumes that boots within 5 minutes of being taken. A power cut at the instant
of that snapshot leaves the same disks, clock and peers, and there the promises require the same URIs to continue. So one
of the two cases must fail, and the limit only selects which. `restore_after_reboot_reuses_uris.py --snapshot` is an
expected failure. Backups of 0.1.0 have no stamp.

The two cases differ only outside the restored volumes, so a fix needs a witness there, or URIs that are safe in both:

| Option, judged but not built | Why it does not close the case |
|---|---|
| A position on another volume, or a counter in hardware | A snapshot of the whole machine restores the former, and a restore to a new machine lacks both |
| Positions stored by shields or gateways | The origins would have to wait for each of them, or one that is cut off is no witness |
| A random value in the media URIs after each reboot | The bytes under a URI would be right. But the playlist keeps its URI, and would give other parts the sequence numbers that a player has seen. |
| Skip the numbers that the downtime could have used | Clients choose the numbers, and upload faster than real time, so no bound exists |
| New epochs after every reboot of all origins | It closes this case, and turns every power cut into [O45](o45-long-power-cut-renews-epochs.md) |

**Tests.** `restore_that_only_the_stamps_can_detect_reuses_no_uri`, `two_possible_backups_begin_a_generation_and_one_does_not`
and the unit tests of `log/stamp.rs`. `reboot_of_all_origins_keeps_the_epoch` guards the other side.
