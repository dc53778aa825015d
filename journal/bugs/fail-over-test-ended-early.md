# The fleet's fail-over test could end before a viewer's timeout

**Found by** CI: `viewers_fail_over_and_are_judged_apart` saw a resume after silence below the silence timeout of 3 s.

**Cause.** The test was wrong, not the measurement. It silenced the edge at one progress report, and ended the run at the
first report at which the standby had served 60 parts to its four viewers together. Reports come once a second, with a
jitter of 50 ms. If the silence began while the edge was answering a new part, three viewers had last heard of it 250 ms
before the fourth. They failed over and fetched 72 parts, and the run ended 2.97 s into the fourth viewer's outage. The
fleet records an unfinished outage of over 2 s with its duration so far, as it must.

**Reproduction.** With the stream's parts aligned to the reports, 1 of 240 runs failed in this way: 3 viewers moved,
72 parts, and a shortest resume of 2.98 s.

**Fix.** The run ends when both tracks of every viewer have fetched 8 parts from the standby. The bound of 3 s stays,
and the test now also requires a recorded resume for each of the four viewers, in both of its cases.
