# A drain sent viewers to a dead edge of another region

Found by a model tester of the operator's tools. 97 of 200 new viewers started there.

## Cause

The load table covered one region, so a remote edge always counted as healthy.

## Fix

An edge whose region lacks a provider asks for the reports of all regions, which every shield already gets.

## Cost

The table of such an edge is longer, and so arrives less often beyond 40 edges.

## Test

`dead_edge_of_another_region_gets_no_viewer` and `table_has_all_regions_on_request`.
