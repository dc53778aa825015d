# EV3: the power cut scenario could not pass

A model fixer saw `scenarios/origin-power-cut.toml` fail D4 and `ack_p99_ms`, with 0.3.0 too. The known issues took "1 violation in 300 checks" for 1 of 300
viewers. It was the one group of viewers, of whom 83% stalled.

## Cause

The scenario kept the limits of a run without faults. Its origins are off for 1 s twice, so 14 of its 550 parts wait for longer than that, whatever the
system does, and the p99 cannot be 150 ms. The origins then take no upload for 2 s, so that the caches can show a loss. A pause of 3 s exceeds a player's buffer.

## Fix

The scenario now states the limits that follow from those times: for the p99, the longest pause and the median. It waives D4, as
`origin-reboot-beside-loss.toml` does. Ending the 2 s at the first confirmation was rejected, because a later cache can have further records.

## Test

The scenario itself. The product is unchanged. One run met those limits with a p99 of 3,015 ms, but missed D3 with 98.9% of the parts on time. That cause was not looked for, so the case stays open.
