# G84: a confirmed frame between two stored parts was in no recording

**Found by** the ingest simulation, in one of 50,000 new seeds (6,100,031,204).

**Symptom.** A gateway lost one frame with its disk. The frame before it was declared twice as long, so the recording had no hole. A second gateway had confirmed that frame, and dropped it as stored.

**Cause.** A reply has only the last sample of each part. The gateway took a fragment for stored if a later one of its sequence had the next part's last sample, although that part began after it.

**Fix.** A fragment that lies wholly inside the previous sample's declared duration is compared with the part's bytes. If it is missing there, it is stored in a source of its own.

**Wrong guess.** Restricting that to fragments whose `previous_sample` ends a stored part. That field is empty after an overlap.

**Test.** The seed, in `fragment_that_an_overlap_hides_is_not_confirmed_without_being_stored`.

**Cost.** One more request for such a fragment, at a gateway whose copy another has stored first.
