# V20: dash.js froze on a predicted segment that became a gap

**Found by** a model tester of the clients.

**Symptom.** After an encoder restart that left one gap segment, dash.js got 404 on every retry, and was
still frozen 40 s later. If the gap came from a late video start, 0.1.0 played on, so that case was a regression.

**Cause.** `manifest/src/dash/forecast.rs` predicts the next numbers, and a number that became a gap gets 404. In dash.js
5.3.0, `HTTPLoader._retriggerRequest` repeats the URL regardless of later manifests. After the last attempt,
`FragmentController` blacklists the request's service location. Without another one, the next request of any period raises
`URL_RESOLUTION_FAILED`, which stops every scheduler.

**Fix.** A manifest with predictions has a `BaseURL` whose service location contains the manifest's version, so the
blacklisted name is no longer in use. A steered manifest has it after its pathways, as a last resort. A track that ends
with a declared gap gets no predictions.

**Other attempts.** An empty 200 for the gap let unsteered dash.js play on. It was not kept, because P1b calls an empty
200 a violation. Status 204 and a redirect to the next segment are other content too, and were not built. The predictions
must stay, because dash.js needs them after a failed reload.

**A second cause.** dash.js still froze in some runs. In 1 of 6 short ones, both players loaded only audio in the new period. The video began with a gap,
which counted as having reached the period. So one manifest had the period without video, and dash.js never adds a kind to a period. A period now waits until it has
both kinds, or the missing one is dead (`period_whose_video_begins_with_a_gap_is_listed_only_with_its_video`). Video that starts over three segments
late still joins a period that was listed without it, and unmodified dash.js then freezes (2 of 2 runs of `tests/cases/run V29`). A new period at the late start was judged and not
built: the earlier one would lack a kind for the whole window, and Shaka refuses such a manifest. `web/dash-js-recovery.js` attaches the source again, and played on in 2 of 2.

**Cost.** One line in the manifest. dash.js still sends 16 requests for the gap, and can raise error 27 while it plays on.

**Test.** `manifest_after_a_gap_has_a_service_location_that_did_not_predict_it`, `declared_gap_is_not_predicted`, and
`tests/cases/run V20`.
