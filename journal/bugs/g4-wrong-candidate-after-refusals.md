# G4: the wrong candidate was left after a series of refusals

**Found by** the gateway's simulation. In 12 of 8,000 seeds without run names, a request was taken for another run's although the checker had no proof that the two
look the same. A trace of each decision showed that seven had been refused rightly for seconds, and were then accepted on false evidence.

| Seeds | The false evidence | Fix |
|---|---|---|
| 7004249 | The new run's MPD went to the old run. A refused request counts only after its wait, so its sender had seemed silent. | Such a sender counts as starting for one more wait. |
| 7000796 | A section expired because a refused request counted as the predecessor of the next, although the `mfhd` numbers showed shorter fragments. | The numbers must fit. |
| 7003353, 7003438 | Two encoders were over 4 s apart, so no two recent requests had the same time, and only one seemed left. | Requests with different delays show that both run. |
| 7003717, 7001009 | A late request went to a section without media, because the other section had expired. | It is refused if it can be that one's start. |

The test is `requests_in_doubt_at_a_fixed_url_stay_refused`.

**Cost.** The passing seeds confirm about as many samples as before: 9,222,662 against 9,234,260. A request that is on time for a single section is not affected.

**What remains.** On 8,000 new seeds from 9,000,000 the fixes show no gain: 9 seeds have such a request, against 8 before, and 15 break a safety property, against 13.
Three of the four new ones have the random planner, and 9003489 is not traced. So the twelve had more causes than these four, and each further sample has others.
Five of the twelve still fail. In 7006733 an old run's section arrives 6 s late, just after its successor's, and equals a change of section.
In 7006057 and 7002818, two encoders start within one segment of each other. 7006083 gives a stalled request the right section and the wrong run. 7000821 is not traced.
