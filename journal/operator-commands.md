# Operator commands and local clusters

All figures are from a 32 vCPU AMD EPYC VM with a load average of 50 to 120 from other work, on ext4.
They show what is slow, and are not best cases.

## Which command is slowest

`bench/time-commands` on a release build, before any tuning. Ranges are over 5 runs, in ms.

| Command | 10 nodes | 132 nodes |
|---|---|---|
| `init` | 50 to 167 | 229, 281, 2707, 2806, 2465 |
| `up` (one run) | 768 | 3683 |
| `status` | 13 to 31 | 159 to 454 |
| `steer` | 87 to 920 | 100 to 626 |
| `drain` | 185 to 701 | 119 to 377 |
| Dashboard report | 26 to 93 | 42 to 131 |

`steer` and `drain` send the same request and do not grow with the cluster. Their spread is probably
the busy disk's fsync time; that was not traced. `up` starts 132 processes, once. The surprise was
`init`, which an operator repeats after every change: its third and later runs took ten times as
long as its first.

Key generation was not the cause: user time stayed below 0.33 s. `strace -c -w` put 90% of the time
in 891 `renameat` calls, at 3.2 ms each. `init` replaced every certificate and every copy on each
run. That was also poor behaviour, since adding one edge gave all 131 nodes new keys.

Now `init` keeps a certificate that is from the current authority, covers the node's hosts and has a
year left, and it does not rewrite an identical file. Alternating runs on 131 hosts, in seconds:

| Run | Replace everything | Keep what is valid |
|---|---|---|
| No change | 0.60, 0.60, 0.72 | 0.10, 0.10, 0.11 |
| One edge added | 0.57, 0.58, 0.80 | 0.20, 0.27, 0.23 |

The disk was quieter than in the first table. The same change added fsync to the files that cannot
be generated again: the authority, the tokens and the configuration.

## Threads

Tokio's default of one worker per core would give 132 nodes over 4,000 threads here. The runtime has
at most 4 workers on an origin or a shield, 2 on a gateway and 1 on an edge, and `up` divides the
cores among the edges' playback threads. With the demo stream, an edge averaged 4.5 threads and
19 MiB.

## No process left behind

A `Drop` handler does not run when a test is killed, so children get `PR_SET_PDEATHSIG`. Linux sends
that signal when the spawning *thread* ends, and a runtime's threads come and go, so one permanent
thread spawns them all. `up` also stops nodes that another program restarted from `cluster.json`, by
matching their exact command line. Asking each admin listener for its pid would miss a paused node.

## Ports for parallel tests

Binding port 0 and passing the number on leaves a window, which reopens whenever a test kills a node.
The allocator instead takes blocks from 20000 to 32767, and locks each by binding the UDP port at its
start: the kernel arbitrates, and no lock file can go stale. The assumption that this range lies
below the ephemeral ports was wrong on machines that use 16384 to 32767, where starts failed with
"Address already in use". The allocator now also keeps each TCP port bound, without listening.

## The demo needs history

The first run of `scripts/test-packages` failed: ffmpeg found no stream in a playlist that had parts
but no complete segment yet. `up` now publishes 8 s of history first, which takes 0.2 s. Doing so on
every start made the dates after a quick restart overlap those before it, so only a new demo stream
gets history.

## The dashboard's data

Sending each node's status through the tiers would work without a path from the origins to the
edges, but it would go blind exactly when a shield fails. So an origin polls the admin listeners,
only while a page is open, and all pages share one poll per second. The cost is that one silent node
stretches a refresh to the 2 s timeout.
