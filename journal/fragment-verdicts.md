# A verdict for each fragment

## Problem

The first segmenter returned `None` for a fragment that it could not number, in five places, and the request got 200.
It also published a restarted track first and took the parts back later. Most of the G entries are such cases. This
entry supersedes the description of the segmenter in [gateway.md](gateway.md).

## Decision

Everything that can fail happens while the fragment waits in its request: finding its encoder run, its turn and its
clock. Numbering and forming parts come after the verdict and have no error path. The cost is that a doubtful
fragment delays its track, by up to 3 s in the usual cases.

| Option | Verdict |
|---|---|
| Begin a period at every doubt | Rejected. One late request would interrupt all tracks, and old media would follow newer. |
| Refuse every doubtful fragment | Rejected. ffmpeg never resends, so a refusal is a loss too, although a visible one. |
| Identify a run by its connection | Not possible. ffmpeg opens one for each segment. |

## What the seeded encoders found

`segmenter::tests::property` has one test with faults that lose nothing, which allows no refusal, and one that adds
lost, cut and late requests, a full spool and gateway crashes. The counts are for the second, and each row includes
the rows above it.

| Change | Failing seeds |
|---|---|
| None | about 100 of 1,500 |
| A live encoder cannot be early by its own clock; a refused dependent fragment does not use up the section; the model's runs last longer than its delays | 25 of 1,500 |
| The model resumes a long request with its latest fragments, not from its start | 11 of 1,500 |
| A fragment cannot claim a section that arrived after it; a refused run is followed across its holes | 3 of 2,000 |
| Refused requests are remembered; restored audio is not cut early | 0 of those, but 9 of the next 6,000 |
| A run's clock follows only drift; the previous run is stored too | 18 of 8,000 |
| A replaced run explains only fragments that are at most 15 s late | 3 of 8,000 |
| A request's first fragment starts a part; the model's delays of one request no longer add up beyond 10 s | 0 of 8,000 |

The fixes were fitted to those seeds. On the next 6,000, the final code fails 10, none of them diagnosed. Six publish a
segment with another run's section: 9415, 9533, 11069, 11542, 11766 and 12961. Three give a published position other
bytes, which the origins would refuse: 8858, 11030 and 13204. In 10747 a track keeps getting 412. The first test fails
in 12743, with one refusal.

Three of those changes narrowed the model, because its input held no evidence. With runs of 5 s and delays of 8 s, an
old request arrives exactly when the new run is due to send the same timestamps. And a long request that is repeated
from its start equals a restart on identical content.

Storing the previous run first made things worse: it attracted the fragments of a third run whose section was lost.

The test has no standby and no origins. `simulation::tests` covers those from the spool on, so no seeded test runs
the segmenter and the forwarder together.
