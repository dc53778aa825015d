# V6: a probe took steering away from healthy viewers

Found by a model tester of players. One edge was unreachable. Stock players that were sent to poll it never got another
steering manifest.

## Cause

A probe set `RELOAD-URI`, which stock players repeat for ever.

## Fix

A probe is a 307 redirect, so after a failure the player repeats its own URL. A first poll is never redirected, because
hls.js and Shaka would repeat it only after 300 s. The fleet follows such redirects.

## Still open

The script once failed on a busy machine. The likely cause is now reproduced: while the standby is unavailable, a player is told
to poll a spare edge, which may not yet be known to be unreachable. All 3 hls.js players then repeated that URL for good
(`steering_probes_capture_stock_players.py standby`, an expected failure), as in `v5-dead-steering-host.md`.

Polling the active edge instead brings back `v4-last-provider.md`. Avoiding edges without requests was not built: an idle,
reachable edge reports the same, and an edge that has just started does not.

## Cost

One more request for each probe.

## Test

`probe_is_one_redirect_and_never_the_first_poll`.
