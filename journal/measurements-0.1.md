# Measurements of release 0.1.0

The manual carried these figures until 0.3.0. They were measured before commit a62ee36 and not repeated, although the code
has changed. A commit has since gained one fsync, for example. The commands still exist.

## Origins

Except for the power cuts, all three origins ran on one AMD EPYC VM. The client neither retried nor hedged,
and the reference stream was published beside it.

`cargo bench --bench origin -- gaps`, on 8 idle vCPUs. Without a fault an acknowledgement takes 5.5 ms
at p50 and 8.6 ms at p99. The slowest acknowledgement after a fault, as the median and the maximum of
10 trials:

| Fault | Of the leader | Of a follower |
|---|---|---|
| SIGKILL | 105, 111 ms | 7, 13 ms |
| SIGSTOP | 106, 111 ms | 8, 12 ms |
| Cut in both directions | 104, 114 ms | 11, 21 ms |
| Outgoing bytes cut | 102, 108 ms | 21, 32 ms |
| Incoming bytes cut | 101, **1,268** ms | 17, 23 ms |
| fsync fails | 8, 13 ms | 12, 18 ms |
| SIGTERM | 7, 9 ms | 9, 13 ms |

The cause of the one slow trial is unknown. In 150 further trials of each of the leader's faults, on 4 vCPUs, the maximum was 140 ms.

`TMPDIR=/dev/shm cargo bench --bench origin -- window --seconds 7200 --first-disk /tmp`, on 8 vCPUs: a full
window of 18 GB, with one origin on disk and two in tmpfs. The page cache was emptied before each restart.
The refill and the deletion ran once, and the rest twice.

| | |
|---|---|
| Restart until ready: the origin on disk; all three | 0.57 to 0.71 s; 0.47 to 0.53 s |
| Refill of the origin on disk | 254 MB/s, about `origin.repair_bytes_per_s` |
| Peak memory | 160 MiB |
| Acknowledgement p99: undisturbed; during the refill; while the whole window is deleted | 6 to 10; 14; 8 ms |

`cargo bench --bench origin -- rewind`: 64 connections rewind without pause, and the origins share 3 vCPUs.
Times are p99 in ms, without and with the rewinds.

| Three runs with `TMPDIR=/dev/shm` | Acknowledgement | Rewind fetch | Rewinds, MB/s |
|---|---|---|---|
| No other load | 8, 16, 12; 22, 18, 17 | 44 to 50 | 483 to 551 |
| `--busy-processes 12` | 46, 51, 46; 66, 63, 70 | 171 to 235 | 110 to 129 |

`cargo bench --bench origin -- flood`: with 2,000 connections that each upload 16 MiB, an origin peaked at 321 MiB.

**Power cuts.** Three 2-vCPU VMs took 210 parts a second. In 31 cuts that dropped unsynced writes, 18 of them
of all three machines, none of 40,320 acknowledged parts was lost. With the fsync of part files disabled, one cut lost over 2,000.

## Browser players

These ran without the two recovery modules.

`cargo build --release && npm --prefix web run measure`, in headless Chromium over loopback, on a 32 vCPU
AMD EPYC VM.

60 s of ffmpeg's six renditions and audio, on 10 reserved cores. Latency is from the gateway to the screen,
and excludes encoding.

| Player | Stalls | Median latency | Maximum |
|---|---|---|---|
| hls.js | 0 | 1.70 s | 1.70 s |
| hls.js with the loader | 0 | 1.91 s | 1.92 s |
| Shaka | 0 | 1.20 s | 1.20 s |
| dash.js | 0 | 1.54 s | 1.70 s |

Runs out of 20 with a stall or a skip in the 12 s after the provider in use fails, and the longest stall.
These ran on shared cores, at a load average of 75 to 190.

| Player | Steered away | Killed | Refusing (no path, 503) | Silent (paused) |
|---|---|---|---|---|
| hls.js with the loader | 0 | 0 | 0 | 0 |
| Shaka with the configuration | 1, 1.7 s | 0 | 1, 0.4 s | 0 |
| The same, at a load average of about 35 | 0 | 0 | 0 | 0 |
| hls.js | 9, 4.3 s | 7, 4.5 s | 4, 4.2 s | 14, 8.8 s |
| Shaka | 0 | 0 | 14, 0.9 s | 20, 9.7 s |
| dash.js | 0 | 20, 2.1 s | 20, 3.9 s | 20, over 10 s |

## Commands

The median of 5 runs, and the single run of `up` and its stop, from `bench/time-commands 2 4` and
`bench/time-commands 8 120` on a 32 vCPU AMD EPYC VM whose cores and disk were busy with other work.
`steer` and `drain` wait for an fsync on the origins.

| Command | 10 nodes | 132 nodes |
|---|---|---|
| `up`, until the demo plays | 0.9 s | 3.4 s |
| Stopping `up` | 1.2 s | 1.2 s |
| `init` | 14 ms | 92 ms |
| `status` | 29 ms | 57 ms |
| `steer` | 77 ms | 99 ms |
| `drain` | 332 ms | 492 ms |
| `token create` | 32 ms | 45 ms |
| One dashboard refresh | 60 ms | 114 ms |

## A rolling restart

`livetier scenario scenarios/rolling-restart.toml` restarts 3 origins, 2 shields and 4 edges in turn
under 400 steered viewers. On three seeds (8 vCPU VM, data in memory), no viewer stalled, every part
arrived within 1 s, and the slowest acknowledgement took 24 to 45 ms.

## Scenarios with encoders

One run of each with `--light`. The promises P1a to P5b and every check above passed.

| Scenario | Event | Result |
|---|---|---|
| `encoder-restart` | A restart with new resolutions, a 3 s outage, a gateway crash, short segments, an end in mid-segment | One discontinuity each; pauses of up to 1.4, 5.1 and 2.1 s |
| `encoder-quorum-loss` | No quorum for 30 s, and a gateway pause | No part lost; no discontinuity |
| `encoder-spool` | A gateway crashes with 4 s of media in its spool | All of that media is published |
| `encoder-redundancy` | The active encoder dies, and then the next gateway freezes | Takeovers in 1.1 to 1.4 s |
| `encoder-late-track` | A rendition is lost for 9 s, and returns 4.5 s late | It rejoins; no viewer of another rendition stalls |

## The fleet

`bench/fleet/run` plays a 2-thread edge over loopback TLS from one core. These are three runs each
on an idle 8 vCPU AMD EPYC VM, of 60 s.

| Load on one core | Traffic | Core busy | Memory per player | Verdicts |
|---|---|---|---|---|
| 8,000 thin players, 100 per connection | 96,000 requests/s | 32 to 35% | 5.5 KiB | 3 passed |
| 2,000 full-bitrate players, a connection each | 7.7 Gbit/s | 65 to 68% | 15 KiB | 3 passed |

Across a network, with steering and on shared hosts, a thin player costs two to three times that, so
allow a core for every 3,000.

A shard's history depends on its streams, edges and failures, and hardly on its players. In the
cup final with 300,000 players, 48 shards wrote 12 MB, or 158 to 360 kB each in 365 s.
One shard with 72 edges wrote 324 kB in 292 s. A shard whose players all fail can write 1 MB a minute.
