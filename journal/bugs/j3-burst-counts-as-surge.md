# J3: the burst after a provider's loss counts as a surge

**Found by** a model auditor, and the runs of `cup-final.md`.

**Symptom.** A thread with room for all viewers of the failed provider refuses them for a while. In the event's runs,
viewers resumed after 2.1 s.

**Cause.** The surge detector extrapolates the growth of the handshake queue for 1.5 s. Until it ends, a burst looks like
the start of a surge. `cup-final.md` traces the 2.1 s to the machines' bandwidth, which was not measured again.

**Failed attempt.** Without the extrapolation, the modelled burst was admitted. A real surge was then recognized after 1.2 s
instead of 0.8 s, only once the demand had passed the capacity, and two tests of surges failed. Admitted viewers come
first, so the change was not kept.

**Fix.** The [scheduler](../seniority.md) that replaced that detector counts only new viewers towards a surge. A crowd of new viewers that fits can still be refused, which is L4.

**Test.** `clients_of_a_failed_server_are_admitted_at_once`.
