# The baseline, and a fair peer

The baseline is commit 77e32fb: the whole path, with the edge on tokio, hyper and tokio-rustls at
their defaults. It already had a thread per core and rendered each playlist once.

It was measured with the benchmark of a0da95c on machine B of [docs/performance.md](../docs/performance.md),
with gates holding for 10 s, as `bench/run --servers baseline=PATH nginx trafficserver`.

| Workload | Viewers per core | Failed at | CPU µs per viewer and part interval, all trials |
|---|---|---|---|
| `steady` | 712 | 750 | 317 to 357 |
| `thin` | 2,296 | 2,394 | 91 to 132 |
| nginx on `steady`, in the same run | 500 | 525 | 384 to 430 |

So the untuned edge held 1.4 times nginx's viewers, and about a quarter of the roofline's.

The other figures of docs/performance.md at 827a1f8 come from a0da95c, except for livetier's `thin`, `multiplexed`,
`http1`, `cleartext` and `window` rows and its runs alone on B (ffcfbf9), `streams` (f3c78ed), and `match`
at 2,000 viewers per core (f13fc2b, with admission off).

## The first nginx configuration was unfair

nginx first held about 100 viewers per core, which would have been a ratio above 20. It missed only the
join gate, with its cores mostly idle, and the join time grew with the audience. Playlists other than
blocking reloads are not cacheable, and `proxy_cache_lock` sent them upstream one at a time, with a 500 ms
poll for each. With `proxy_cache_bypass` for them, join p99 at 600 viewers per core fell from 11 s to
0.56 s. nginx does collapse the rest: of 14,270 requests a second, 350 went upstream, joins included.

nginx's stalls depend little on its load: over 60 s, 5 to 17% of viewers stalled at every load from 500
to 816 per core. The headline therefore uses its best short run, not its 60 s figure.

## The ramp

A join costs as much as 15 part intervals, so at a constant arrival rate the end of the ramp set the
measured capacity. Arrivals now slow down as the server fills, for every server and in `match`. The
`churn` workload measures joins by themselves.
