# R38: a slow shield disk made edges refuse listed segments

**Found by:** A model tester, who delayed each read of one shield by 1 s.

**How it showed:** Beside a healthy shield, 20 and 24 of 90 old segments got 503. Without one, all did, and there was no warning.

**Cause:** The disk was bypassed only after 2 s in which no read ended, and a viewer has under 1 s.

**Fix:** A disk also counts as hung once every read has been slow for 2 s: over 300 ms, and 1 ms for each kB. Waiting in the
queue does not count, so a busy disk stays in use. The script then has no refusal beside a healthy shield, and 9 without one, all
served within 3 s.

**First version:** Queued reads still ran, and a viewer's read tested for a recovery. Three segments then took over 3 s. That
read now runs in the background. A model tester of the fix found that the threshold exceeded the edge's timeout for parts over
550 kB, so it is now at most 800 ms.

**Cost:** A lone shield with such a disk fetches parts from the origins again, as with a failed disk. It refuses for the
2 s of the detection. One fast read restarts that, so a disk with only some slow reads stays in use.

**Test:** `disk_is_bypassed_only_while_every_read_has_been_slow` and `slow_shield_disk_refuses_rewinds.py`.
