# PB1: a shield's body paused for as long as its upstream stalled

**Found by:** A model that compared the promises with the code.

**How it showed:** An origin stopped inside a part. The shield's response stayed open without a byte, where P5b allows 1.5 s.

**Cause:** A response ended only with its fill, which waits 3 s, or 10 s while an origin fetch is open. A resumed request also got its headers
as soon as the fill had any byte, even none beyond its offset.

**Fix:** A response is reset after 1.2 s without a byte from its fill. The headers wait for the byte at the offset, so a resumed request gets a byte or 503 in time.

**Rejected:** A shorter timeout of the fill would repeat the origin fetch, against P5a. A timeout behind the connection's queue would also reset the responses of a
caller that does not read for a moment.

**Cost:** One timer for each wait for a chunk. An edge repeats its request after 1.2 s.

**Test:** `body_whose_origin_stalls_is_reset_in_time_and_can_be_resumed`.
