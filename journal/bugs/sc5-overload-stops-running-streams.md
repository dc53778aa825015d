# SC5: new streams beyond the origins' capacity stopped a running one

A model tester saw a watched stream go stale for 13 s beside 500 thin streams, while the origins shed nothing. `new_streams_overload_origins.py` repeats it
with the three origins on one core: the watched stream's uploads took up to 8, 17, 27 and 33 s, and its playlists got 503.

## Cause

`origin.max_parts_per_s` is a fixed number, which slower machines do not reach, and it does not apply to gateways. Below it, nothing but 96 MiB of bodies
limited the uploads in progress. Every queue filled, clients hedged each upload to all three origins, and probes timed out.

## Fix

An origin limits the uploads in progress by their latency, and starts the waiting ones in the order of their streams' age.
That broke [RX2](rx2-backlog-starves-newer-live-stream.md), [AR2 and AR3](ar2-slow-disks-collapse-upload-limit.md), whose fixes corrected the target below.
[Origins](../../docs/origin.md#overload) has the present rules. Clients back off after `over_capacity`. The listeners also accept as many resets of unaccepted
HTTP/2 streams as they allow streams, where the library closed the connection after 20. That change has no test.

| Target for the latency | Longest upload of the watched stream, with all 500 at once | Its parts in 30 s |
|---|---|---|
| No limit | 8 to 27 s | 3 to 9 of 90 |
| Twice the mean latency at up to 64 uploads, which is also the lowest limit | 1.6 s | 48 |
| The same with 12 during an overload, and a client's delay that doubles | 0.71 s | 90 |
| The same, with creations as samples too, and 1.5 times | 0.95 s | 58 |
| The same, measured again at the first refusal | 0.89 and 2.9 s | 63 and 56 |
| Five times the shortest round trip of a ping and an fsync (chosen; a development build) | 0.64 and 0.97 s | 90 and 90 |

The wrong guess was that an origin can measure its unloaded latency by having few uploads of its own. It then measures the queues of the other two, since they share
the log, and each raises its limit in turn. The shortest ping is almost free of that.

Refusing new streams with 403 by measured load was not built. It cannot stop 500 that start together, a wrong 403 ends an encoder, and gateways are exempt.

## What remains

When all 500 start at one instant, which is several times that core's capacity, one upload can still take nearly 1 s. With 25 more each second, the longest took 0.44 s.

## Cost

Above 64 uploads in progress at one origin, a burst waits until the limit has grown, which doubles it in each round trip. With 100 thin streams in phase and development builds on 4 vCPUs, the p99 rose from 88 and
126 ms to 107 and 145 ms in two alternating pairs, and the median stayed. The figures for 200 streams were not measured again.

With 100 streams of real size on that one core, a watched stream with parts of 400 kB got no refusal, and its longest upload took 0.5 s (one run).

## Test

`burst_of_a_new_stream_is_shed_and_running_streams_pass_it`, `newest_streams_leave_memory_for_older_ones`, and those of `ingest/scheduler.rs`.
