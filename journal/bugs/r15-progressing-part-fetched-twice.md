# R15: a shield fetched progressing parts from a second origin

**Found by:** A model tester of the shields and edges.

**How it showed:** Parts of 4 s on a link at 40% were fetched twice, without any fault.

**Cause:** A second origin was asked 1 s after the commit, whatever the progress.

**Fix:** No second origin is asked while the last check found the fetch progressing, by the rule of
[R13](r13-hedges-collapse-link.md).

**Cost:** That of R13.

**Test:** `shield_fetches_each_part_once_on_any_link_that_carries_the_ladder`; `shield_refetches_progressing_part.py`.
