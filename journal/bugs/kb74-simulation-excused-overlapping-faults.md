# KB74: the relay's simulation excused all lateness under overlapping faults (partly fixed)

**Found by:** A model that listed the documented limits.

**How it showed:** With two or more faults, no delay failed a schedule until the last fault had ended.

**Fix of the checker:** Lateness is excused only while no chain of one or two shields has joined the edge to an origin for the last second. A late part or
confirmation is judged over all of its delay, not only at its end. 66 of the 1,500 schedules with five faults then failed.

| Cause | Change |
|---|---|
| An edge that uses a remote shield also asks one of its region. If that one sent corrupt bytes, it was never blamed, and spoiled every retry until its fault ended. | A shield that may have supplied a corrupt part gets no such fetch for 3 s. |
| A part with bytes from two upstreams counted against the last one, which was often the good one. | Only a sole supplier is ranked down. |
| A corrupt prefetch was repeated only at the next sweep, up to 250 ms later. | The first retry starts at once. |
| An election beside other faults | It is excused, as in the promise. One election alone still is not. |

**What remains:** 46 schedules, in most of which an upstream answers probes but sends media at a tenth of the rate. We traced about a third of them.

- The only alternative is in another region. A hedge waits as long as that would take, so the part is 670 to 950 ms late.
- The peers wait for the same slow origin. A shield that has asked a peer waits 2.2 s before it asks a second origin, and edges then refuse reloads. A shorter wait was not
  tried: it would repeat origin fetches whenever an origin is briefly short of CPU time, which breaks P5a.

The blocking tests run a late schedule again with the old excuse, which it must pass, and allow 7% of them.

**Test:** `corrupt_shield_does_not_spoil_the_fetches_from_other_shields`, and the ignored `known_failures_with_overlapping_faults_pass`.
