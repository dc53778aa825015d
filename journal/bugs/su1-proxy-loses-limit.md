# SU1 and SU2: an overloaded edge behind a proxy stalled most of its viewers

**Found by** a model tester of the edge's limits, after a tenth of the event had stalled 15% of its viewers.

| Cause | Fix |
|---|---|
| A hundred playlists looked like one large body, and one late player like a connection that catches up. At saturation no connection was established, so there was no estimate, and no estimate meant no limit. | Neither rule applies to a shared connection. A saturated thread without an estimate counts all its admitted connections. |
| A connection counted as one viewer. | It counts for a quarter of its open requests, in the limit, the protection and its allowance. |
| One read held half of a proxy's requests, and the others waited for a second deadline. | A turn reads up to four times. |
| With small parts, answering a shed viewer cost as much as serving it. | If bytes are under a quarter of a thread's work, its shed connections are refused. |
| A CPU quota's stops fell on the turns of starting viewers, which are not measured. | All turns share the time beyond 3 ms. |

[The journal of the admission](../admission-margin.md#proxies) has each step's gain.

**SU2 is still open.** No run breaks a promise any more, but the last code kept 82, 93 and 100% of the oldest viewers, where 97% are needed. An earlier state passed in 4 of 5 runs.
The suspects are the [fix of TS2](ts1-edge-with-room-refuses.md) and the host's noise. The runs that would have compared them were void.

**Cost.** Behind a proxy, or with audio-only streams, a shed viewer now gets repeated 503s, at which stock hls.js and Shaka give up.

**Tests.** `scheduler::tests::proxies`, and the cases SU1 and SU2.
