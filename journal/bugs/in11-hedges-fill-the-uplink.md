# IN11: a gateway's hedges filled its uplink after an outage

A model tester of the gateway found it with a 3 Mbit/s ladder on a 6 Mbit/s link. After a pause of the origins for 3 s, the delay rose to 19 s within 45 s.

The hedge delay was at most 1 s, whatever the body's size, and heartbeats kept it lower. Each append of a backlog went to all three
origins, and the losers kept sending. So only a third of the link carried new media.

## Options

| Signal | Verdict |
|---|---|
| Body bytes that hyper has taken | Its buffers and the kernel's hold a whole append. |
| Bytes that TCP has acknowledged | A paused origin's kernel and any proxy acknowledge them too. Not built. |
| The rate of recent replies | Chosen. It needs no access to the socket, and counts all requests that share the link. |

A hedge now waits for twice the time that all pending bodies need, plus the time of those that its origin has answered meanwhile.
The rate is the median of 64 replies, weighted by size. The losers are cancelled if a body needs over 60 ms. Smaller ones still finish,
because many resets make a paused origin close the connection.

## Result

| Link, pause | Delay afterwards, in one run each |
|---|---|
| 6 Mbit/s, 3 s | 0.4 s after 5 s |
| 4.5 Mbit/s, 10 s | 11 s, then 1.7 s after 25 s and 0.4 s after 30 s |

`backlog_drains_on_a_link_of_one_and_a_half_times_the_ladder` models the link. Without the fix its backlog reaches 203 parts.
`paused_origin_on_a_fast_link_delays_no_request_for_long` shows that such a failover stays under 120 ms. The cost is a later failover while the link
is saturated: up to twice the time of the pending bodies, and at most 15 s.
