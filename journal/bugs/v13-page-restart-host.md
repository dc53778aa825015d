# The steered page restarted only from its own edge

Found by a model tester of players. That edge was dead, so the page stayed frozen.

## Cause

Each restart forgot the pathways.

## Fix

The page keeps them, and the loader tries them for the multivariant playlist too.

## Cost

None.

## Test

"the loader loads a multivariant playlist from a known pathway".
