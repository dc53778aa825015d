# Incarnations and branches

## The problem

The origins inferred two facts that nothing carried.

| Question | Inference | Result |
|---|---|---|
| Was this disk restored? | File times, and a downtime of over 5 minutes | A recent snapshot of the volumes reused URIs ([O19](bugs/o19-restore-from-backups.md)), as did a rollback to copies from before an upgrade ([O38](bugs/o38-rollback-reuses-uris.md)). A long power cut and every `recover` gave all viewers 404, although nothing was lost ([O45](bugs/o45-long-power-cut-renews-epochs.md)). |
| Which recovery is later? | The Unix time in the high half of a term | After one wrong clock, an abandoned log replaced 24 of 24 later parts ([O50](bugs/o50-abandoned-log-with-higher-generation.md)) |

The O19 entry proves that a snapshot and a power cut leave the same disks. So the first question has no answer, and the design makes it
unnecessary for media. The second gets its answer from the log. The 5-minute rule and the ordering by clock are deleted.

## Branches

A recovery begins a generation of terms if it is forced, or if fewer than two replicas can prove their disks. The first leader of that
generation puts a random identifier and the fork in its first entry. Each message carries the last identifier, and the whole list while
the recipient's differs.

| Question | Options | Choice |
|---|---|---|
| Who draws the identifier? | Each recovering replica; a hash of their process identifiers; the first leader | The leader. Three replicas recover at once after a power cut, and would diverge from each other at once. A restart in between breaks the hash. |
| When does a branch count? | Once stored; once committed | Once committed. A leader that dies after appending its branch is ordinary Raft, and must not need an operator. No payload follows a branch before its commit, so every disk with an acknowledged payload shows that commit after any crash. |
| How does the leader learn whether the recovery was forced, whom it left out, and whether a loss is evident? | A message; a file; bits of the generation | The bits. The leader may be a survivor that never recovered, and a crash must not separate the facts from the term. |
| Does a fork need a hash of the log? | Yes; no | No. Every restore of a quorum begins a branch, so the earlier identifiers, a term and an index name one prefix. The simulation checks exactly that. |
| When does a prefix yield to a branch that did not leave it out? | If it has no entry beyond the fork; if it has no *committed* one | The latter. A leader whose peers reboot goes on appending after its report, so the strict rule makes a power cut end in `diverged`. That replica's log was reported to the recovery, so anything else beyond the fork is from a later restore of that one disk. The price is the 500 ms by which a backup's commit file can lag. |
| Do two rebooted origins that agree continue beside a diverged third? | Yes; only after `recover --keep` | They wait, as they do beside a lost third. They may be two old backups beside the only current disk. |

These options were judged by reading, and not built.

### What the simulation found

The new schedules restore one to three disks from any earlier instant, force recoveries, interrupt them, and give each start a random clock.
A schedule has about 5 branches, and `--keep` discards 13 histories in 100 schedules.

| Find | Seeds until it showed | Fix |
|---|---|---|
| A backup holds an uncommitted entry that the lost history replaced, and the new branch commits it | 14 | [The unproven tail](unproven-tail.md) |
| I counted a replica as proven once its term was in a new generation, to avoid a second incarnation. A backup of an abandoned *later* branch that arrived in the next milliseconds then continued that branch. | 2 in 7,643 | A disk is proven only once a branch of its generation is committed. A second incarnation is harmless. |
| A position that was written in that interval proved such a backup | The same seeds | The same rule for positions |
| A read had been answered with an index of the lost history, and blocked all later reads until the new log reached it. The old fencing had this fault too. | 1 in 2,471 | A new generation discards the answers |
| A replica with an old disk was catching up when its only source lost its disk too. It lowered its target, and the cluster continued without a branch. The old code did the same. | 1 in 1,707 | It waits for `recover` again |
| After a second restore of all disks, the new generation had the number of the one that the positions named. If one replica ended its recovery before the other two had heard of each other, they took their loss for unaccepted, and waited for the operator (O55). | 4 of 36 runs of real processes. 16 schedules of whole origins missed it, because their links open at once. | A generation follows those of the lost entries too |
| One old disk counted as evidence of a loss, by a comparison with outdated reports | 1,099 of the old schedules | The comparison uses the peers' latest messages |

## Incarnations

Each branch is an incarnation. It prefixes the names of the later parts and of the open segment, in the streams that are live at the fork.

- **Streams that are created later have no prefix,** because their epochs are random. So a cluster that never loses power has the names that it had before.
- **Initialization sections have none,** because they are named by their content.
- **An incarnation also names the files before its start.** One DASH template then covers a whole period. A new period was the alternative, but the tracks' open segments
  can differ, so it would have moved a published segment to another period.
- **The cluster identifier changes too.** A cache with lost records then cannot append new ones, and its probe shows exactly whether it is beyond the fork. The price is that
  memory caches are emptied. A record in the feed would keep them, but the feed would need a second kind of cursor.
- **The key of a part between tiers is no longer unique.** A prefetch has no checksum to verify, so a diverged origin could have supplied its bytes. Fetches without a checksum, and
  requests for history, now name their cluster. I found this by reading.
- The fleet found that an edge answered 404 for the first hint of an incarnation while it refilled its live tail (9 violations in one run). It had taken the incarnations from a listing that was still empty.

### The name of an uncommitted record

An origin's uncommitted record could get the name of the part that two lost disks had committed in its place. I took that for unavoidable.
[The unproven tail](unproven-tail.md) shows that it is so only beside an unreported snapshot of a volume.

### Players

I first assumed that every player reloads its playlist after a 503. Chromium, all three origins restarted without positions, one run each on a loaded machine:

| Player | Result in the 15 s after the restart |
|---|---|
| hls.js | Requests no hints. It stalled for 0.7 s, and for 1.7 s with our loader. |
| Shaka, HLS | One error event, a stall of 1.5 s, no skip |
| dash.js | Two error events, a stall of 1.4 s, no skip. It takes the new template from the next manifest. |
| Shaka with our configuration, HLS and DASH | **Still stalled:** it made its 10 attempts for the old name, with growing delays |
| The same, once `handleCancelledHints` ends those retries | Stalls of 0.4 s and 0 s |

A redirect to the new name would spare the error events. But after an undetected restore, a client that follows it gets a second body for the old URL.

## An unproven origin

A rebooted origin served its timeline after 500 ms without a leader, so an old disk could revive a deleted stream in cold caches. It now waits until a peer has answered
that has committed nothing more. It also takes over that peer's commit index, which recovers the 500 ms that its commit file can lose.

## Tests

`crates/storage/consensus/tests/simulation/{branches,restores}.rs`, `crates/roles/origin/src/simulation/restores.rs`, the `incarnations` tests of the edge and the relay,
`web/tests/power-cut.measure.ts`, `scenarios/origin-power-cut.toml`, and `bench/origin/mutate_{consensus,incarnations}.py`.

After the last fix, 9,000 schedules with restores passed, with 44,915 branches and 1,199 discarded histories, as did 6,000 of the older schedules.
Three mutations of the log's rules went undetected at first, and got scripted tests. One mutation, which needs a restore of two disks beside a
running origin that lags, is detected only by the log's simulation. My scripted attempt in the origins' simulation passed with and without it, so I dropped that test.
