# Dense random faults

## A restarted edge and a paused shield (seed 9042)

A viewer trailed by 7 parts, 2.1 s after its edge had restarted, just as a paused shield resumed. The first guess
was the backfill of the live tail, waiting in the other shield's admission queue. One of ten replays showed the
violation again, and its log refuted that: the edge had been ready for 1.5 s.

The only request between tiers that had no hedge was the page of history, with a timeout of 3 s, and an edge holds
`dvr.m3u8` until its history is loaded. A test with one silent upstream reproduces that wait.

| Option | Outcome |
|---|---|
| Serve the playlist without its history | No: it must list the whole window. |
| Ask again when the upstream fails its probes | Misses a slow or saturated connection, since probes have their own. |
| Ask the next upstream too, after 150 ms and two round trips, up to three | Chosen |

## Sweeps

`experiments/dense-faults/random-dense.toml` and `scenarios/random.toml`, with fresh seeds. A dense run needs over one
core, and most runs were void on a machine that was also compiling. When starved, some also broke P2a, because viewers
fell out of the live window. The aim of 100 consecutive clean seeds is not reached.

| Code | Valid runs | Violations |
|---|---|---|
| After 08fea50 | 26 | Seed 20022, P5b: a held fetch got 503 as a quorum returned, 14 ms after its record could first have arrived. The checker now allows `d`. |
| a36650e | 4 | Seed 20072, D1: an edge found all shields silent for a moment and moved its fetches; the tap saw the old and the new ones overlap. |
| Before 5db0b04 | 11 | None |
| 64d28ef, seeds 30000 to 30101, on VMs with 4 vCPUs | 97, and 5 void | Seed 30007, P3a: a rewind at an edge 160 ms from the origins got 503 after 0.87 s. One local shield was paused; within that second an origin was paused and the other shield was cut. Each detection and retry costs about 0.4 s there. Not fixed. |
