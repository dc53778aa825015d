# VW2, VW3, VW5: the report and the dashboard misled

**Found by** a model tester, in Chromium.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| VW2 | A void run with one real failure had nine equal red banners. | The reasons and the verdict were computed separately. | The verdict follows from the reasons. Void results have a list and a definition of their own, and a missed gate of a void run is shown as void. |
| VW2 | Charts were cut on a phone. | They had a minimum width, to keep their labels legible. | They are scaled, with larger labels. |
| VW3 | Without a quorum a stream was "Idle 500ms", and no encoder was said to publish. | The idle time is on the replicated clock, and only the leader lists encoders. | The report has `has_quorum`, and both views name the lost quorum instead. |
| VW5 | A drained provider had "Share 100%" under a green summary. | Both views printed the policy. | The report has `effective_shares` and `warnings`. `status --check` still passes, because a drain is deliberate. |
| VW5 | The player changed its edge silently, and opened an ended stream. | | A caption names its edge and says that it counts as a viewer. Live streams come first. |
| VW5 | A dead origin gave "TypeError: Failed to fetch". | | The report names its origin. |

The gateway's tile also counted stopped encoders, and a standby was shown as live.

**Cost.** `reasons` in `report.json` no longer has void results, which are in `void_findings`.

**Tests.** `void_results_are_no_reasons_of_a_failure`, `share_of_a_provider_without_a_ready_edge_goes_to_the_others`,
`only_the_loss_of_two_origins_is_an_outage`, the last two tests of `dashboard.spec.ts`, and `report.spec.ts`.
