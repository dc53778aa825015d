# C8: with one origin down, a restart of another stopped everything

**Found by** a model in an earlier audit. Ingest and playlists stopped. With both restarted, no stored part was
fetchable.

**Cause.** Every start counted as a lost disk and waited for both peers, because [no rule on the disks alone is
safe](../consensus.md). A waiting origin served nothing.

**Fix.** The durable term and last entry are written to a file in tmpfs before any message that depends on them. A disk
that reaches that position needs one peer. A position can be outdated too, if the origin has run on another machine
since. So each full recovery begins a numbered lineage, which both peers store, and a position counts only when a peer
confirms its lineage. After a reboot the origin still waits, but serves what it has committed; `commit.v2` tells it
which entries those are. At first a disk behind its position did so too, and a model tester got a deleted stream from
it. The design comes from an earlier tree that never landed.

| Option | Verdict |
|---|---|
| A marker of clean shutdown, an inode number or a birth time | A backup restores them with the disk, and a crash leaves no marker |
| A second copy elsewhere on disk | A snapshot of the machine restores both |
| A file in tmpfs, named after the certificate authority (the earlier tree) | A rotation of the authority makes the next restart count as a reboot |
| A file in tmpfs, named after `data_dir` (chosen) | Moving the directory away and back is safe because of the lineages |

**Cost.** One `pwrite` to tmpfs after each fsync, and one more fsync every 500 ms. A snapshot of a machine's memory
restores the position with the disk, and defeats the proof.

**Test.** Every schedule of both simulations now ends with one origin down and restarts of the other two, and half of
the disk losses keep the position. Also `old_or_empty_disk_does_not_vote_after_a_process_restart` and
`rebooted_origins_serve_their_parts_while_they_wait`.
