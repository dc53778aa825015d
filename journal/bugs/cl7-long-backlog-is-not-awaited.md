# CL7: the first gateway's spool was skipped after a run had moved to a second

**Found by** a model tester of ingest.

**Symptom.** During a long outage of the origins, the bridge changed its gateway. Afterwards up to a minute of the first one's spool
was only recorded.

**Cause.** A gateway whose watermark trailed another's by 30 s was not awaited, even while it was uploading at full speed.

**Fix.** Under the rules of version 4, the log notes when a gateway has returned, or its backlog has shrunk by 1 s. For 15 s after
either, it is awaited however far it trails. One that keeps falling behind is still passed after 30 s.

**Tests.** `long_backlog_of_the_first_gateway_of_a_run_is_awaited` in the sequencer.

**Cost.** At such a hole, viewers wait for the whole backlog.
