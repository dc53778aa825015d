# The unproven tail, and snapshots of volumes

## The problems

[Incarnations](incarnations-and-branches.md) left two wrong answers.

| | What happened |
|---|---|
| O53 | B holds an uncommitted record of part 24. A and C commit other bytes as part 24, and then both lose their disks. The recovery commits B's record under the name `p24.m4s`, which so gets a second body. |
| O54 | After a restore of volume snapshots that no cache witnesses, a playlist keeps its URL and lists the lost numbers again. |

Call the entries that no origin of a recovery knows to be committed its *tail*.

## O53

The earlier proof compared two histories that leave the same disks: B has the record, C lags, and A is empty.

1. A and B committed the record, and A lost its disk. That is one loss, so the name must keep working.
2. A and C committed other bytes, A lost its disk, and C was restored. The name must not be served.

**What the proof missed.** It needs C's restore to be invisible, and exactly one other loss to be visible. It was used to excuse every case.
Of the 24 ordered pairs of losses that the simulation can inject (empty, left out, copied, behind its position, volume snapshot), it covers 8.

| Visibly lost disks | Why the tail can be renamed, or need not be |
|---|---|
| Two or three | Promise 4 no longer requires the names. |
| None | An acknowledged entry is on two disks. So no client has seen an entry that only one has, and a new name costs nothing. |
| One | If the other two are really intact, any rival is on one of them, and wins the election. |

| Option | Verdict |
|---|---|
| Always rename the tail | No second body at all. But with one disk lost, an acknowledged `Location` gets 503, and a segment changes its URI in a playlist. As a mutation it loses an acknowledged path in the simulation. |
| Decide by the number of visibly lost disks (the first design, at commit 660879bb) | Nothing changes with at most one disk lost. It leaves the 8 pairs with one unreported snapshot. |
| Something random of the leader's term in the name | The name of part 24 is published as a hint before the election, and both rivals must answer that hint. So each election would have to cancel all hints. The players' stalls for a cancelled hint were 0.7 to 1.5 s, against none for an election now. Not built. |
| Publish only once two disks show the commit | This closes the 8 pairs too, since any two disks then prove every published entry. It adds a round trip and an fsync to each acknowledgement unless the third origin has answered, which doubles it between sites. The second design, below, avoids that round trip. |
| Drop the tail | With two disks lost it discards acknowledged parts that have survived. Not built. |

**How the first design worked.** The recovery puts the count of lost disks in its generation. The first leader states in its branch how many entries
before the fork are unproven, and how many of those no client can have seen. The origins keep a checkpoint of each track for each entry since the
last tick that is known to be committed, and move the incarnation's start back to the checkpoint before those entries. If a cache or the
operator shows a loss later, the start moves back over all unproven entries, in the superseded epoch.

- I first planned to rename while applying the tail, by looking ahead to the branch. An origin that was left out has applied the tail long before, so
  its state would have differed. The checkpoints make the result a function of the log.
- A follower must not apply the tail before it has the branch, nor release the state's lock between them, or a shield could read the old names.
- A cache's probe across a fork compared only sequences, so it missed a rival of the same length. It now compares the newest part too. I found this by reading.
- My first test with a survivor that kept running proved nothing: the simulated network delivered the dead peers' messages after the cut, so the survivor learned the rival.

**What remained,** all only with a snapshot that nobody reports: the 8 pairs above; one snapshot beside a reboot, which counts as no loss and can so rename an acknowledged part;
and an entry that two disks have although it was overwritten, as in figure 8 of the Raft paper. For the second I chose 503 over a second body, since it cannot be told from two snapshots.

### The second design: a quorum index on two disks

The estimate of a further round trip was wrong. A follower knows that an entry has a quorum as soon as the leader has announced its own fsync,
and that announcement travels right behind the entry. So each log stores a *quorum index*, and the leader commits up to the index that its own
disk and one follower's have stored. After the loss of any one disk, the other proves the entry. Every entry that no disk proves can be renamed, without a count of lost disks.
That count, the second length in each branch, and the late cancellation of names are deleted.

| Option | Cost | Hole |
|---|---|---|
| Only the leader commits (chosen later: see below) | One fsync. Across sites the receiving origin is a follower, so an upload takes two round trips, 160 ms instead of 80 (calculated). | None |
| A distant follower commits on its own stored index, as it did before (chosen first) | One fsync | If that follower loses its disk before either peer has stored its index, and a survivor reboots before the next commit, the part gets a new name. No byte is lost or wrong, but it breaks P4a, which the first design kept. This was O57. |
| Store the index, but do not wait for it | None | That renaming in one site too, after a power cut with one dead disk, which is a likely pair of faults. Not built. |
| Skip the second fsync if all three have the entry | Usually none in one site | "On two disks" must then count as a proof, which is false for an entry of an earlier term, as in figure 8. Not built. |

One round trip, an unchanged name and no second body cannot all hold across sites: after one round trip, the leader's disk is the same whether or not the follower has received the entry.
The first choice gave up the name, in the rarest case.

### O57: the early commit is removed

The simulation reproduces it: with round trips of 80 and 160 ms, a follower acknowledges a part, all origins lose power at that instant, and the follower's
disk is lost. The path was lost for all 5 kinds of disk fault, and in none of the other 19 combinations of receiver and fault. So it was no race, but
a window of half a round trip after every acknowledgement.

| Way to keep one round trip, none of them built | Why not |
|---|---|
| Keep the tail's names across sites if at most one disk is visibly lost | It brings back the first design's second body, after an unreported snapshot. |
| A new incarnation at each election without the old leader, so that no rival has the name | Each loss of a leader would cancel the hints and empty the edges' caches. |
| Acknowledge early, and publish the name after the second round trip | `Location` states the name, and viewers would gain nothing. |
| The receiving origin leads, and proposes before the second copy exists | It is safe for names, since its announcement travels with the entry. But a later leader must decide or cancel each entry whose bytes it lacks, as in [three sites](three-sites.md). This is the design to build if the round trip is needed. |

Now only the leader commits. That also deleted the reads' wait for entries that a follower may have committed first. The target of a median
acknowledgement within one round trip plus 50 ms is **missed**: [three sites](three-sites.md#without-the-early-commit) has the figures.
`experiments/early-commit.patch` has the removed code.

## O54

**No design meets both requirements.** Take a snapshot S of all disks, in which playlist U ends at number n. In history 1 the power fails at that instant. In history 2 the
cluster runs on and lists n + 1, and S is then restored. Let the origins start at the same time of day in both, with empty caches and a new encoder. They get the same inputs, so they give the same answers.
In history 1, U must keep its URL and its window, and its entries are contiguous, so it lists n + 1 with media that arrives after the start, or as a gap. In history 2 that is a second meaning of n + 1.

| Option, judged but not built | Why it fails, and its cost in a power cut |
|---|---|
| Skip the numbers that the lost history can have reached, as declared gaps | A gap is a second meaning too. No bound exists either: the age of a snapshot is unknown under a wrong clock, and encoders can write faster than real time. An outage of 10 minutes would add 300 gaps that each viewer must cross. |
| Raise the media sequence number by 2^32 | A playlist cannot have a hole, so the window must leave it or be renumbered. Every viewer of a power cut gets a gap or a repeat, and rewinders lose their position. |
| New epochs at every start without positions | Always right, but every viewer gets 404 after a power cut. That was [O45](bugs/o45-long-power-cut-renews-epochs.md). |
| Shields store their cursors | It helps unless the shields' disks are lost or restored too, or they start late, which is the usual disaster. |
| Take a `Livetier-Revision` from the future as evidence | One faulty client could give all viewers of all streams 404. |

Only the operator knows the difference, so the operator says it: the file `restored` in a `data_dir` makes it a copy. A file, unlike a command, takes effect before the origin's first answer. It also
works later, for a machine that has started its origin by itself. The default stays that of a power cut, which loses nothing and needs no operator.

## Tests

`crates/roles/origin/src/simulation/restores/tails.rs` runs all 24 pairs with and without a reboot of the survivor, and each single loss just after an acknowledgement.
The seeded schedules have both as events. `bench/origin/mutate_incarnations.py` has the mutations, and `crates/cli/tests/origin/restarts.rs` the marker on real processes.

All 14 mutations of the present rules are detected.

With the first design, all 16 mutations of the paths' rules were detected, through an environment switch in one build, and so were the two new ones of the log.
In 200 further schedules no path got a second body. Four of them did not finish, because the test's operator kept an old disk that fitted both of two diverged histories.
