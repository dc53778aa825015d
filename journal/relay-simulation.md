# A sans-I/O relay under a seeded simulation

## Problem

The relay's bugs are races: a cancellation passes a response, an election makes a healthy origin look
faulty, an edge knows a record before its shield does. A scenario with real processes takes 30 s and
meets one interleaving.

## Options

| Option | Result |
|---|---|
| The whole stack, HTTP/2 included, on Tokio's paused clock | Used for the scripted tests, which run in about 2 s in all. Not used for random schedules: `select!` and hash maps make a run differ between processes, so a seed would not replay. |
| A state machine that takes inputs and the time, and returns actions | Chosen. One schedule (9 nodes, 8 virtual seconds) takes about 20 ms in a test build, so 2,050 fit in every test run. |

The price is a model of the serving side (`tests/simulation/server.rs`), which can differ from the real
shield. The scripted shield tests and the scenarios cover that side.

## What it found

The first run failed 77 of 1,200 single-fault schedules and 107 of 800 five-fault schedules.

1. **Elections caused second origin fetches.** All origins answered "no leader" while a peer still
   looked healthy, so a shield cancelled its held fetches and moved them. The bytes were already on
   their way. A shield now never cancels an open origin fetch. The random scenario found the same bug
   with real processes, 14 minutes later.
2. **So did cold starts.** An edge asked a shield that had no timeline yet, then moved on. The shield
   dropped the fill as unread, and prefetched the part again.
3. **A hedge could replace a healthy origin fetch,** because the 30 ms check of an impaired upstream
   ignored the round trip of a request that had just been sent.
4. **Shields treated "no leader" as a fault at once.** Their probes stalled, so edges judged them
   silent. The worst part delay in an election was 455 ms, 307 ms after fix 1, and 190 ms once shields
   also had 320 ms of grace.
5. Later, limiting a held fetch to one move (against storms) made seed 527 deliver a part 706 ms late:
   the move went to the sibling shield, which was cut off too. Edges may now move twice.

One rule of the checker was wrong. It allowed no further origin fetch after a corrupted transfer, but
corrupted bytes lose the whole fill, including a healthy origin's remainder. A first correction excused
every resumed transfer, which was too broad and still missed corruption relayed by an honest peer. The
rule now allows exactly one more fetch for each transfer that carried a wrong byte, as P5a does for a cut
one.

## What it missed

It has no CPU limit and only 2 edges, so it saw none of the amplification in
[relay-storms.md](relay-storms.md). It also missed a streaming regression: a shield that waited for the
record before it opened a fill held back bytes that had overtaken the record on a capped link. The
`shield-faults` scenario reported that as D2 on its third seed.

## The edge's logic

The simulation ran the relays, and stood in for freshness with a limit on the age of confirmations. The read
barrier, the lister and the edge's admission did not run, and nothing judged the shield's queue.

| Option | Result |
|---|---|
| Call `rules.rs` from a model of the worker | Not built. Which requests need a barrier, and when waiters are decided again, would be the model's code. |
| Drive the real worker and lister through `Handler` and `Responder` | Chosen. It needed the time as an argument, and a relay handle and a mailbox without threads. A schedule takes about 35 ms, or 200 with a surge. |

Viewers send HTTP requests and judge the bodies by the publisher's record. 1,100 schedules have them.
`experiments/simulation-mutants/run` breaks one line of the product at a time (it ran at 307bae0):

| Mutant | Reported by |
|---|---|
| No read barrier; a confirmation covers unlisted parts | `NoStepBack` |
| Confirmations valid for 3 s | `ServedPlaylistIsFresh` |
| A stale edge keeps holding | `RequestIsAnswered` |
| 400 or 404 without a barrier | **Survived**: no viewer was ever ahead of its edge. With one that asks the other edge for a named part, `RefusalIs503` in 19 of 400 schedules. |
| An edge is never full; it refuses its own viewers | `EdgeAdmitsItsCapacity`; `RequestSucceeds` |
| A shield ignores its window, or priorities; it never sheds | `ShieldAdmitsByPriority`; `ShieldDecidesInTime` (since replaced by `ShieldQueuesOnlyWhenFull`) |

The first runs failed, and each cause was in the new rules or in the model:

| Failure | Change |
|---|---|
| Hints were held for up to 2.6 s, and reloads for 1.7 s, by an edge without a path | Our limit of 1.5 s was in no promise. It is now 6.5 s for parts, as in P3b, and 2 s for reloads, the limit for resuming. |
| A corrupt upstream made an edge reset or refuse a part that it had not named | Allowed, as in P2d, in schedules with corruption only |
| Slow start-ups and hedged rewinds in a surge | Only rewinds during the surge occupy a shield for 400 ms. A surge counts as a fault for an edge's repeated transfers. |
| A live part was 992 ms late (seed 50041) | The model had asked for the newest part at rewind priority, which an edge never does. |
| A cold edge's backfill waited 750 ms twice (seed 50021) | The model lost the permits of a client that died. We first blamed the product's priorities. |

One limit is real. Parts stream before their checksum is known, so if an upstream's *memory* is corrupt, a
viewer can get a wrong prefix before the reset. It never gets a complete wrong body.
