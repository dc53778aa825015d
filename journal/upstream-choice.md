# One estimate and one rule for choosing an upstream

## Problem

The relay had 104 constants and 35 uses of `is_shield`. Each bug had added a rule: a transit deadline, a delay for remote shields, a peer
deadline, two silence limits, a penalty that doubled, and a series of slow fetches for long paths. Five of them computed a timer of their own.

## Design

[Between tiers](../docs/relay.md#hedging) describes it. `EdgePolicy` and `ShieldPolicy` hold what differs. An upstream's estimate is three round
trips plus a decaying delay, and a fetch waits for as long as its alternative would take. An overdue job is checked every 20 ms, which replaces the five timers.

| Worst delay in 1,200 single-fault schedules, ms | [Before](relay-long-paths.md) | At 2eaab884 |
|---|---|---|
| A node killed | 51 | 52 |
| A node rate-capped | 300 | **354** |
| A node that receives nothing | 266 | 157 |
| A corrupt node | 521 | 460 |
| Both shields of a region silent | 488 | 377 |

The relay had 69 constants, and has 63 since those with one meaning were merged, against a target of 52. The rest are mostly sizes of queues and caches, and timeouts of connections. Merging
unrelated ones would only have hidden them.

## What failed on the way

- **Ranking by the measured duration of all fetches** was rejected on paper. On a slow link of its own, a node would always prefer the upstream that it has not tried.
- **A backoff from hedges to further peers postponed the second origin** beyond the limit of [R46](bugs/r46-stale-after-two-leader-faults.md). Further peers now wait for it.
- **A cold node on a slow link closed each feed before its tail had arrived,** because the tail delayed the probe answers behind it. History took
  15 s, against a limit of 10. A node without a timeline now keeps its feeds.
- **Under packet loss, edges left for another region and stayed there,** with parts up to 1.3 s late although both local shields had them after 0.35 s.
  A lost race against a near shield now counts as at most 240 ms, and a fetch returns when a near shield does. The first version of that return
  also fired at a cold start, and transferred a part twice.
- **An edge took a won hedge as proof that its own link was not the bottleneck.** Its hedge cancels the first fetch, so nothing had raced.
  With four connections, 5 of the 72 cases of [R13](bugs/r13-hedges-collapse-link.md) failed. Dropping that inference left 1, and a tolerance of 240 ms for a passed part none.
  Dropping it for shields too left a slow origin 2.7 s late.
- **Following the local peer made two distant shields echo urgent probes** every 5 ms, for ever. No check failed: the simulation only took ten times as long.
  It had 17,560 probes in a schedule, against 2,543. Probes to redundant peers are no longer urgent.
- **Padding frames counted as live bytes,** so a connection with tiny parts seemed to keep up.

## Bugs

- [J2](bugs/j2-distant-rewind-overlapping-faults.md): the silence timeout counted the round trip to the origins twice. It now starts when the answer was expected, and allows one retransmission on the
  link. A rewind does not wait for that allowance. **J2 stays open:** two of its three requests now take under 0.5 s, but the shield gives up the third at 800 ms.
- [J1](bugs/j1-refusals-during-an-election.md): a shield now says when a majority of the origins has no leader, and an edge then holds requests for up to 5 s.
