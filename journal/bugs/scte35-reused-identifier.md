# A second break with the same SCTE-35 identifier was dropped

**Found by** a model tester of the clients: a start 1.5 s after the first, and after that break's end, was never listed.

**Cause.** Two starts, or two ends, with one identifier counted as repetitions whenever their dates were within a target duration.

**Fix.** From rule version 4 on, they are distinct if the opposite signal lies between them.

**Test.** `identifier_of_an_ended_break_can_be_used_again_at_once`.

**Cost.** A standby's copy of a break is listed again if the two encoders' dates differ by more than the break lasts.
