# G83: the tracks of one encoder stayed in two runs

**Found by** a model's audit with real processes. An encoder with a fixed URL restarted while its gateway was paused for 8 s. Viewers got only its audio or
its video until the next restart, and every request got 200.

**Cause.** Only arrival times connect the tracks of an encoder without a run name. After a pause, the sections of both starts are read at once, so a track can
join the old run's other track, or begin a run of its own. That decision was final. An earlier attempt with 500 scripted orders found nothing, but
3 of 8,000 simulated seeds have it: the simulation had counted them among the seeds with unpublished media.

**Fix.** Nothing can be decided better at that moment, so the gateway corrects it later. When each track has exactly one running sender, and those are steady,
in step and in several runs, a track moves at its next key frame to the run that has room for all. That also works inside a long request.

**Test.** `all_tracks_of_an_encoder_at_a_fixed_url_are_published_in_the_end`.

**Cost.** The seconds before the move are only recorded for one of the tracks. A random planner can publish them later, which is the likely cause of 7 more seeds of 24,000 that
break a safety property with it. With the real planner alone, one more did (9003489), and is not traced.

**What remains.** If the two starts have different sections and no MPD, nothing shows which is the later one's, and its media gets 409 until it restarts (8005466).
