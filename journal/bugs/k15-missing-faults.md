# K15: a scenario passed without its faults

Found by a model tester of the checker.

**Symptom.** A run passed although its fleet stopped early, its repetitions lay after the end, or a gateway was killed
from outside.

**Cause.** Late faults were skipped silently, and any SIGKILL counted as a fault.

**Fix.** Such repetitions are refused, a skipped fault or an early end fails the run, and the harness remembers which
processes it killed. A random sequence fills the run, so its last faults may still be left out.

**Cost.** A file with a fault at or after its end must be corrected.

**Tests.** `tests/cases/run K15`, `mistake_names_its_line_and_key`.
