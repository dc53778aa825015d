# E1, E2, E14: viewers of an overloaded edge skipped media

**Found by:** A model tester of the edge, and the runs in [edge-shedding.md](../edge-shedding.md).

**How it showed:** A viewer that had been refused or starved for 25 s got a playlist that began after its next segment (P2a).

**Cause:** The edge took a viewer's position from its reloads. A player reloads at the live edge however far its downloads
trail. Refused requests recorded nothing, and over HTTP/1.1 the downloads use other connections than the reloads.

**Fix:** The edge records the last download of each connection, refused ones too, and starts the viewer's playlist there.
A refused reload keeps the position. HTTP/1.1 connections share it by address, token and CMCD session. It expires after 20 s of
other requests, so the playlist of a paused player stops growing. A download before the last playlist's start is a rewind.

| `half-cpu` with 1,100 viewers, 0.14 cores for 45 s of 75 | Gaps before | After |
|---|---|---|
| HTTP/2 with CMCD | 335 | 0 |
| HTTP/1.1 from one address, without tokens | 57 | 0 |

Each is one run. The viewers still [stall](e1-late-shedding.md).

**Not built:** One position for the whole edge, which scattered rewinders would extend over the whole window. Counting an
overload as an outage, which ends 10 s after the last refusal, before the viewers have caught up.

**Cost:** A viewer takes about four locks for each segment. HTTP/1.1 viewers behind one address without tokens or CMCD all get the
playlist of the one that trails most, so each thread keeps the last extended playlist.

**Still open (C3):** A model tester found that a viewer who arrives over 30 s behind still skips if it shares its position with
others: `shared_address_drops_returning_viewer.py`. Its second reload equals theirs, and their media sequence number must not fall.
A position for each connection was not built. It would not help a player with several connections, and would lower that number
for the other viewers of a proxy's connection.

**Test:** `crates/roles/edge/tests/scripted/trailing_viewers.rs`.

**Later:** [R41](r41-falling-media-sequence.md) replaced the position of the viewer that trails most with that of the foremost one.
