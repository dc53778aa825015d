# KB26: a step back inside a run got 409 for good

**Found by** a model that listed the faults which the documents admitted.

**Symptom.** An encoder that derives its segment and `mfhd` numbers from its clock has no rising number when that clock steps back by a few seconds. Its media
conflicted with the stored samples, and each later fragment continued a conflict, so it got 409 `run_reused` until it restarted.

**Fix.** Other samples at a known time are no late copy. They are no restart under the same name either if they lie further into the run than a new encoder can have got, and
no section was uploaded again. Such a key frame waits like any unproven step. If the old timeline continues meanwhile, it is a second encoder's, and is refused.

**Test.** `step_back_inside_the_run_needs_no_rising_number`.

**Cost.** A second encoder under the same name whose section the gateway never got, and whose first request follows the first encoder's last, is now published
with the first one's section. The stream pauses for 3.5 s at such a step.

**What remains.** The gateway compares samples for 2 minutes, so a larger step that stays inside the run still looks like late media. So does one to near the run's start.
