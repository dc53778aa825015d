# J4: live parts had no precedence on a full link

**Since redesigned:** the receiver now asks all of its upstreams for the pause, and a shield counts bytes until their receipt. See [rewinds by segment](../rewinds-by-segment.md). The text below describes the earlier design.

**Found by:** A model's overload runs; see [shield admission](../shield-admission.md).

**How it showed:** Rewinds fill a link of which the live stream needs more than its TCP share, and live reloads get 503:
`rewinds_starve_live_parts.py`. A shield that is short of CPU also answers after 1.5 s; that was not run again.

**Cause:** Live parts and rewinds use separate connections, which share the link equally.

**Failed attempt:** The edge starts no rewind while rewinds have put its live connection 100 ms behind real time, until
that connection has caught up (`experiments/edge-variants/rewinds-yield-to-live.patch`, on b5ad235). Single runs:

| Rule | Longest delay of a live part in virtual time, four links | Live reloads refused in the script, of 40 |
|---|---|---|
| None | 14 to 21 s | Not recorded |
| Only the deficit since the oldest open part | 3.6 to 5.9 s: a constant lag has no deficit | Not recorded |
| Also any rewind bytes while a part behind | Under 3 parts | 32 |
| Also stay closed until it has caught up | Not run | 15 |

The probable cause of the rest is that all waiting segments start together, and cannot be paused afterwards. It was not
landed: the promise still breaks, it adds a reason to refuse rewinds, and the overload scenarios could not run at full load.

**Fix:** The sender decides instead, because it can pause a transfer that has begun. A caller's connection for rewinds does not
write while its socket for live parts is full and progressing. Each write waits at most 300 ms, so refusals and pings pass. The
script went from 39 refused reloads to none.

The first version did not count a paused write as blocked. That released the connection's window, and
`rewind_overload_keeps_live_parts_and_refusals_within_one_second` got 15 MB of whole segments instead of over 38 MB.

**Cost:** Rewinds also pause while TCP's window, and not the link, delays a burst of live parts. Callers that share a link
have no precedence over each other's rewinds.

**Still open:** A model tester of the fix gave the edge two shields behind its full inbound link, and 39 of 40 reloads still got 503.
Rewinds are hedged and retried at the second shield, whose own live socket is idle. Only the edge sees both, so it would have to keep
rewinds at the shield of its live parts, or stop reading them. The script's argument `two-shields` is an expected failure.

**Test:** `rewinds_leave_live_parts_their_bitrate_on_a_full_link`, and the script.
