# K6: a report omitted viewers and its cause

Found by a model audit of the checker.

**Symptom.** "99.75% never stalled, passed" left out 12,500 who did, and a failed report did not say why.

**Cause.** The header showed only failures outside the predicates.

**Fix.** It lists each broken promise and missed gate, and whom each gate leaves out.

**Cost.** `report.json` gains `reasons` and `exclusions`.

**Tests.** `tests/cases/run K6`, `page_starts_with_the_reasons_for_its_verdict_and_the_omitted_viewers`.
