# G28: two gateways shared a data directory

Found by a model tester of the gateway.

**Symptom.** Video was published in the audio track.

**Cause.** Both wrote files with the same names.

**Fix.** The gateway locks its `streams` directory.

**Cost.** None.

**Tests.** `gateway_faults::second_gateway_on_one_data_directory_does_not_start`.
