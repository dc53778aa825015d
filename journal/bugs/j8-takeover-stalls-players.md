# J8: a takeover stalls every player

Found by the scenario `encoder-redundancy`. Still open.

**Symptom.** The stream pauses for 1.1 to 1.9 s at a takeover, and low-latency players have about 1 s buffered.

**Cause.** The standby waits for one upload interval and `takeover_delay_ms`, and then for its next key frame, which
can be a whole segment away.

**Options.** A shorter delay does not remove the wait for the key frame, and lets jitter cause takeovers, each of which
loses the rest of a segment. Starting at the previous key frame removes that wait, but repeats up to a segment.
A hold-back of a segment and the delay hides the pause, but adds that much latency for every viewer.

**Failed attempt.** With `takeover_delay_ms` at its minimum of 300 instead of 700, every viewer still stalled (one run each).

**Test.** `tests/cases/cluster/encoder_takeover_stalls_players.py`, an expected failure.
