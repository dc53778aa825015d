# V25: a gap named an initialization section that had expired

**Found by** a model tester of the core.

**Symptom.** A stream was idle until all its segments had expired. A track then resumed with a gap, whose `EXT-X-MAP` got 404 (P3a).

**Cause.** A gap without a retained predecessor has no section, and took that of the track's oldest run. A track keeps three expired
runs for DASH, but not their sections.

**Fix.** It takes the section of the next run, and has none until that begins.

**Cost.** None.

**Test.** `gap_after_an_idle_period_does_not_name_an_expired_initialization_section` and `tests/cases/run V25`.
