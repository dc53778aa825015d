# DE3: each new segment reset the connections of fast DASH viewers

**Found by** a model tester of delivery, with 600 viewers of a 150 kB manifest on one thread.

**Cause.** Each response wrapped the shared periods in a chunk of its own, so the limit of 64 MiB for unsent documents counted them once for each viewer.
All held reloads were answered in one pass, and the check then closed connections that had not had a turn. The blocks of a long `dvr.m3u8`
counted once for each version in the same way.

**Fix.** `Chunk::from_document` finds the thread's existing buffer by the address of the bytes. A document that is beyond the limit before its first turn
is replaced with 503, and its connection stays open.

**Test.** `bytes_that_documents_share_count_once`, and the case DE3: 6,070 answers and no reset, against 1,148 resets.

**Cost.** One lookup for each piece of 2 KiB or more when a response is built. A live playlist is built once per thread and version.
