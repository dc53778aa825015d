# V10: dash.js dropped the port when it followed a clone

Found by a model tester of players. It requested media from port 443.

## Cause

dash.js replaces the whole authority by `HOST`.

## Fix

Its clones have the port in `HOST`. Shaka would ignore such a value, and is told apart by not quoting `_DASH_pathway`.
That parameter can also list several pathways, which used to count as none.

The script had stayed open, because the player once changed provider on two saturated cores. It has since passed 3 of 3 runs.
With a62ee36, 180 requests went to the wrong port.

## Cost

None.

## Test

`clone_has_a_port_only_for_dash_js` and `full_edge_keeps_a_viewer_that_reports_several_pathways`.
