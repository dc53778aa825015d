# J4: live parts have no precedence on a full link (open)

**Found by:** A model's overload runs; see [shield admission](shield-admission.md).

**How it shows:** Rewinds fill a link of which the live stream needs more than its TCP share, and live reloads get 503:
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
The next step is to limit the rewind bytes in flight, or to stop reading their connection.
