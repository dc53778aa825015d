# J10: documents that disagreed, or were weaker than the requirements

A model listed 8 weaker statements (WK) and 15 contradictions (CT) in release 0.1.0. Another model checked each against
the present text. No promise was changed to match the system.

| Row | Subject | Resolution |
|---|---|---|
| WK-1 | Late duplicates; served uncertain uploads | Both are in docs/promises.md. Scenarios do not check the first; the cases of C1 do. |
| WK-2 | Returning viewers, jumps to live, media time | All are in P2a and P2b. The checker compares dates, and says so. |
| WK-3 | Any overload excused a 503; a viewer's link | P3a and P3b have the strict text, and [the checker follows](k4-wide-exceptions.md). |
| WK-4 | Stable storage, repair, a loss and a restart, the window | Listed under P4. |
| WK-5 | What a fetch is | Defined in P5a. One more fetch for each cut transfer stays: without it, P4a could not hold. |
| WK-6 | The viewer's Retry-After; 2 s after an overload | The first is in P5b, and the 2 s are gone. Pre-loading and links below the ladder's rate stay unchecked, which is a limit of the checker and not of the promise. |
| WK-7 | D1 to D5 | D1 covers slow waiters. D1, D2 and D5 cannot be waived, and D3 and D4 only after a total outage. D2 is still sampled at edges. A part that never existed is not due. |
| WK-8 | Host stalls, void runs, viewers of a failed edge | A void run does not pass. Those viewers count for D3 and D4. P4b keeps 100 ms, the precision of a fault's recorded times. |
| CT-1 | Size of ingest headers | Both pages say 16 KiB, and 64 KiB on a gateway. |
| CT-2 | A restart during a loss | The system was fixed: ingest resumes after a restart of the process. After a reboot only stored parts are promised, and served. |
| CT-3 | `recover` reused URIs | The system was fixed: it begins new epochs. Restores from backups are O19. |
| CT-4 | An origin's new address | Both pages say that running nodes reload it. |
| CT-5 | Gaps | The promise stays. The README lists the bugs that cause gaps, and the 442 of the event. Gaps that an encoder causes are declared. |
| CT-6 | A second origin fetch | P5a stays, and the checker reports it. If no shield holds the part, P4a and P5a cannot both hold, and the shield fetches again. The README's limits now say so. |
| CT-7 | Listing before holding | docs/playback-api.md now names the backlog as well as unprefetched streams. P3a binds both. |
| CT-8 | 404 and closed connections | docs/promises.md defines a valid request: a declared gap has no media. Connections that an overloaded edge closes stay a bug, among the E rows. |
| CT-9 | Upgrades | The version is 0.2.0, and docs/operations.md points to the changelog's steps. |
| CT-10 | Emptying a data directory | The runbook forbids it for one that still exists. |
| CT-11 | A node's counters | docs/promises.md says what the harness asks of nodes. |
| CT-12 | What an edge can do | docs/security.md lists what its secrets cannot do, and names load reports and playback tokens. "Cannot change the cluster" was never true of those two. |
| CT-13 | Stream limits | The README has both. |
| CT-14 | `--json` and `--config` | docs/operations.md names the exceptions, from each command's help. |
| CT-15 | One shield | docs/resilience-shield.md says that this is fewer than a deployment needs. |

## Text that changed since 0.1.0

| Statement of 0.1.0 | Finding |
|---|---|
| An encoder's restart gives one discontinuity | Unchanged, with no exception for a standby. In one scenario run each, the active one of two encoders was down for 0.3, 1 and 2.5 s, and the stream had exactly one. |
| One dead track causes no takeover | **Weaker, as a recorded cost.** The active gateway now pauses so that the standby can publish the track, which it had confirmed. The changelog has the pause and the takeover. |
| The standby takes over when the next part is overdue | It now waits for the next *upload*, which is the same for an encoder that uploads parts. It waits up to 5 s longer after an outage of the origins. That cost was missing from the changelog, and is now in it. |
| A plain reload includes everything committed before it | **Weaker on paper.** An edge without a path serves an ended playlist after its stream's deletion. 0.1.0 did that too, and also for the stream's name (C4). The playlist is final for its epoch, and P3b's 503 is for live streams. The changelog now says so. |
