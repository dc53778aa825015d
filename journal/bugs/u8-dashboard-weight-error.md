# U8: an out-of-range weight showed a JSON syntax error

Found by a model tester. The weight exceeded 32 bits.

## Cause

The JSON extractor's rejection is plain text, and the page parsed it as JSON.

## Fix

The route answers with the usual JSON error, which names the field and the value.

## Cost

None.

## Test

"an out-of-range weight is refused with its cause".
