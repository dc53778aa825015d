# N3: an `styp` box on every chunk shortened the segments

A model tester found it with the marks that DASH-IF ingest recommends: the brand `cmfs` for a segment, and `cmfl` for each further chunk.
Any `styp` box counted as the start of a segment, so 4 s segments were cut at earlier key frames.

A box with `cmff` or `cmfl`, and without `cmfs`, is no longer a mark. The test is `type_box_of_a_chunk_starts_no_segment`.
