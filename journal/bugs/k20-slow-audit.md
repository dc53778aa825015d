# K20: the audit accepted an unplayable window

Found by a model tester of the checker.

**Symptom.** A part that took 20 s, and 404 for every initialization section, passed.

**Cause.** The 3 s limited only retries, and the audit read no initialization section.

**Fix.** A body must start within 3 s, or 1 s after the last retry, and never pause for 3 s. The sections in the rewind
playlist are read too.

**Cost.** None.

**Tests.** `tests/cases/run K20`,
`missing_or_withheld_object_breaks_p4a`, `wrong_initialization_section_breaks_p1a`.
