# S8: a snapshot used up the log's reserve

**Found by** a model tester of the origins. All three disks reached 0 bytes, and playlists and DELETE got 503.

**Cause.** The reserve had a fixed size, a snapshot is written beside the previous one, and a failed attempt kept its
temporary file.

**Fix.** Parts also leave room for a second snapshot. The log is compacted at a quarter of the fixed reserve, which
therefore covers its growth and what that adds to the snapshot. A snapshot that cannot fit is not attempted, and
temporary files are deleted. The log keeps 128 to 256 KiB allocated beyond its end, for a disk that another program
fills.

**Cost.** Parts get less space, by the size of one snapshot.

**Test.** `parts_leave_room_for_a_second_snapshot`, `failed_replacement_leaves_no_temporary_file` and
`log_has_blocks_for_further_entries`.
