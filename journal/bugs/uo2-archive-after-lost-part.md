# UO2, UO6: the archive stopped at a lost part, and at an undistributed token

**Found by** a model tester of the operator's tools, and one who compared the code with its libraries.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| UO2 | After one lost part, no archive could get the 20 intact segments that followed it. | The error was fatal, and a new archive began at the same segment. | A segment that every origin fails to supply, twice and with no refusal between, becomes a gap. The command names it, goes on, and exits with 1. |
| UO6 | It exited if an origin failed between a new token's creation and its distribution. | It reloaded the token after any failure, and dropped the working one. | After a 401 it tries the token of its latest success. |
| | With only `AWS_PROFILE`, it wrote as the machine's role. | The library reads no profile. | The command refuses that, and says how to export the keys. |

The lost segments are a second frame of `timeline.v3`, so the timeline itself still proves that a later excerpt continues it.

**Tests.** `lost_segment_is_a_gap_in_both_formats`, `request_fails_only_if_no_origin_has_a_usable_answer`, `profile_without_keys_is_refused`, and the two cases.
