# O54: an unreported snapshot made a playlist list its numbers again

Found by a model reviewer, and shown on real processes by a model tester. All nodes stopped, the origins' volumes were
restored without the file `restored`, and the same playlist URL then listed segments 2 and 3 with other bytes.

## Cause

The disks look the same after a power cut, and the default was to keep the epochs. [The earlier
proof](../unproven-tail.md#o54) that no design helps assumed that a power cut must keep its URLs even if all caches have lost
their memory.

## Fix

The default is inverted. An incarnation is unconfirmed in the replicated state until a cache that has had a successful probe,
in a cluster of this history, states a prefix without lost records. The origins refuse all other probes meanwhile, so no
restarted cache serves a live playlist. After 5 s of such refusals they renew the epochs. A shield that has had no successful
probe states its edges' longest prefix in place of its own.

## Other attempts

None of these was built.

| Option | Why not |
|---|---|
| Renew 2 s after the recovery, as the review proposed | Shields that share the origins' power can boot later than that, and the viewers of all running edges would get 404. Uploads would also have to wait. |
| Accept any cache with a timeline | A restarted shield loads one from an origin that still waits for its peers, and would confirm the restored state with itself. |
| Shields store their cursors | It would keep the URLs after a power cut of all tiers, but their disks can be restored too, and the stored cursor lags. |

## Cost

After a reboot of two origins and a restart of every shield and edge, live streams get new epochs although nothing may be
lost, and live playlists return 5 s later. A cache that was cut off since before the snapshot still confirms wrongly, if it
is the only one that runs.

## Test

`simulation/restores/confirmations.rs` of the origin,
`restarted_shield_states_the_prefix_of_a_running_edge_until_it_is_confirmed` and
`restore_that_nothing_shows_changes_the_playlist_urls`.

## A cache that was cut off

A model fixer showed that remainder on real processes (`kind=cut_off`). Such a cache lacks records that the restored disks have, whereas one that has run
through a power cut lacks only those that were in transit. So a cache now confirms only if it lacks at most as many records as 3 s of the live
streams have parts. The test is `cache_that_was_cut_off_before_the_last_parts_confirms_nothing`.

If every running cache was cut off for longer before a real power cut, the streams now get new epochs too. Their viewers have stalled by then.

No fix is left for a cache that was cut off within those 3 s before the snapshot. If the cut and the snapshot coincide, every disk and every running process has the
same state as after a power cut at that instant, which must keep the URLs.

## A new owner or mode

A model fixer read that `chown` or `chmod` on a stopped origin made its directory look like a copy, so that two such origins began new epochs at their next
reboot. `power_cut_beside_running_edge.py --chmod` shows it. The stamp stored its change time, because a restore that overwrites the file keeps its creation time.

Each stamp is now a new file, so an earlier content never has the creation time of the present file, and the change time is not needed. Storing the owner and
the mode instead would have missed a `chown` to the same owner, a hard link and a new security label. The test is
`new_mode_is_no_copy_but_an_earlier_stamp_that_overwrites_the_file_is`.

It costs the creation of a file each second. A backup of an origin's last second that overwrites its files is no longer recognized, and nor is every such
restore on a file system without creation times. Those now need a cache's confirmation, as a snapshot does.
