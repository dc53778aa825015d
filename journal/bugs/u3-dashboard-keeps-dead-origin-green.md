# U3: the dashboard kept a dead origin green

Found by a model tester. That origin served the open page.

## Cause

A failed poll changed the summary, and only dimmed the tiles.

## Fix

Every tile shows `unknown` until the next report. The page does not move to another origin, whose admin listener is
usually not reachable through the same tunnel.

## Cost

The last known state of the tiles is not shown.

## Test

"text from a node is not markup, and a lost origin is reported".
