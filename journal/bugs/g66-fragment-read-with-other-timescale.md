# G66: a refused encoder with another timescale was published in the running one's track

**Found by** a model tester of the gateway.

**Symptom.** After a restart with one rendition fewer, audio was confirmed and published in a video track. A second encoder with another
frame rate displaced a healthy one, and got its section.

**Cause.** `find_owner` read a fragment with the current run's timescale, and compared that time with the other runs too. Once the refused
run's ticks passed the current run's, they looked like a jump of the current run.

**Fix.** Each run reads the fragment with its own section. A refused run with another timescale that is due to send the fragment gets it if
its evidence is stronger. The order is exact continuation, consecutive counters, recent input, and last the delay.

**Failed attempt.** The first version compared any run with another section. A model reviewer showed that with equal timescales a request
continues both runs, so a delay of 0.4 s gave it to the refused one (`requests::late_request_does_not_continue_a_refused_encoder_with_the_same_timescale`).

**Cost.** One more parse of a request's first fragment for each refused run.

**Tests.** `requests::refused_run_with_another_timescale_does_not_continue_the_previous_run` and
`requests::second_encoder_with_another_timescale_does_not_displace_the_first` failed before. `tests/cases/run G66`.
