# OP6, OT5, OP5, OP10, OP20: an archive was "complete" without all its media, or did not play

**Found by** two model testers of the operator's tools.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| OP6 | A track whose uploads began late lacked its start. | The archive copied only the numbers after its own end. | A track that first appears is fetched from the archive's start. |
| OT5 | After an outage longer than the window, one track lost a segment, and its later ones were shifted. | An excerpt ended with the slowest track, so the leading track's segment expired unseen. Nothing checked each track's numbers. | An excerpt also has the unlisted segments of a leading track. Each track continues from its own end, and a hole is an error. |
| OP5 | `master.m3u8` linked files that did not exist. | The archive formatted the names itself, without the raised limits. | It uses the edge's function. |
| OP10 | HLS players hung at, or skipped, the gaps before an added track. | They wait for the selected track. | Leading gaps name the segments of another audio track or rendition. |
| OP20 | Two events had one `ID`. | An identifier is free again after the window. | A repeated one gets the event's number as a suffix. |

An origin adds a leading track's segments only to a request with `first_msn`, so the command of 0.3.0 ignores them.

**Tests.** The last four of `crates/storage/sequencer/tests/commands/window.rs`, `archive_of_raised_limits_has_the_playlists_that_it_links`, and the cases of these identifiers.
