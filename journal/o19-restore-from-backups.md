# O19: two or three old disks went unnoticed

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

**Test.** `two_old_disks_beside_an_empty_one_wait_for_the_operator`, `restore_of_all_disks_is_detected`, the three
`restore_that_only_*_can_detect_reuses_no_uri`, and `caches_get_time_to_report_a_restore_only_after_a_reboot`.
