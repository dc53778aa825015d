# BD2: a resumed archive waited for its old gaps

A model reviewer of [AO3's fix](ao3-reset-connections-became-gaps.md) resumed an archive with 200 gaps while one origin was paused. It copied its first new segment after 31 s instead of 0.3 s.

**Cause.** That fix asked for each gap again before anything else, and each request waited for the silent origin.

**Fix.** The gaps are requested beside the new segments, under the same rate limit, and the new segments get their checkpoint without waiting for them.

**Cost.** The command still exits only after those requests.

**Tests.** `unanswered_request_for_a_lost_segment_delays_no_new_segment` and `resumed_archive_waits_for_lost_segments.py`.
