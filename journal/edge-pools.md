# Edges that register themselves

## Problem

A shield admitted only the edges in its configuration, and an edge steered only to those in its own. So one more edge meant
a new file on every host. An edge's shields also followed from its position in the sorted list of edges, so adding an edge
of the first provider moved every edge of the second to another shield.

## The credential

These options were compared on paper, and only the last was built.

| Option | Outcome |
|---|---|
| A token, which a shield exchanges for a certificate | Shields would need the authority's key, and a listener without client certificates. |
| An intermediate authority for each provider, with name constraints | Our root has a path length of 0, so existing clusters would have to rotate it. One mistake in the constraints would let a provider issue an origin's certificate. |
| A certificate for each provider, and a registration message with the edge's region and URLs | A provider could send viewers, with their playback tokens, to any host. The URLs would also have to travel in the load table. |
| **A pool: one entry and one certificate for any number of edges, each of which states only its name** | The provider, the region and the URLs follow from the configuration and the name. Revocation is the existing rule: a name that the configuration does not list is refused. |

So there is no registration message and no stored membership. A member exists for the other edges while its load reports
arrive. A shield that restarts learns the members again within the 3 s for which it withholds its table anyway.

The name follows the TLS handshake as one short message, which works on TCP and on QUIC and costs no round trip. ALPN was
the first idea, but a QUIC server sees only the negotiated protocol. A header on each request comes too late, because the
limits of a caller are set up for each connection.

The price is that members of one pool can impersonate each other, that their number has no limit, and that each needs a
DNS record unless the provider has a load balancer.

## The order of shields

The plan was rendezvous hashing. It moves nobody, but it is not even at these sizes. The table has the load of the busiest
shield relative to the mean. The figures for hashing are from 2,000 random draws.

| Edges, shields | Rendezvous hashing: median, 95th percentile | By number |
|---|---|---|
| 18, 2 | 1.11, 1.44 | 1.00 |
| 72, 4 | 1.22, 1.44 | 1.00 |
| 120, 8 | 1.33, 1.60 | 1.00 |
| 1,000, 8 | 1.12, 1.22 | 1.00 |

So an edge's number selects its shields where it has one. A member takes it from the end of its name. A configured edge takes
its position, as before, and `init` records it as `shield_index` when a change of the host list would alter it. Hashing
remains for members with other names, which therefore have the spread of the middle column.

The old rule rotated the list, so all edges of a failed shield moved to the next one and doubled its load: 30 edges instead of
15, at 120 edges and 8 shields. Choosing the second shield by hashing gave the busiest survivor 22 in the first test. It is now
the next digit of the edge's number, which gives 17 or 18.

## Results

[Scaling](../docs/scaling.md#pools) has the results of `bench/scaling/run pool`.
