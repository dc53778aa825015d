# U8: the report was unreadable on a phone

**Found by** a model tester. At 360 px, verdicts lay outside the screen, and chart labels had 7 px.

**Cause.** Long words and verdicts could not wrap, and a chart scaled its labels with its width.

**Fix.** On a narrow screen they wrap, and a chart keeps 520 px and scrolls sideways.

**Cost.** A phone shows about two thirds of a chart at once.

**Test.** `web/tests/report.spec.ts`; `report_is_unreadable_on_phone.py`.
