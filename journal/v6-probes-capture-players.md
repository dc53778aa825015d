# V6: a probe took steering away from healthy viewers

Found by a model tester of players. One edge was unreachable. Stock players that were sent to poll it never got another
steering manifest.

## Cause

A probe set `RELOAD-URI`, which stock players repeat for ever.

## Fix

A probe is a 307 redirect, so after a failure the player repeats its own URL. A first poll is never redirected, because
hls.js and Shaka would repeat it only after 300 s. The fleet follows such redirects.

## Cost

One more request for each probe.

## Test

`probe_is_one_redirect_and_never_the_first_poll`.
