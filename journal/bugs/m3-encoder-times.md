# M3: an encoder's offsets and dates were wrong

**Found by:** A model auditor with real encoders.

**How it showed:** Audio that started late lost its lip sync, dates ran ahead after an initial burst, and a DASH rewind
froze at a restart. A slow encoder clock makes dates drift.

**Cause:** The documented ffmpeg command dropped the tracks' offset. Within a period, dates follow the encoder's clock.

**Fix:** The documented command now has `+frag_discont` and `-avoid_negative_ts make_non_negative`. The previous command
still loses the offset. [The DASH timeline](m2-dash-timeline.md) fixes the rewind.

**The drift.** A slow clock sends the same requests at the same times as an encoder with a growing backlog, whose dates are
right. So a correction must be reversible, and DASH dates, which never go back, cannot take it. They need none, because
DASH players get their clock from the media.

| Option | Result |
|---|---|
| Slew the HLS dates by up to 1 ms in each segment (on paper) | It would cover real oscillators without a discontinuity. But Shaka derives presentation times from the dates ([V1](v1-shaka-dates.md)), and it would not cover a pause. |
| **Shift the HLS dates at a discontinuity** | It happens once they have been over 1 s behind for 10 s, or steadily over 1 s ahead for 60 s. A clock that is off by 50 ppm causes one discontinuity in 5.5 hours. The upload of a file, whose error grows, causes none. |

**Tests.** `irregular_encoders.py 29 30a 30b 37c`, and `dates_follow_the_arrivals_of_an_encoder_whose_clock_drifts`.
