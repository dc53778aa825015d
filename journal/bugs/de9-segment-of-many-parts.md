# DE9: a lone rewind of a segment with over 64 parts was shed or reset

**Found by** a model tester of delivery, with segments of 300 parts at 6 Mbit/s behind 9 Mbit/s.

**Cause.** A request names at most 64 parts, so the relay sent five at once. Each had the deadline of the segment's first byte, and the shield took the first
500 ms of each for due on arrival. They shed each other.

**Fix.** The engine joins all missing parts of a segment into one fetch. The client asks for 64 parts at a time, and the driver already asks for the
rest of a shorter answer, without a timeout. The protocol is unchanged. Sending each request's media offset would have needed a new field, and an
upgraded shield.

**Test.** `requests_for_a_segment_of_many_parts_follow_each_other`, and the case DE9.

**Cost.** One round trip to the source of the bytes for each further 64 parts.
