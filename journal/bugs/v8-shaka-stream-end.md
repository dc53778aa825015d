# V8: Shaka raised a critical error at the end of a stream

Found by a model tester of players. It then buffered for ever.

## Cause

Shaka has already requested the hinted part, which gets 404. Its streaming engine reports every failed media request as
critical, and retries only while the stream is live.

## Fix

`web/shaka-preload-hints.js` answers the retry inside the player with an empty box.

Shaka without that file still fails. Only a successful answer would prevent it, and P2d forbids other content for a
part.

## Other attempts

- Sending the 404 before or after `EXT-X-ENDLIST` cannot help, because the error is reported in both cases.
- Holding the hint for ever ends in a timeout, which is critical too.
- No valid attribute makes Shaka 5.3.8 ignore a hint, and no setting does short of leaving low-latency mode.

A network plugin in the page then replaced the 404 by each answer that a server could give:

| Answer | Runs that ended without an error |
|---|---|
| 404 | 0 of 6 |
| 410, or a reset | 1 of 7 each |
| 503, 404 after 5 s, or none | 0 of 1 each |
| An empty success, which P1b forbids | 1 of 1 |

So Shaka fails with every answer that the promises allow.

## Cost

One more call in a Shaka set-up.

## Test

`web/tests/shaka-hints.spec.ts`. `web/tests/end.measure.ts` plays a real stream to its end.
