# Socket pages and AES-GCM: why the edge still copies

On a 32 vCPU Xeon VM (Emerald Rapids, 2.1 GHz, Linux 7.3, no cycle counters), a viewer of `steady` costs 82 µs for each part
interval, in which it gets 160 kB. 21 µs go to allocating, zeroing and filling the socket's pages, and about 20 to AES-GCM. Both
looked avoidable. Neither was, and the write path is unchanged.

| Item, `steady` at 2,000 viewers on one core, at 5f65daa1 | µs | Least possible | How that was counted |
|---|---|---|---|
| User space, of which about half is AES-GCM | 39.8 | 10.1 | 25,000 `vaesenc` instructions of 512 bits (`experiments/aes-gcm/rounds.c`) |
| Socket pages: zeroing 11.7, copying 6.0, allocating 3.1 | 20.8 | 11.7 | Every method writes 160 kB to memory that is not in the core's cache |
| Acknowledgements, requests, and the loopback client's receive path | 8.6 | | |
| TCP transmit, and the rest of `sendmsg` | 8.1 | | |
| Reads, polls, probes and other kernel time | 4.9 | | |
| Total | 82.2 | 58 | The bare loop's `copy` below, which omits only its read |

## Sends without a copy

`experiments/send-paths` runs the variants in one loop, where they take turns in blocks of 100 viewers. Separate runs of one
variant ranged from 51 to 60 µs, which had hidden every effect. Taking turns, two copies of the control agree within 1.2 µs.
Times are µs per 160 kB for sealing and sending, with the share of sealing in brackets. The machine was busy with other work.

| Variant | Loopback | `internet`, with interrupts | Can it send wrong bytes? |
|---|---|---|---|
| `copy`, the control | 58.5 (20.2), 59.6 (20.4) | 80.4 (31.8) | No |
| `vmsplice` from a ring of 1 GiB | 55.5 (32.1) | 69.4 (53.9) | Yes |
| The same, prefetching the next record's destination | 57.9 (36.0) | | Yes |
| `vmsplice` from a new huge page each time | 64.2 (38.8) | | No: the kernel keeps the old page |
| MSG_ZEROCOPY from the ring | 88.0 (29.8) | 71.3 (57.6) | No, if every completion is awaited |

**The wrong guess was that zeroing is waste.** It is the cache miss on the destination. Without it the cipher takes that miss,
and sealing rises by 12 µs of the 15 that the kernel saves. A ring of 64 MiB gave 51.2 µs against 53.3 for 1 GiB, in separate runs.

**A ring is unsafe, and the loop showed it.** With 256 MiB and 1,500 paced viewers, both ring variants ended with a connection that
its client had closed. One key frame for all of them is 480 MB, so the ring overtook data that the kernel had not yet sent.

These proofs that a page is free were considered:

| Proof | Why not |
|---|---|
| TCP's acknowledgement | A local reader, such as a proxy, holds acknowledged pages in its receive queue. |
| An HTTP/2 PING after each write | It is exact, but adds a frame to read, and is read one interval later. It would cost about the 3 µs that the ring gains, and excludes HTTP/1.1. |
| The kernel's reference count | No interface reports it without freeing the page. |
| MSG_ZEROCOPY's completion | It is exact. The kernel copies for a local reader, so loopback loses 29 µs. |

MSG_ZEROCOPY gains 9 µs on `internet`, about 6% of the edge, and that is an upper bound: veth makes the copy on the client's CPU, and
the loop neither polls for completions nor allocates. The edge would pin 160 to 320 kB for each viewer until its next turn, where it now
needs 5 kB, and would need a larger limit of locked memory. It is worth another look on a real network card, and was not built.

## Other variants of the copy

Two runs of the same loop on loopback:

| Variant | µs | Decision |
|---|---|---|
| Control, twice in each run | 58.7, 58.2; 56.8, 58.0 | |
| The ciphertext buffer in a huge page | 59.7; 56.5 | No gain |
| The media in huge pages | 57.2; 56.9 | Within the controls' spread |
| All renditions from one cached source, which bounds what serving by rendition could gain | 56.4; 55.4 | No: 2 µs, and it would break the order of seniority |
| Writes of 128 KiB with MSG_MORE | 61.9; 60.4 | No |
| Writes of 64 KiB with MSG_MORE | 64.7; 62.5 | No |

SO_RESERVE_MEM was refused on this machine.

## AES-GCM

aws-lc seals 160 kB in 11.8 µs at best, against 10.1 for the AES rounds alone, so new code could gain at most 15%. The median of the
same loop was 14.6 µs, and minutes later 17 to 20, with no kernel work at all. The probable cause is other work on the sibling hyperthread.

| Guess | Least and median µs | Result |
|---|---|---|
| Control: records as the edge writes them | 12.0, 14.2 | |
| The 5-byte header misaligns the output; so align source and output to 64 bytes | 11.8, 14.3 | No gain |
| The second slice, with the frame header and the content type, is a slow call; so omit it | 11.6, 13.8 | 0.4 µs, which would need a copy |
| The source leaves the L2 cache; so use 3.2 MB of sources instead of 0.8 | 13.4, 16.9 against 11.8, 14.6 | 2 µs, as above |
| The vector units wake slowly after kernel code; so pause for 5 to 200 µs before each write | The first record takes 0.2 to 0.4 µs more | Negligible |
