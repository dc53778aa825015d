# KB16: an end just after an upgrade left out spooled media

**Found by** a model that listed the faults which the documents admitted, and shown on real processes by a model tester.

**Symptom.** After an upgrade from 0.2.0, `stream end` succeeded before the gateway had started. 5 of 8 confirmed segments were never published.

**Cause.** `end` waits for the gateways that have reported on the stream, and earlier releases never reported.

**Fix.** The writer name of those releases identifies the gateway. While such a name holds the stream and that gateway has not
reported, `end` gets 503 unless it is forced. A gateway reports once on each stream that it loads, even with an empty spool,
and under the rules of version 4 the log keeps that report.

**Tests.** `end_waits_for_the_first_report_of_an_upgraded_gateway` in the sequencer.

**Cost.** If that gateway has lost its disk, the end needs `force` for one window. A standby gateway of the old release is not awaited.
