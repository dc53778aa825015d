# PL6: Shaka dated live DASH 70 years early

**Found by** a model tester of players. It also made the latency assertion of `clips.spec.ts` true for any position.

**Cause.** `ProducerReferenceTime` had an ISO 8601 time without a `UTCTiming` child. The time is then an NTP timestamp by the
standard, and Shaka read it as 0.

**Wrong guess.** Adding the child looks right, but by Shaka's source it gives 2084: Shaka adds the date of *media* time 0 to a
position that already counts from 1970. No time that it can parse is right for both Shaka and dash.js.

**Fix.** The time is a true NTP timestamp, so the element conforms. It is outside the range of a JavaScript date, so both players ignore
it, which is right: the manifest's clock needs no offset. dash.js ignores it only if the identifier is not 0, so that is now 1.

**Tests.** `each_live_period_has_a_reference_time_at_its_start`, the upper bound of the latency in `clips.spec.ts`, and the case PL6.
