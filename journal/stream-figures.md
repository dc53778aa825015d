# Figures for each stream, and usage records

Edges had only totals, so an operator of several channels could not tell which one had viewers or stalls, and could not bill.

| Decision | Alternative, and why not |
|---|---|
| Socket bytes count for the stream of the connection's latest request, with one addition for each turn. | Counting each response needs the stream in every path that sends one, and counts bodies that a client cancels. |
| The counter of a stream is local to the thread, and a timer moves it to the totals. | A shared atomic would be written by every thread in every turn. |
| A request compares its epoch with the connection's. | A lookup by name hashes a string for each request. |
| A counter exists only for a stream in the edge's view. | Labels from the path would let a viewer create any number. |
| CMCD is decoded only if the query or the headers contain `bs`. | Sampling would miss a key that a player sends once. |
| Usage accumulates in the connection, moves to a shared table every 10 s and at the close, and is written every 30 s. | A record for each request is 12 lines a second for each viewer. The access log drops entries by design. |

Records are off by default, because the file grows and has addresses.

## Cost

A development build on 3 shared vCPUs of a busy machine: 400 `match` viewers with tokens for 25 s, with media scaled by 0.25, alternately.

| `usage_log` | The edge's CPU time in ms | `handle_request` with everything inlined in it, in the third run's profile |
|---|---|---|
| Off | 2,805, 2,414, 2,969 | 0.61% |
| On | 2,523, 2,704, 2,937 | 0.88% |

The means are 2,729 and 2,721 ms, and the spread is far above the target of 3%, so only the profile supports that target. The figures
themselves are part of the 0.61%, with routing, the token check and admission. No build without them was compared.

The stream's bytes were 8,035,563,956 of the edge's 8,040,955,071. TLS handshakes count for no stream.

Usage records cost too little to measure by CPU time, which varied by over 10% between runs. In one profile each of 400 `match` viewers
with tokens, on a development build, the function that keeps them took 0.9% of the edge's CPU time with them and 0.6% without.

`bench/usage-cost` removes that noise by running both edges at once on one CPU, and exchanging their settings after each minute. With and without
records, a release build took 3,668 and 3,636 ms, 3,808 and 3,761, 3,837 and 3,808, and 3,683 and 3,598. That is 0.8 to 2.4%. In the last round, browsers
on the same CPUs stalled a third of both audiences.
