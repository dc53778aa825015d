# A test of the rewind queue failed on a busy machine

A model saw `rewind_misses_beyond_the_limit_wait_for_their_turn` fail once. With 10 copies on one core, 6 of 20 runs failed,
each with a reset after the headers. That is the documented answer once a miss has waited 400 ms, so the test was wrong.

It now repeats a segment that was reset 400 ms or more after its request, and still fails for an earlier reset or wrong bytes. 60 of 60 runs passed
under the same load. `rewinds_beyond_the_limit_complete_after_the_earlier_ones` requires in virtual time that no waiting miss fails.
