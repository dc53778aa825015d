# M3: an encoder's offsets and dates were wrong

**Found by:** A model auditor with real encoders.

**How it showed:** Audio that started late lost its lip sync, dates ran ahead after an initial burst, and a DASH rewind
froze at a restart. A slow encoder clock makes dates drift.

**Cause:** The documented ffmpeg command dropped the tracks' offset. Within a period, dates follow the encoder's clock.

**Fix:** The documented command now has `+frag_discont` and `-avoid_negative_ts make_non_negative`. The previous command
still loses the offset. [The DASH timeline](m2-dash-timeline.md) fixes the rewind. The drift is open, and no fix was
tried: a slow clock sends the same requests at the same times as an encoder with a growing backlog, whose dates are
right. Dates never go back, so a correction would leave that encoder's dates wrong after it has caught up.

**Test:** `irregular_encoders.py 29 30a 37c` passes with the new command. `irregular_encoders.py 30b` is expected to
fail.
