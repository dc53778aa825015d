# TR3: a dead encoder still counted, and nothing said that the redundancy was gone

**Found by** a model tester who ran a match day.

**Symptom.** 40 s after the standby encoder had stopped, `status` still showed `encoders: 1` for its gateway, and no alert fired.

**Cause.** The command counted the streams that the gateway remembers, and no metric had the number of inputs of a stream.

**Fix.** `status` counts running, standby and stopped encoders. The origins export `livetier_stream_gateways`, and the alert
`LivetierRedundancyLost` fires when that has fallen to 1.

**Tests.** `stopped_encoder_does_not_count_as_running` in the command, `gateway_without_an_encoder_or_reports_is_not_active` in the
sequencer, and the alert's rule test.

**Cost.** None. Two encoders on one gateway count as one input, and the alert ends after an hour.
