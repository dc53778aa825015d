# R3: one number had two dates

**Found by** a model tester of the edges. After a pause longer than the window, the renditions had different dates for
good.

**Cause.** Each track chained dates from its own previous segment, and took the origin's clock when that had expired. A
segment that was cut short in one rendition had the same effect without any pause.

**Fix.** A video segment takes the date of that number in another rendition. The first one continues from the longest
rendition's end, and each track remembers its last expired segment. Where the writer states decode times, dates follow
them, which also keeps the offset of audio that starts late (M3).

**Cost.** After a long pause without a discontinuity, dates continue from the old media, as after a short one.

**Tests.** `renditions_share_dates_after_a_pause_of_any_length`, `dates_follow_decode_times_unless_those_jump`.
