# TS1, TS2 and TS3: an edge with room refused viewers

**Found by** a model tester of the [changed admission](../admission-margin.md), which had caused all three. No release has them.

| ID | Trigger | Cause | Fix |
|---|---|---|---|
| TS1 | Three downloaders fill the link. | Their work counted as startups, which a saturated thread and any departure turned into established work. | That needs 32 connections, of which few are established. A departure counts for at most 5 s of a viewer. The least limit of 32 holds until the thread is saturated. |
| TS2 | One refusal beside a proxy | Every admitted connection then got the mean weight, which caused the next refusal. | Only a shared connection does. |
| TS3 | A client opens 500 reloads on each new connection. | They counted as 125 viewers at once. | In its first second, that weight refuses only clients that resume. |

A connection's allowance also grew with its own usage, through the mean for each viewer. It now follows the median.

**Tests.** Five in `scheduler::tests::proxies`, from `few_downloads_that_saturate_the_thread_refuse_nobody` on, and the cases.
