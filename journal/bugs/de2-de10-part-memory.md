# DE2, DE10: rewinds and slow readers took an edge beyond its memory limit

**Found by** a model tester of delivery. 130 simultaneous rewinds of 15 MB took an edge to 3.0 GiB, and one slow reader of each of 170 live
segments to 3.3 GiB, against a limit of 1,280 MiB.

**Causes.** The limit counted only bytes that had arrived, so a whole burst passed it. A response that began during a fill kept the streamed chunks
and also the joined copy. Nothing took an evicted part from a reader, and only rewinds were ever refused.

**Fix** (`relay/src/memory.rs`).

- A miss below live priority reserves the committed lengths of all its parts, or fails as a whole. Rewinds may fill 14/16 of the memory beyond the
  cache, and joins 15/16.
- A fill has one append-only buffer, of which the chunks and the complete part are slices. It is the same one copy as before, made as the bytes arrive.
- Above 15/16, the cache revokes the parts that have been evicted for longest, and each thread resets the responses that hold them. The order is the cache's,
  because one thread may have only young responses. Above 12/16 it revokes those that were evicted 30 s ago, so that slow readers do not keep all rewinds refused.

A shield only reserves. Its readers are edges, which request few live parts at a time.

**Rejected.** Handing a response one part at a time would need no resets for small parts, but the scheduler sizes its bulk turns by the queued body,
and 16 MiB parts would need the resets anyway.

**Tests.** `segments_reserve_all_their_parts_before_any_byte_arrives`, `streamed_chunks_share_the_buffer_of_the_complete_part`,
`live_parts_revoke_the_oldest_evicted_ones_at_the_limit`, `only_responses_with_revoked_chunks_are_reset`. The cases peak at 1,121 and 1,267 MiB of resident memory.
`capped_caches_run_out_of_memory.py` adds ranges, HTTP/2, four threads and a hard cap.

**Cost.** Rewinds are refused from 1,152 MiB on, not 1,280. A reader far below real time can be reset.
