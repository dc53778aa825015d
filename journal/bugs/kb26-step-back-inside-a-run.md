# KB26: a step back inside a run got 409 for good

**Found by** a model that listed the faults which the documents admitted.

**Symptom.** An encoder that derives its segment and `mfhd` numbers from its clock has no rising number when that clock steps back by a few seconds. Its media
conflicted with the stored samples, and each later fragment continued a conflict, so it got 409 `run_reused` until it restarted.

**Fix.** Other samples at a known time are no late copy. They are no restart under the same name either if they lie further into the run than a new encoder can have got, and
no section was uploaded again. Such a key frame waits like any unproven step. If the old timeline continues meanwhile, it is a second encoder's, and is refused.

**Test.** `step_back_inside_the_run_needs_no_rising_number`.

**Cost.** A second encoder under the same name whose section the gateway never got, and whose first request follows the first encoder's last, is now published
with the first one's section. The stream pauses for 3.5 s at such a step.

**A step of over 2 minutes** exceeds the gateway's memory of samples, so the origins find the conflict. That marked the track as having two encoders, which forbade the step.
A conflict so far back no longer does, and the requests after a waiting step wait too. The first segment still gets 409. The test is
`step_back_of_minutes_inside_the_run_needs_no_rising_number`.

**What remains.** A step to near the run's start sends the same requests as a second encoder that reuses the name, and whose section was lost. One to a time that has left the window
cannot be compared with anything, so it equals a late copy.
