# OT2: origins with unreadable snapshots formed an empty cluster

Found by a model tester of the operator's tools. Two origins were lost, and the survivor had one flipped bit in a page file.
All three were ready within a second, with no stream, and garbage collection then deleted every part file.

## Cause

A lost snapshot gave a replica the state of a new disk, and three such replicas form a new cluster.

## Fix

A replica whose log is empty although its disk has a snapshot, a compacted log or part files reports that to its peers. If no
origin has an entry, all three stay in `majority_lost`, also after `recover`. That replica writes no log meanwhile, so the
operator can still repair its directory.

## Other attempts

Letting `recover --accept-data-loss` begin an empty cluster was rejected, because the documented procedure ends with that
command. Keeping the streams whose pages are intact was not built.

## Cost

To begin anew, the operator must empty the whole `data_dir`, and not only `log/`.

## Test

`origin_without_a_readable_log_forms_no_new_cluster_and_keeps_its_files`.

## One bad sector

That left the survivor's streams lost for one bad bit. Each file of a snapshot now ends in a parity frame, from which a start
restores any one range of 4 KiB, or of a 32nd of a larger file. The scrub then writes the file again.

Salvaging the intact streams would still lose the stream with the bad page, and would not help against a bad `snapshot.v3`. A second copy of
each file would double the writes that [many channels](../many-channels.md) had to reduce. The parity costs a sixteenth, and at least 8 KiB a file.

The tests are `snapshot_with_a_bad_sector_in_each_file_is_read_and_then_written_again` and `any_range_of_one_sector_is_restored`.
