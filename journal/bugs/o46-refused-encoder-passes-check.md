# O46: `status --check` passed while every upload of a stream was refused

**Found by** a model that compared the check with its help, which promises that no stream is stuck.

**Cause.** Only a gateway's spool counted. A refused encoder spools nothing, and may have no gateway.

**Fix.** Origins and gateways report errors that have continued for 10 s. They fail the check if the stream is live and has had no part for 10 s.

| Rejected option | Why |
|---|---|
| Fail on any encoder error | One request, even without a token, would fail the check until the next part |
| Fail on lost parts | Nothing repairs them, so the loop of a rolling restart would wait for a whole window, as in [O34](o34-rolling-restart-waits.md). They are printed and raise a critical alert. The documents now say so. |

**Remaining, found by a model reviewer.** Refusals that are 10 s or more apart, as with whole segments of that length, form no series, and the check
can pass. The interval should follow the target duration, which a gateway does not know for every refused stream. That is untried
(`rarely_refused_encoder_passes_status_check.py`).

**Cost.** A refused encoder on an abandoned live stream blocks that loop until the operator stops it or ends the stream.

**Tests.** `refused_encoder_fails_the_check_only_while_its_live_stream_is_idle`, `streak_lasts_only_while_errors_continue`;
`refused_encoder_passes_status_check.py`.
