# G69: the upgrade refused an encoder that had paused earlier

**Found by** a model tester of upgrades. The fix of G4 caused it.

**Symptom.** An encoder that had waited 40 s for its source got 412 from the upgrade on.

**Cause.** Its timestamps were nearer to 0 than to the age of its stored section, as those of a later run are.

**Fix.** Release 0.1.0 would have stored the section of any run that began before its newest spooled part. A fragment whose timestamp exceeds
that part's age is therefore from the stored run. The upgrade stops the origins first, so the spool has such a part.

**Cost.** None.

**Tests.** `requests::section_of_version_1_is_given_only_to_a_run_as_old_as_its_file` has a new variant, which failed before. `tests/cases/run G69`.
