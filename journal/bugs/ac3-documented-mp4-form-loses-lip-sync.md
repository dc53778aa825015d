# AC3: the manual's second ffmpeg command shifted the sound

**Found by** a model tester of the clients. With a source whose audio begins 1.5 s late, the sound was 1.5 s early for the whole run.

**Cause.** That command lacked `+frag_discont` and `-avoid_negative_ts disabled`, so each track began at time 0. The gateway's message for a negative
time advised `make_non_negative`, which shifts each output by itself too.

**Fix.** The command has both options, and the message advises `-output_ts_offset`. **Cost.** None.

**Test.** The case AC3, which reads the options from the manual.
