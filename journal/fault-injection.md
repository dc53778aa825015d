# Injecting faults from outside

**Problem.** Link and disk faults have to work without root, netem or containers, and without hooks in
the product, which would make the tested binary differ from the shipped one. The fetch counts have to
come from the wire, but the links are HTTP/2 over mutual TLS.

Figures are from otherwise idle 8-vCPU VMs with the nodes' data in memory, unless stated.

## Links: a proxy on each directed link

Every node gets its own configuration, in which each peer's advertised address is a proxy for that one
pair. Network namespaces were not built: they need privileges that a user may lack, and without netem
they give no delay. The price is that nothing models packet loss or slow start.

A tap could count encrypted bytes, but that cannot show which part was fetched twice, or time a 503.
The harness holds the keys, so it terminates TLS and decodes the frames passively. A full HTTP/2 proxy
would answer PINGs and grant flow-control credit itself, and the shields' admission measures both.

What the tap costs: 20 viewers at full bitrate, `proxied_edges` at 0 and at 2, alternately (64207e7).

| Edges' links | Lag p50, ms | Lag p99, ms | Harness CPU, cores |
|---|---|---|---|
| Direct | 17.2, 14.1, 12.9 | 53.8, 23.6, 24.1 | 0.22, 0.19, 0.16 |
| Tapped | 24.3, 16.0, 15.5 | 45.1, 30.0, 30.5 | 0.29, 0.22, 0.21 |

A few milliseconds are acceptable between tiers. Players connect directly unless a fault names them.

## Disks: a preloaded library

FUSE and device-mapper need privileges. A seccomp supervisor would put a context switch on every
`write`, also with no fault. Neither was built. The library reads a mapped control file, so it costs one
load while idle. The loader only warns when it cannot preload, which would make a scenario pass for no
reason, so the harness checks `/proc/PID/maps`. It cannot see raw system calls or io_uring.

## What went wrong

- **The harness caused the failure that it reported.** With 131 nodes and all links proxied, ingest
  stopped for 32 s after an eviction wave. My first guess was the descriptor limit, which the harness did
  reach (19,976), but only 20 s later. The 8 cores were full, and Raft heartbeats queued in the harness
  behind 960 edge links. The origins' links now have their own runtime: in the same overload the slowest
  acknowledgement in the plotted period was 259 ms. A probe through an idle proxy now voids such a run;
  it measured 9.7 s at p99.
- **Ports.** On machines whose ephemeral range covers the nodes' ports, most runs failed with "address in
  use". The allocator now keeps each port bound, without listening.
- **History** went in one commit per part: 13.6 s for one minute of it on a busy disk. With batched
  uploads, two hours take 24 s in memory.
- **`shield-overload`** first measured 61 of 80 Mbit/s. The scanners began 2.5 s after the declared
  overload, so the mean included an idle link. With both aligned it is 71 Mbit/s in three runs.

## The miss storm on one machine

The gate is a rise in lag p99 of under 50 ms. Every valid run had one origin fetch per part and shield.

| Edges (tapped) | Event | Rise, ms | Commit |
|---|---|---|---|
| 120 (120) | Evictions and a restart of 60 | Void twice: the machine collapsed | 4c9f233, fae483c |
| 40 (40) | Evictions and a restart of 20 | 385 | fae483c |
| 120 (12) | Evictions and a restart of 60 | 180, void | fae483c |
| 40 (40) | Start of 20 only | 279, 254, 262 | fae483c |
| 120 (12) | Evictions only | 33; 98 and 213, void | fae483c |
| 120 (12) | Evictions only | 66, 147; 229, void | 64207e7 |
| 120 (12) | Evictions only; edges refetch just the newest parts (54c8576) | 0, 0, 8 | 9515118 |
| 40 (40) | The same | 0, 0, 0 | 9515118 |

An edge with four viewers costs 0.025 cores here, so 120 of them and the other nodes fill about 6 of 8
cores before anything happens. Each starting process takes 0.1 s of CPU from the same cores. So the
starts moved to `cold-start-storm`, which has no gate on lag and says why. `miss-storm` kept its gate,
and passed once an eviction stopped refetching every track's join tail. The per-second histograms resolve
12.5%, about 13 ms here. 511 nodes were provisioned and started on these 8 cores, but were not all ready
after two minutes.
