# Stock players: what real browsers found, and failover without a stall

All runs are in headless Chromium over loopback, on a 32 vCPU VM shared with other work.

## Faults that only real players showed

The simulated fleet passed before each of these was found.

| Symptom | Cause | Fix |
|---|---|---|
| A player was never steered away | The steering URL separated hosts with `~`. `URLSearchParams` writes it as `%7E`, so the edge saw one provider. | Separate with `*` |
| Shaka stopped with a decode error after a restart with another resolution | Its held preload hint resolves to the first part after the discontinuity, which it appends under the old initialization section. | The gateway starts that part with a copy of the new section |
| Shaka failed in 2 of 27 starts with error 3014 | If a delta playlist arrives before its first media request, it takes `EXT-X-MAP` from the delta, which had skipped it. | Repeat `EXT-X-MAP` after `EXT-X-SKIP`: 0 of 56 |
| Shaka loaded every key-frame part twice | See [gateway.md](gateway.md) | Close segments with their last part |

I first blamed error 3014 on short timeouts and a starved machine. It came back on a calmer machine, and a
log of every `appendBuffer` call showed media with no initialization section before it.

For the hint, I also considered failing the request, which Shaka treats as fatal or retries, and a padding
part of one `free` box, which I expected hls.js to reject. I built neither. An initialization section
within a segment is valid for Media Source Extensions, but is not tested in Safari.

## hls.js: race instead of timing out

hls.js waits up to 10 s for a silent provider, and its own pathway switch can stall for 4 s. A short
timeout that aborts and retries would solve the first, but turns an encoder pause into errors on both
providers. Paths are the same on all edges, so the loader instead keeps the first request open and races a
second. If both answer together, the delay was the encoder's, and nobody is penalized. hls.js sees one
constant pathway.

## Steady playback

The figures in docs/players.md are from the one run on reserved cores. Four more runs on shared cores all
missed a limit:

| Load average | Result |
|---|---|
| About 145, 2 runs | dash.js failed at its start, because a segment that was due by the clock was unavailable |
| About 80, beside three test workers | Every player was 2.8 to 4.5 s behind, which points to ffmpeg lagging. The loader stalled for 0.6 s and dash.js for 1.6 s. |
| About 65 | hls.js 1.67 s, with the loader 1.76 s, configured Shaka 1.74 s and dash.js 1.54 s, with no stall. Unmodified Shaka stalled for 384 ms. |

## Failover runs

Runs out of 20 with any stall, `waiting` event or skip. Five players ran side by side in each run.

| Series | Player | Steered | Killed | Refusing | Silent |
|---|---|---|---|---|---|
| 1: load average up to 270 | hls.js with the loader | 1 | 0 | 4 | 0 |
| | Shaka, 600 ms timeouts | 0 | 1 | 7 | 0 |
| | hls.js | 5 | 3 | 11 | 9 |
| | Shaka | 0 | 1 | 5 | 20 |
| 2: load average 85 to 190 | hls.js with the loader | 0 | 0 | 0 | 0 |
| | Shaka, 600 ms timeouts | 0 | 0 | 2 | 0 |
| | hls.js | 9 | 7 | 4 | 14 |
| | Shaka | 0 | 0 | 14 | 20 |
| 3: load average 75 to 145, Shaka alone | Shaka, 600 ms timeouts, 1.8 s behind | 1 | 0 | 1 | 0 |
| 4: load average 32 to 40, Shaka alone, commit f2651e1 | The same configuration | 0 | 0 | 0 | 0 |

Series 1 made the 503 replies by intercepting requests in the test process. That sent the healthy
provider's requests through a starved process too, and refused sooner than a real edge does. From series
2 on, the edge really loses its shield.

In series 2, Shaka's two stalls lasted 570 and 602 ms, about one timeout, at its default of 1.1 s behind.
So the shipped configuration plays 1.8 s behind. Series 3 does not prove that this helps: one refusing run
still stalled for 372 ms, and one run with no failed request stalled for 1.7 s, which I attribute to the
machine without having shown it. Series 4, the only further one, ran at a third of that load with a raised
priority, and had no stall in 80 runs. That supports the guess, but the servers had also changed.

## Caches

20 simulated viewers for 30 s through stock nginx and stock Varnish had no violation of P1b, P1c or P2,
and no stall. The lag at p50 and p99 was 30 and 87 ms through nginx, and 16 and 40 ms through Varnish.

## Tests and measurements are separate

A stall on a starved machine says nothing about the product, so the tests that must always pass assert
only behaviour: decoded frames, the host of the requests, and no fatal error. All of them passed on 2 cores
that other work was also using. `npm run measure` asserts the limits on stalls and latency.
