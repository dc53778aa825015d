# Simulating whole origins

## Problem

The seeded schedules ran the log alone. Copying, repair, the scrub and garbage collection had only scripted tests.

## Choice

Rewriting that code without I/O would have left the glue untested, and the faults were likely to be there. Instead
three real origins share one paused Tokio runtime. A trait replaces threads, connections and the random seed.
The test program defines `fsync` and `fdatasync` itself, so the store's files are real, and a power cut tears whatever no
fsync covered. A blocking job is atomic, so races inside one store are not explored.

Waiting for a second disk loss to hit a window of 200 ms would need far more seeds. So the check is an invariant:
each acknowledged part has two synced copies, or one while a disk is lost. It is tested at each acknowledgement and
whenever a refill ends.

A schedule has 80 faults, about 500 parts and 9 disk losses, and takes about 1 s of CPU time. The tests run 64.
Seeds 0 to 999 passed at 9cd05af.

## What it found

**An acknowledgement with one copy,** in 9 of the first 200 seeds. A peer confirms its copy, loses its disk, and
refills before the part commits, so it does not miss the part. Repair follows after the commit, but the loss of the other
disk until then loses the part.

| Option | Verdict |
|---|---|
| Report ready only when older proposals have expired | 20 s, against a target of 3 s |
| A log entry at each start that voids older proposals | Complete, but every restart would stop a 0.1.0 peer |
| The refill also copies the peers' uncommitted parts | Races with copies in transit |
| **Store again before the reply if a peer has restarted** | Chosen |

Recovery needs a report from both peers, so the uploading origin always learns of the restart in time. A part that has
committed but is not acknowledged yet can still have one copy briefly; the publisher's retry restores it.

The first run hung: a loop slept for zero remaining time, which only virtual time makes endless.

## Mutations

Of 14 rules removed (`bench/origin/mutate_parts.py`), 13 are detected: 12 by a random schedule below seed 100. Three escaped at first.

- No scan after a peer's snapshot passed 1,000 seeds. Cut requests always arrived in the end, and restarts hid the rest.
  Cuts now lose half of the requests, and quiet periods end with an audit.
- No pins passed 1,000 seeds and two versions of a scripted test. Retries, and then the cache in memory, supplied the bytes.
- Ignoring the pins of the previous process is still not detected, and is not in the list. It needs a restart and two
  collections between a copy and its commit, with no retry. The rule stays.

## I/O errors

The test program also defines `open`, `read`, `write`, `statx` and the other file functions. A call site is a call, the kind of its file and the call before it
in the same job. One workload reaches 93 sites, and is run again with a transient and with a lasting EIO at each. That takes about 20 s on two cores.
Another 16 random schedules add such errors to all other faults. Seeds 0 to 119 passed, and did not find the two bugs below.

| Workload | Result |
|---|---|
| Only the newest parts have a single copy | 3 of 7 mutations detected, and no bug. An error hits the first file of a scan, whose parts had other copies. |
| One origin never gets a part, and the error is armed again at the restart (chosen) | 9 of 9 detected, among them the reverts of S3, S4 and S13. It found [S30](bugs/s30-corrupt-copy-replaces-unreadable-one.md) and [S31](bugs/s31-own-unreadable-copy-counts-as-lost.md). |

`statvfs`, `fadvise` and `fallocate` bypass the C library, and are not failed. Neither are the writes of the stamp, the position and the exclusions, nor the path for a full disk.

## Found by reading and by other tests

- A read error dropped the copy from the index. The peer got one 500, then 404, and counted the part as lost, while
  collection deleted the file. An unreadable copy is now kept until it is replaced.
- Readiness was latched, so an origin that lacked an hour of parts was ready. Hidden corruption on a second origin and
  the loss of the third would then lose parts with all three ready.
- After a failed fsync and a restart, the scan could read bytes that were only in the page cache. It now evicts them first. No test covers this.
- The log stores commands, so a changed sequencer rule forks stored timelines silently. The fixtures of 0.1.0 contain
  rejected uploads into gaps for that reason, and the fix for trailing tracks is a new command.
