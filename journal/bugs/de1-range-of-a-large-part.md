# DE1: a `Range` request for a large old part got 503 for ever

**Found by** a model tester of delivery. A part of 6 MB behind 30 Mbit/s arrived without `Range`, but with `bytes=0-`, which ffmpeg sends, every attempt got 503.

**Cause.** A range got only verified parts, because it can end before the last bytes that the relay withholds. Its head waited for them too. After 850 ms
the request was refused, the fill lost its reader and was cancelled, and the retry began at byte 0.

**Fix.** A range gets bytes as they arrive, except for its own last byte, which waits for the checksum of its part. For a range that starts later in an
old file, the head leaves once the bytes before it are arriving. A range of a closed segment fetches only the parts that it overlaps.

**Test.** `range_of_a_slow_part_starts_before_the_part_is_verified`, `range_fetches_only_the_parts_that_it_overlaps`, and the case DE1. `corrupted_body_never_ends_cleanly_and_is_not_cached` now
requires a reset for a range whose last byte is corrupt.

**Cost.** A range of a corrupt part is reset like a whole file, where it used to get 503. The first selected part is fetched from its start, because only a
whole part can be verified. So the body of a range at the end of a large part pauses for that time.
