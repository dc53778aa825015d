# J4: live parts have no precedence on a full link (open)

**Found by:** A model's overload runs; see [shield admission](shield-admission.md).

**How it shows:** Rewinds fill a link of which the live stream needs more than its TCP share, and live reloads get 503:
`rewinds_starve_live_parts.py`. A shield that is short of CPU also answers after 1.5 s; that was not run again.

**Cause:** Live parts and rewinds use separate connections, which share the link equally.

**Not fixed:** An edge could start no rewind while its live connection is sending but not keeping up. That was not built,
because it refuses rewinds when only an origin is slow, and the overload scenarios could not run at full load.
