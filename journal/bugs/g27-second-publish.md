# G27: a second `publish` replaced the first one's sections

**Found by** a model tester of the gateway and the publisher. The second run exited, and the first run's later segments
had its initialization sections.

**Cause.** Both runs were the unnamed writer.

**Fix.** Each run has a random writer name, and its discontinuity takes the stream's lease. The second run takes over,
and the first exits with `other_writer`.

**Cost.** A client that continues a stream after `publish` must send a discontinuity and its own sections.

**Test.** `run_keeps_its_initialization_sections_until_a_second_run_replaces_it`.
