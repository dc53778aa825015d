# V2: the hls.js loader died, and the page skipped, after 503 for 6 s

Found by a model tester of players. Both providers refused during a loss of the quorum. The rewound page jumped 35 s.

## Cause

The loader reported an error as soon as each pathway had failed once, which used up the retries of hls.js. The page
restarted at the live edge.

## Fix

After a network error or a 5xx status, the loader tries all pathways again after `Retry-After` or 1 s. An answer with
`Retry-After` restarts the timeout. With `dvr`, the page restarts at the date that it was showing.

## Cost

An error that persists is reported only at the request's timeout, and a refusal never.

## Test

`web/tests/loader.spec.ts`, and "the page keeps a rewound position across a fatal error".
