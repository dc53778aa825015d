# The edge's path outside the scheduler, on a Zen 5

Times are CPU µs for each viewer and part interval. The machine was a shared 32-vCPU AMD EPYC VM (Zen 5, Linux 7.3, no cycle counters), whose other
cores were compiling. The edge had one core, with 2,200 viewers of `match` without its faults, or 1,200 of `internet`.

## Method

One build took 96 to 118 µs in different runs, so totals hide every effect below 10%. Each run therefore has a profile of 8 s (`perf record -e cpu-clock -F 2500 -g -C`),
attributed by stack. A change in user space is measured as the *ratio* of its samples to those of the kernel's socket work in the same run. Controls repeat within 8%.

Two other methods failed. Sampling at 10 kHz saturated the core by its own interrupts. Three builds as three edges on one core, at the same time, got unequal audiences
and twice the usual time in user space.

## Where the time goes

At a5366546, in the quietest run of each workload:

| Item | `match` | `internet` | Can the edge avoid it? |
|---|---|---|---|
| Interrupts, timers, and the interrupts that it sends to the clients' cores | 4.5 | 100.5 | Only with fewer packets |
| Waking the client's thread | 12.3 | 2.5 | No. A wake-up of an idle vCPU takes 13 µs. |
| TCP: transmit, receive path, the rest of `send` | 23.7 | 33.6 | Only with fewer packets |
| Socket pages: allocating, zeroing, filling, freeing | 13.1 | 10.7 | [Not safely](socket-pages.md) |
| Reads, polls, other system calls | 3.4 | 3.5 | No |
| AES-GCM of the bodies | 13.8 | 13.6 | No. See below. |
| **Sum of those** | **70.8** | **164.4** | |
| HTTP, TLS records, routing, allocation | 17.7 | 14.7 | In part |
| The scheduler, and its probes of sockets | 5.0 | 7.0 | In part |
| The relay and other threads | 6.6 | 8.0 | It is 3 to 4.5% of one core for any audience. |
| **Total** | **100.1** | **194.1** | |

So 20% less on `match` would leave 9 µs for the last three rows, which take 29.

| For each viewer and interval, from tracepoints | `match` | `internet` | Least possible |
|---|---|---|---|
| Writes | 1.43 | 1.14 | 1, and 1 more for a player without hints |
| Reads | 1.01 | 1.02 | 1 |
| Polls | 0.08 | 0.09 | |
| `getsockopt`; `ioctl` | 0.51; 0.51 | 1.72; 1.28 | |
| Packets with data; without | 3.2; 0.39 | 2.9; 1.59 | 2.5 of 64 KiB; 1 |
| Wake-ups of the client | 0.93 | 0.03 | |

## What gained

**Delayed acknowledgements.** On `internet` a player's four requests arrive in 1.53 packets, and the kernel acknowledged each, mostly at once: after 300 ms without
input, it leaves its interactive mode. The edge now clears TCP_QUICKACK before a large HTTP/2 write, except on loopback. That leaves 1.07 acknowledgements.
A trial through `LD_PRELOAD`, in turn with its control, took 196, 173 and 213 µs against 204, 197 and 252. In the profile of the first pair, sending
interrupts fell from 44 to 34 µs and the receive path from 26 to 22, and the call costs 1.3. A machine with cheaper interrupts gains less.

The finished code gained less than that trial, and the totals are too noisy to say how much:

| In turn | With the change | Without |
|---|---|---|
| 459eae2d with thin LTO, against a5366546 | 205, 193, 174 | 216, 189, 194 |
| Of those, sending interrupts | 39, 35, 33 | 45, 38, 48 |
| The same build, whose call a preloaded library ignores, for 8 s | 188, 264, 182, 185, 244, 241 | 197, 275, 200, 173, 263, 206 |

So it won 9 of 12 pairs, by 4% in the mean. Some runs of both variants refused viewers during the ramp, which saturates the core, and the median join was
45 ms longer with the change in the last row. With 240 viewers joins were equal: 95 to 99 ms against 92 to 100, and 573 to 582 ms against 590 to 664 at p99.

**Prefetching.** The profile's hottest instructions were first accesses to a connection's state. The existing prefetches missed in five ways:

| Miss | Change |
|---|---|
| `Slab::get` waits for the entry's tag, so the prefetch of the next slot was a blocking load. | The address is computed. |
| Half of the reads are made between rounds, where nothing predicted the next connection. | They are predicted too. |
| Streams and HPACK entries were prefetched just before their use. | That happens at the end of the previous turn, and HPACK's values follow before the read. |
| AWS-LC keeps each key in a block of 600 bytes that its Rust interface does not expose. | Each word of the handle is prefetched as an address. |
| A large write evicts the Huffman table of 16 kB. | It is prefetched before the read, and its entries begin with the length for the next shift. |

The same build gave the lists of held requests a margin, without which each round searched them for cancelled ones, and the table of viewers a faster hash.
The ratio for user space fell from 0.430 and 0.467 to 0.370 and 0.406, which is 2.7 µs, and the scheduler's time by 1.0 µs. By function, TLS gained 1.0 µs and Huffman decoding 0.4.
The prefetch instructions themselves now take about 1 µs, probably for page walks.

## What did not

| Guess | Result |
|---|---|
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | Ratios of 0.458 and 0.475, against 0.448 and 0.451 |
| Thin LTO | Ratios of 0.393, 0.378 and 0.408, against 0.370 and 0.406 in earlier runs without it. The relay did not gain either, and linking takes 16 minutes of CPU time. |
| Prefetching the first line of each page of the next record (`experiments/aes-gcm/prefetch-pages.patch`) | A loop gained 11%. In the edge, AES-GCM's ratio was 0.399, 0.420 and 0.352, against 0.363, 0.332 and 0.390. |
| Prefetching the whole next record | In one run AES-GCM gained 0.3 µs, and the prefetches took 1.9. |
| AES-GCM loses time to misaligned output, or to the last blocks of a record | 9.5 µs as the edge calls it, 9.5 aligned, and 9.2 without the second slice (`experiments/aes-gcm/sources.c`) |
| Media in huge pages | 10.9 against 11.4 µs from the L3 cache, and 15.4 against 16.3 from memory. The rounds alone take 5.3, and the slowest tenth of the samples take 60% more, probably beside a busy hyperthread. |
| Writing the playlists of players without hints in a batch would save wake-ups | The ninth small write in a row still woke a client 0.45 times, against 0.62 after a large write. |
| The relay wastes time on probes | No function has over 0.1 µs. It writes 160 small packets a second without any join, mostly the [padding](packet-loss.md) that protects it from loss. |

Sends without a copy were not run again. They could save at most the 13 µs of the socket pages, and [the proof that a page is free](socket-pages.md) is still missing.

## The cost of the fixes since c4b66b60

In turn, c4b66b60 took 102, 106, 106 and 110 µs, a5366546 took 106, 110, 114 and 111, and e4783e0 took 107, 106, 101 and 97. In the last profiles the ratio for HTTP and the
edge was the same in all three: 0.45, 0.45 and 0.46. The fixes added about 1 µs to the scheduler, and 0.4 µs for probes, of which there are 0.56 instead of 0.40 for each viewer and interval.

## Result

Without the profiler, 459eae2d with thin LTO took 94, 110 and 95 µs on `match`, in turn with 104, 102 and 98 for c4b66b60, and 91, 86 and 87 for e4783e0.
The profiles' gain of 3.7 µs is within that noise. **Both targets were missed**: 20% less than c4b66b60, and no more than e4783e0. The profiles attribute
about 7 µs of the distance to e4783e0: 4 in the scheduler, 1.4 for probes of sockets and 1.5 in the relay. The newer builds also woke the client
0.91 to 1.05 times instead of 0.76, which is 2 to 4 µs, with the same number of writes. The cause of that was not found.
