# R14: reloads got 503 while a 4 s part crossed the link

Found by a model tester of shields, edges and manifests. The link was at 40%, and probes were answered.

## Cause

A listing counted as stale 1.2 s after a part's commit, whatever the part's duration.

## Fix

While probes are answered, a part may take two part targets. A link that carries the ladder needs at most one.

## Cost

With parts over 0.6 s, viewers leave an edge that gets records but no media later.

## Test

`reload_waits_for_a_long_part_while_probes_are_answered`.
