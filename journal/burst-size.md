# Burst sizes on Internet paths

Loopback hides the cost of pacing. On a distant path the kernel sends each part in about 32 bursts of 1 ms, and each has a timer, a pass
through the stack and an acknowledgement. The workload `internet` reproduces that over veth. µs are for one viewer and part interval.

## Where the time goes

These are `perf` samples of the edge's core, interrupts included, on a shared 32 vCPU Xeon VM (2.1 GHz, Linux 7.3). Time with interrupts
disabled appears where they are enabled again, so part of the interrupts is in the second row.

| Item, µs | e4783e0, 600 viewers | 6 ms bursts, 1,500 viewers | As shipped, 1,500 viewers | 64 KiB for all, 1,500 viewers | `steady` on loopback |
|---|---|---|---|---|---|
| User space, with AES-GCM | 56 | 45 | 48 | 48 | 40 |
| Socket pages, and interrupts during their zeroing | 67 | 39 | 33 | 35 | 21 |
| Acknowledgements and requests | 72 | 19 | 14 | 15 | 9 |
| Timers and interrupts | 46 | 20 | 12 | 12 | 0 |
| TCP transmit | 53 | 12 | 7 | 8 | 4 |
| Other kernel time | 11 | 13 | 10 | 10 | 9 |
| Total | 306 | 148 | 124 | 127 | 82 |
| Mean packet on the veth, with acknowledgements, kB | 5 | 22 | 32 | 35 | |

The limit is the roofline loop on the same path, which takes 82 to 87 µs. [docs/internet-paths.md](../docs/internet-paths.md) has the capacities.

## No uniform size is safe

`short-queue-25` and `short-queue-10` put each viewer behind its own link of 25 or 10 Mbit/s, with a drop-tail queue of 20 ms and a real
round trip of 40 ms. `tcp_tso_rtt_log` enlarges the bursts of all connections alike. Single runs of 20 viewers, at c4b66b60:

| `tcp_tso_rtt_log`, and the burst at 40 ms | 25 Mbit/s: retransmitted %, stall-free % | 10 Mbit/s |
|---|---|---|
| 9, the default: 1 ms | 0.94, 100 | 1.17, 85 |
| 14: 16 KiB more | 1.04, 100 | 4.75, 15 |
| 15: 32 KiB more | 2.23, 100 | 19.08, 0 |

Linux has no socket option for the burst size, but it never merges data across MSG_EOR. So the sysctl allows 64 KiB, and the edge divides each
write into messages of the connection's own size, in whole segments and in one `sendmmsg`. That needs no privilege.

## The policy

Three rounds of 60 viewers for 40 s on a 32 vCPU AMD EPYC VM, eight variants at a time, at 88a48f1d, whose parameters come from the
environment. Cells are retransmitted % and stall-free % of each round.

| Variant | 25 Mbit/s | 10 Mbit/s |
|---|---|---|
| e4783e0 as it ships | 0.65, 0.54, 0.49; 85†, 100, 100 | 1.12, 0.86, 0.68; 85, 85, 95 |
| e4783e0 with 64 KiB | 10.7, 10.2, 10.2; 70†, 97, 95 | 26.1, 25.5, 25.3; 58, 60, 57 |
| Always 10 ms | 3.26, 1.18, 0.95; 7†, 55, 77 | 3.08, 2.69, 2.29; 35, 43, 82 |
| Always 6 ms | 1.61, 0.54, 0.50; 8†, 100, 100 | 2.12, 1.67, 1.41; 83, 85, 85 |
| Adaptive from 6 ms, at least 4 | 1.23, 0.59, 0.57; 15†, 100, 100 | 1.55, 1.13, 0.91; 83, 85, 87 |
| Adaptive from 6 ms, at least 2 | 0.78, 0.59, 0.56; 0†, 100, 100 | 1.14, 1.07, 0.84; 85, 85, 88 |
| Adaptive from 4 ms, at least 1 | 0.78, 0.59, 0.57; 32†, 98, 100 | 1.16, 0.99, 0.83; 78, 85, 88 |
| The control: at least 2, without the sysctl | 0.52, 0.44, 0.45; 12†, 100, 100 | 1.14, 0.96, 0.71; 83, 85, 88 |

† The host withheld 30% of the CPU time in this round, which delayed the emulated acknowledgements.

The 15% who stall behind 10 Mbit/s are the viewers of 8 Mbit/s, whose key frames need most of a second.

- **A fixed duration is not enough.** 6 ms is the longest that passes, and it costs 148 µs against 124. Most access links have deeper queues.
- **So the duration adapts.** It starts at 6 ms, grows 1.3 times at each update without loss, and halves at a loss of over 1%. A short queue
  usually shows itself at once, because BBR's start overflows it. Behind 25 Mbit/s and a queue of 100 ms at a real 40 ms, the mean packet
  grew from 3.7 to 20.4 kB, with 0.01% retransmitted and no stall.
- **The least duration is the kernel's 1 ms.** Behind a queue of 5 ms, to which nothing had been tuned, and with a configured link rate,
  2 ms retransmitted 3.36% and 1 ms 3.01%, against 2.97% at c4b66b60.
- **The rate is the lower of BBR's estimate and the pacing rate.** BBR paces at 2.9 times its estimate until it has filled the path.
- **The sysctl is not in the package's default file.** It was at first. But a gateway on a venue's uplink, or a proxy in front of an edge,
  would then send as "e4783e0 with 64 KiB" does.

## The wrong suspect for the stalls

The new edge had a higher median lag than e4783e0, and sometimes more stalls, and bursts were the suspect. But the control has both, and
configuring the link's rate removes them. The cause is the detection of a full link, which is newer than e4783e0. It takes losses in most
writes for the overflow of a shared queue, and here every viewer has them. Single runs on the Xeon; cells are stall-free % and median lag in ms.

| Path | e4783e0 | c4b66b60 | The same with a configured rate | Adaptive, at least 2 ms | The same with a configured rate |
|---|---|---|---|---|---|
| 25 Mbit/s, 20 ms | 100, 31 | 97.5, 54 | | 100, 65 | 97.5, 44 |
| 10 Mbit/s, 20 ms | 100, 91 | 95, 117 | | 92.5, 128 | 95, 85 |
| 25 Mbit/s, 5 ms | 100, 35 | 90, 117 | 100, 40 | **5**, 147 | 100, 51 |

With 5 ms, a variant that began at 2 ms and fell to 1 kept 55%. So larger bursts make the false finding more likely. It is open as E19. The estimate's
floor is 0.7 times the mean write rate; a floor from the highest rate that clients have recently acknowledged is untried.

b6b5fa2a kept 40, 20 and 25% stall-free there, against 100, 60 and 50 for c4b66b60 beside it. 22bfd896 keeps the estimate above 1.2 times the mean rate
while only the largest rounds lose packets, and kept 100, 90 and 85%.

## What stands in the way of 2.4 times

The edge takes 2.6 times less CPU time than e4783e0, but holds only 2.1 times the viewers, because e4783e0 runs at 85% of its cores and the edge at 70 to 80%.
At 2,450 viewers and 78% nobody stalled, but the p99 of joins was 3.8 s. At 2,333, while the machine was slower and the cores 88% busy, 16% stalled.
e4783e0 with the sysctl alone held 2,315, and 2,814 for 10 s, with 8% less CPU time per viewer. So the distance is in the newer edge's admission and cost,
and not in the burst size: the mean packet is 34 kB against 35. The socket statistics that the bursts need take about 1 µs of that 8%; the rest was not attributed.

## What `internet` still hides

- Its connections never lose a packet, so all reach 64 KiB. It stands for viewers with deep queues. Those behind 20 ms sent mean packets of
  7 to 12 kB at 25 and 50 Mbit/s, and of 3 kB at 10.
- Its clients acknowledge whole bursts. Behind a slow link they acknowledge every second packet, whatever the burst. `internet-packets` does that.
- It has no network card. RPS sends an interrupt between processors for each burst and acknowledgement, which is dear in a VM.

## Not built

- **Pacing in user space**, to save the two timers of a mean part. Each would become a further turn and write, which costs about as much.
- **A larger TCP_NOTSENT_LOWAT.** On `internet`, 8% of the writes are short, and 3.8% of the bytes are encrypted twice: an estimated 2.5 µs.
- **The `fq` qdisc**, which has one timer for all connections, and **bursts beyond 64 KiB**. This kernel lacks the first, and the second needs a network card.
- **Sends without a copy:** see [socket-pages.md](socket-pages.md).
