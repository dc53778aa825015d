# Version 4 beside release 0.3.0

## The problem

Release 0.3.0 was followed by a large change that treated version 3 as unreleased, and by fixes that change what commands do. A
model's audit of that change found these breaks. Each would have stopped a rolling upgrade, or changed a replayed timeline.

| Where | Break | Remedy |
|---|---|---|
| Log messages | Two required fields were gone, and `Proposal` was renamed | They are sent again. A follower echoes an old leader's `early_commit_index`, which that leader's reads need. |
| Parts between origins | Another body on the same path | A path of version 4, chosen by the connection's version |
| Snapshots | Packed pages | No page is packed before the state has version 4 |
| Feeds | Another request, and an edge that unloads streams cannot apply a whole feed | The subscription is a second message. An edge mirrors an old shield's feed, and runs the server's filter on it. |
| Load reports | Other fields, so old edges would have seen each upgraded edge as down | Both ends translate |
| Periods after a hole in the video, subtitles, event tracks | Other effects of the same commands | `RuleVersion` |

## When the rules change

| Option | Result |
|---|---|
| A version in each entry | Ticks and plans of one stream would alternate between two sets of rules. |
| A field in a branch's first entry | Release 0.3.0 ignores unknown fields, so it would misread the log instead of refusing it. |
| An entry that the leader proposes | The leader may not have heard from the third origin since its start. |
| An entry that any origin proposes (chosen) | The last origin to be upgraded proposes it before it serves. A new cluster needs all three origins anyway. |

An origin that a forced recovery has left out still counts, because it may return. The status names it.

## How the old rules are tested

A copy of 0.3.0 was patched to write each call of its `Sequencer`, with the outcome and the records, during its own tests: 433 traces.
Those below 320 kB are the fixtures of `crates/storage/sequencer/tests/version_3`. They also compare the final state, and that found what
the records did not: the subtitles' new hold timer ran under the old rules too. It had no effect there, but an origin with a snapshot
from 0.3.0 would have had another value than its peers at the change to version 4.

The reverse was checked once: 982 traces of the new tests and planner, with the rules of version 3 as the default, were replayed by 0.3.0.
All gave the same records and state, except two whose tests select version 4.

The origin's test replays the log of a real cluster of 0.3.0 to that cluster's snapshot. `rolling_upgrade.py` upgrades ten running nodes.
In three runs in the documented order and one in the reverse, nothing was lost, and no viewer waited for over 0.8 s.

## Cost

An edge behind an old shield holds all streams once for each followed shield, until the shields are upgraded. Origins pack no pages
until the last one is upgraded. A new cluster's start takes one more commit.
