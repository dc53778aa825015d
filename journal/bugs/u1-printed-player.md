# U1: the player that `up` printed died with its edge

Found by a model tester. The dead player also showed 0 stalls.

## Cause

The URL had neither `steering` nor `dvr`. The page counted only `waiting` events, and destroyed hls.js after a fatal
error before one could fire.

## Fix

The URL has both options. A fatal error during playback counts as a stall.

## Cost

The demo's playlists span the whole window.

## Test

The test of `up` checks the URL, and "the page keeps a rewound position across a fatal error" the count.
