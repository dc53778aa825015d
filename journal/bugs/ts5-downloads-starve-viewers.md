# TS5 and TS6: one downloader starved the viewers

**Found by** a model tester of the admission. One connection with 200 downloads had 40 viewers shed (TS5). A downloader with a connection for each segment delayed joins by up to 10 s (TS6).

The first guess, that each body gets half of its length after 600 ms, was wrong. A trace of all turns showed these causes.

| ID | Cause | Fix |
|---|---|---|
| TS5 | A head that waited behind a full socket kept its expired deadline. So each event of the socket caused a late turn of 800 kB, and late turns ignore the link's pace. | A late turn renews the deadline. |
| TS5 | The connection regained its seniority every second, and took half of the link before it lost it again. | If its output still waits at the end of a second, it loses the next one too. |
| TS5 | Its work counted as that of established viewers, so the edge was full. | Work beyond the allowance is left out of the estimates. |
| TS6 | Each further HTTP/1.1 connection began with a second in which no body is deferred. | Only the viewer's first five seconds are exempt, as on HTTP/2. |

With only the first fix the established viewers played, but 12 of 20 joins were late.

**Cost.** A proxy whose viewers use over twice the median of the edge's other viewers is the first to wait, and its load refuses nobody.

Reading that code also showed that a shed viewer of small bodies stayed marked as behind, and so was never protected again. A small turn now clears the mark.

**Tests.** `scheduler::tests::downloads`, `shed_client_of_small_bodies_is_established_once_it_has_caught_up`, and the cases.
