# U4: "drained" hid "unready"

Found by a model tester. The summary also stayed green with every edge drained.

## Cause

The drain replaced the health in the report.

## Fix

Such an edge has the problem `drained and not ready`. Its health stays `drained`, so `status --check` passes while an
operator works on it. The dashboard warns when every edge is drained.

`/readyz` of a drained edge stays 200, because it still serves its viewers.

## Cost

None.

## Test

`drained_edge_that_is_unready_has_a_problem`, and "the summary warns when every edge is drained".
