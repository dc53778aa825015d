# HI1, DE8: a multivariant playlist lacked tracks at a starting edge

**Found by** model testers of recorded histories and of delivery. Players read that playlist once, so the rendition or the audio was missing for the session.

**Cause.** The read barrier was checked against the timeline, but the playlist is rendered from the listings, which wait for each track's newest part.

**Fix.** It needs the barrier of every track's listing, as a DASH manifest does.

**Cost.** A join waits for the parts that are in transit to its edge.

**Tests.** `multivariant_playlist_waits_for_the_listing_of_every_track`, and the cases HI1 and DE8.
