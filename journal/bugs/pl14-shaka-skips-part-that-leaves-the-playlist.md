# PL14: Shaka skips the rest of a segment whose parts leave the playlist (open)

**Found by** the lead model, after the step "scheduled end" of `clips.spec.ts` had failed once on overloaded cores. Shaka's last played range began 4 s late.

**How it shows.** Of 36 repetitions on overloaded cores, one skipped 1 s. Shaka had loaded five of a segment's six audio parts when a reload arrived, and continued with the next segment.

**Cause, inferred from its requests.** The clip begins 8 s before the live edge, so Shaka loads by parts the oldest segment that has any. A reload that no longer lists them ends that segment for it.
Any playlist drops parts at some age, so only the time that Shaka spends in that segment matters. We tried no fix, and left the test as it is, so it can fail on a machine that is short of CPU time.

**A fault of the test.** If the browser takes over 8 s to open the player, the clip has ended and has no earlier segments, which the step does not expect.
