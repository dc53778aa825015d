# OR3: a repeated discontinuity discarded confirmed cues

A model tester of the origins delayed one copy of a discontinuity until after the cues. The copy counted as harmless, but raised the
writer's term, to which the cues belonged.

A harmless discontinuity is answered without being applied. See `or8-first-discontinuity-twice.md`.
