# The fleet's memory over a long run

**Problem.** A fleet grew for as long as it ran. We blamed its evidence, estimated at 0.6 MB a minute and
thread, and built a spool: every 10 minutes, what no playlist lists any more goes to a temporary file.

**Then we measured.** 60 thin players on two threads grew by 58 MB a minute, and reached 1.08 GB in 13 minutes.
The cause was the gzip decoder that each new playlist created. Its state is a large aligned allocation, and
it appears that glibc 2.36 cannot reuse the hole once a small, long-lived entry of the evidence lies in it. The
spool freed those entries, so it hid the fault instead of fixing it.

Anonymous resident memory, one run each:

| Build | Parts per second and track | Result |
|---|---|---|
| 827a1f8 | 3 | 58 MB a minute, at times 117 |
| Spool alone, every 60 s | 3 | Level at 70 to 88 MB from the second minute to the 13th |
| One decoder for each thread, alone | 3 | 2.2 MB a minute |
| The same | 10 | 10 MB after one minute, 44 after ten |
| Both, spooling every 60 s | 10 | 10 MB after one minute, 18.7 after seven, 19.3 after ten |

In the last row, the table of scheduled times reaches its limit of 4,096 entries after seven minutes.

The final report still loads the whole history, once for the process and after the players have left. A checker
that streams its evidence would bound that too. We did not build one.
