# Loosened tests and promises

**Problem.** Between 0.2.0 (e4783e0) and 0.3.0, tests and promises were loosened, mostly after they had failed. A model that wrote neither
the code nor those changes went through them. The rule: restore each expectation, and list its bug if it fails, unless two histories are shown
that no implementation can tell apart.

**Method.** The scripts ran against one release build of 0.4.0 in development, on 2 cores of a machine with a load average of 90 to 150.
No Rust test was run. Where a strict script fails, it is an `open` case. Its loose form remains as a `fixed` case with an `--allow-...` option,
so that it still guards the earlier fix. Without the option every script is strict.

| ID | What was loose | What was done | What remains |
|---|---|---|---|
| KB60 | Five cases accepted "recorded" for "published". | G58's clock jump is strict, and passed 7 of 7 runs. The strict successors of G19 (KB15) and G32 (KB16) pass, the latter also from 0.1.0. G20's deleted script is back, and passes: its audio is published in another track. | Two are open. KB15: a takeover leaves 2 confirmed segments of a trailing audio track as gaps, where 1 is allowed, although the standby has them too. KB17: HEVC for an H.264 track gets 200 in an outage. The independent takeover keeps its allowance, for [reason 1](#histories-that-cannot-be-told-apart). |
| KB61 | Six cases accepted 409 `ambiguous_run` without run names. | All are strict. The second timescale passes (5 of 5, but [see below](#wrong-media-on-overloaded-cores)). The four with scripted encoders pass with run names. | Five are open as KB27. In three, a second encoder's burst gets the healthy one refused, often for good. A restart with a burst loses up to 6 of 8 segments. ffmpeg's restart lost one segment in 1 of 3 runs, on overloaded cores. |
| KB62 | The ingest simulation's checker was relaxed about 15 times. | Read only. The manual no longer calls the exemptions undecidable, and two were removed before. Without run names, each exempt upload now needs a proof. | **Not restored.** [Its journal entry](ingest-simulation.md) gives two histories for the overlapping runs on one gateway, the standby's burst, and the random planner's two orders. It gives none for media that expires at a cut-off gateway, for the segment in which a silent track resumes, or for media that was due in that silence. Property 6 checks only the tracks that all rival runs share, which can be none. |
| KB63 | 250 seeds, no failing seed in a test, and few kinds of input. | Read only. Four ranges of 250 seeds run with names, with ladders, jumps and steps. Seeds that failed are regression tests, or are in two ignored tests that the known issues cover. | Properties 4 to 7 are ignored without run names (KB14). An ignored test does not report that it has begun to pass. There is no HTTP. **The mutations were not run again.** |
| KB64 | `scripts/test` runs no scenario or case, and the conformance suite only untimed. | Nothing. Real-time tests would fail it by chance. | **Unchanged:** 8 modules and 21 cases run only in `scripts/test-timed`. Nothing that blocks a change judges clips, DASH, cues, substitutes or the list of tracks under random faults. |
| KB65 | The scenario tests use `--light`, and accept void runs. | Two scenarios now also run with all their gates, as cases. | **Unchanged** for the others. It matters: `origin-power-cut` misses its own gates at full load (EV3), which `--light` does not judge. |
| KB66 | Four promises were narrowed. | P2c has its text of 0.2.0 again, without the exception for subtitles. The 404 after a power cut of every tier is listed (O54). | The rebooted origin in "Path" and the cancelled hint stay, for [reason 2](#histories-that-cannot-be-told-apart). The 404 after a loss of parts needs more than one loss, as in 0.2.0. No scenario checks P2c for subtitles. |
| KB67 | Scenarios waive checks, or raise limits. | Both `origin-*` scenarios judge D3 and `on_time_percent` again, and are open cases of EV3. | `on_time_percent` passed 5 of 5 runs. D3 passed 2 of 5: the power cut had 95.3% (void) and 97.7%, and the reboot 42% (void). The waivers of D4, of acknowledgements and of resuming stay, because ingest is down for longer than those limits. **The `sites-*` scenarios were not judged:** two runs on 2 cores were void, and a third was stopped. |
| KB68 | Packet links check no P5b, D1 or D2, and P5a by bytes. | Nothing. | **Unchanged.** It needs a tap that decrypts. docs/scenarios.md states it. |
| KB69 | The checker's tolerances. | Read only. | **Unchanged.** docs/checker.md states them. P3a promises no 404 for media that another edge has named, so the 3 s of 503 contradict no promise. The refusals that overlap a shield's `Retry-After` do go beyond P3a, which excuses only the shed request. |
| KB70 | Open identifiers could be only in docs/players.md. | Checked: docs/known-issues.md names every open identifier. | The runner would still accept one that is only in docs/players.md. |
| KB71 | `idle` cases run only by identifier, and T23 allows a freeze of 6 s. | Checked: the limit of 4 s is in T22's open case, for hls.js and dash.js. | `scripts/test-timed` now runs the `idle` cases too, one at a time. Shaka with DASH is judged only at 6 s. |
| KB72 | Eleven expected failures went with the code that they tested. | Searched for successors, by name. G20 has a case again. G3, G4, G7 and G48 have the simulation's properties and cases. C3 and R41 have `playlist_keeps_its_start_on_any_connection_and_at_a_cold_edge`, M2 `short_part_takes_the_long_frame_that_follows_it`, and J3 `clients_of_a_failed_server_are_admitted_at_once`. | **The old tests were not ported,** so equal strictness is not shown. No successor was found for G53 with a cut-off gateway, or for G58 with a run that continues through a partition. The entries of J3, C3, R41, G20 and G53 in `bugs/` cite deleted tests. |
| KB73 | Three other checks. | `init_change_drops_segment.py` uses run names, with the section in each request as documented, and now checks every section. `corrupt_spool_header.py` is back with its header field, and allows no loss, where it allowed two segments. `gateway_restart_forgets_track_shift.py` had also opted out of run names. All pass. | A corrupt header that the copy repairs is not counted as a failure (open as KB1). A drained edge as the last pathway was documented in 0.2.0, where the old check failed too. The new check does not look at the first variant, which players without steering take. |
| KB74 | The relay's simulation. | Not part of this review. | |
| KB75 | The exit status of the ingest histories is no verdict. | One run, `ingest_history.py --seed 1 --duration 30`, had no finding. | **Unchanged.** `unpublished` still covers the open KB15 and KB17. `ingest_history_ffmpeg.py` was not run. |

One further loosening turned up. `refused_init_stops_running_track.py` no longer demands 409 for an audio section under a video track's name. It stays,
for reason 3.

## Histories that cannot be told apart

1. **A takeover between independent encoders skips the rest of a segment.** In one history the active encoder finishes segment 5, and in
   the other its gateway dies after half of it. They are equal until then, so low latency requires that half to be published in both. In the second,
   the standby's other half cannot be decoded without its first, which would repeat media. So the old expectation, every position exactly once,
   required undecodable video. The case allows less than one segment, which must be recorded.
2. **A rebooted origin beside a stopped one.** Origin A is down, B has rebooted, and C has lagged. In one history B's disk is current. In the other it
   is an earlier snapshot, and A and B have acknowledged parts that C never saw. B and C hold the same bytes in both. A live playlist would be stale in
   the second, and an upload would reuse a URI, so they must wait for A. Likewise, once all origins have rebooted, a hinted URI may have been served with
   other bytes, so it must be refused.
3. **An audio section under a video track's name.** One sender is a misconfigured second encoder. The other is a restart without video, whose tracks ffmpeg has
   numbered, and which must be published (N10). The request is the same.

## Wrong media on overloaded cores

One batch ran eight clusters at once on the 2 cores. Without run names, `second_encoder_with_another_timescale.py` then published the second encoder's media in 2 of 2 runs,
once with the first one's media under the second's section. `restart_burst_ends_at_previous_run.py` published a wrong section in 3 of 8 streams.
The loose forms forbid that too. With at most five clusters they did not show it, in 5 and 4 runs. That is G4, with a shortage of CPU time as the only fault.
