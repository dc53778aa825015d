# DE5: start-over viewers blocked the thread, and live viewers were late

**Found by** a model tester of delivery. With 1,000 DASH start-overs of a 6-hour window on one thread, a senior LL-HLS viewer got 19 of 48 playlists over 1 s late.

**Causes.** Each start rendered and compressed its whole timeline at every segment, for about 1.8 ms. The edge did that for all held reloads in one call, so the
scheduler could neither order nor count the work. HLS start-overs and clips did the same at every part, at a lower cost each.

**Fix.**

- `Responder::request_turn` lets the handler build a response in its connection's turn. Every DASH manifest, every search for a `start`, every playlist of a
  clip that the thread has not rendered, and other playlists beyond 256 for one listing wait for that. A turn renders for at most 1 ms plus one document.
- A DASH timeline consists of pieces of 512 segments, which all clips and versions share, compressed. The pieces begin at multiples of 512, so that edges agree on the text.
- A held document is decided again only when its listing changes, its edge becomes stale or its timeout passes. Before, every probe's answer parsed all of them again.
- The copies of held requests have a limit of 32 MiB for each thread. 100,000 requests with queries of 8 kB had none.

**Wrong guess.** That rendering in the turn would suffice. 2 of 48 playlists were still late, by up to 1.24 s: the thread had the time on average, so it protected all
viewers, and the round of each segment's first part took 1.3 s. With the shared pieces the latest playlist came after 0.21 s.

| One thread, one run each | Before | After |
|---|---|---|
| 3,000 HLS start-overs: the live viewer's median and maximum delay | 0.15 s, 0.50 s | 0.03 s, 0.13 s |
| Connections shed in that run | 2,720 | 0 |

**Tests.** `start_overs_are_rendered_in_the_turns_of_their_connections`, `clips_and_versions_share_the_text_of_long_timelines`,
`connections_with_the_most_held_bytes_are_refused_at_the_limit`, and the case DE5.

**Cost.** One more `S` element for each 512 segments. The first render of a long playlist after an edge has loaded its history is still one step.
