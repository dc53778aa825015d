# K13: the fleet accepted another track's bytes

Found by a model tester of the checker.

**Symptom.** A segment spliced from two renditions, another stream's parts, HTML as an initialization section, and a
wrong prefix followed by a 503 passed.

**Cause.** Only a body's last payload was compared, never by seed, and each failed attempt replaced the remembered
prefix.

**Fix.** All payloads must have the track and seed of their initialization section. Every distinct incomplete body is
kept until a complete one arrives.

**Cost.** None.

**Tests.** `tests/cases/run K13`, `media_of_another_stream_or_without_its_initialization_section_breaks_p1a`.
