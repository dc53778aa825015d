# S18: a writer's media got another writer's initialization section

**Found by** a model tester of the origins. After 16 other writers had sent a section, the owner's segments were listed
with the unnamed one.

**Cause.** The oldest section was evicted even if it was in use, and a writer without one fell back to the unnamed
section.

**Fix.** The sections of the lease holder, of the track's owner and of the unnamed writer are never evicted. After any
eviction, the fallback is off for other writers, because an evicted standby would otherwise get the wrong section at its
takeover. Refusing a 17th writer was rejected: each encoder restart has a new name.

**Cost.** Such a writer gets `missing_init`, and must send its section again.

**Test.** `further_writers_never_replace_a_writers_initialization_section`.
