# G26 and G36: a flipped bit in a spool header went unnoticed

Found by a model tester of the gateway.

**Symptom.** It gave an undeclared hole, lost intact segments or stopped the stream. Another model tester showed
that a flipped version digit kept the gateway from starting.

**Cause.** The checksum covered only the payload, and nothing showed that a segment's last part was missing.

**Fix.** The header has a checksum, which is checked before the version. Part 0 records the previous segment's part
count, so the forwarder sees a missing tail and declares it with a discontinuity. Tracks publish loaded parts
segment by segment, so that none has passed that point.

**Cost.** Version 2 of the spool. Files of version 1 are read without these checks.

**Tests.** `files::tests::every_flipped_bit_is_reported_as_corruption`,
`simulation::tests::corrupt_file_costs_only_the_rest_of_its_segment`.
