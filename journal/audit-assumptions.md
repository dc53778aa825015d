# Audit of assumptions, and review of changed tests

A model that wrote none of the code read the product crates against the specifications and against the
source of the libraries and clients. It then reviewed each change to a fault test or to the judging.
A result comes from reading unless it says that something was run.

| Source | How it was used |
|---|---|
| draft-pantos-hls-rfc8216bis (May 2026) | Sections 6.2.5 to 6.3.4 opened; the tags from a summary |
| h2 0.4.21, hyper 1.13.1, rustls 0.23.49 | Defaults, limits and the kernel connection API opened |
| hls.js 1.7.5, Shaka 5.3.8, dash.js 5.3.0, ExoPlayer | Excerpts opened: deltas, reload errors, periods |
| ffmpeg 5.1.9 | Run, and `http_shutdown` opened. The muxers' source was not. |
| RFC 9113, 7541, 9112, 8446, 8673 | From memory |

## Faults found and fixed

| Fault | Evidence | Fix | Test |
|---|---|---|---|
| The gateway dropped pipelined uploads once their client had exited: hyper stops at the first failed write | Run: with `-http_persistent 1` and a paused gateway, none of 12 s was published. Without the option, all was. | Such writes are discarded. The same run publishes all audio and 8.7 s of video. The remainder appears never to leave ffmpeg's socket: a 60 s input stops at the same video part. | `pipelined_uploads_are_handled_after_their_client_has_closed` |
| Fragments with a base data offset were accepted, but are unplayable | Run: `-movflags frag_keyframe+empty_moov` sets that flag, and ffprobe reads no frame from such a fragment by itself | 400, naming `+default_base_moof` | `fragment_with_a_base_data_offset_is_refused` |
| A cold edge served a static DASH manifest with only the last 38 s of an ended stream | It ignored missing history, and players never reload a static manifest | The request is held | `cold_edge_renders_the_whole_window_or_nothing` |
| A DASH period changed its `id` and `start` when it became the oldest, and on a cold edge | Shaka and dash.js match periods by `id` | The timeline keeps each period's first header. A stable `id` alone was rejected: dash.js counts segment indices from the period's start. | The same, and `later_period_keeps_its_attributes_when_it_becomes_the_oldest` |
| A corrupt copy that a compaction found was dropped and never repaired | Only direct reads requested a scan, and the scrub visits only indexed copies | The store counts drops, and repair follows the count | `corrupt_copy_that_a_compaction_drops_is_counted` |
| A peer's read error, such as EMFILE, became 404. A refilling origin could count the part as lost and report ready. | `read_local_part` discarded the error | 500 | None: the harness cannot fail a read |
| Recovery could last for ever | Each report raised the target, every 20 ms. With continuous writes and a slower fsync, the disk never reached it. | The lowest report since validation counts | `recovery_ends_although_the_peers_stay_ahead_of_the_disk` |
| A replica that needed a snapshot could not get one while its link to the leader was cut | Only messages took the detour | It asks the third replica | `snapshot_comes_from_the_third_replica_while_the_link_to_the_leader_is_down` |
| Slow readers of distinct old segments could keep unbounded memory | The limit was per connection, and evicted parts stay alive while a response refers to them | Parts count until their last reference goes. Rewind misses get 503 beyond the limit. Summing the connections' queues was rejected: it counts a live part once per viewer. | `evicted_parts_that_readers_still_hold_stop_rewind_misses` |
| The edge sent no TLS alert after a bad record or the client's close_notify | RFC 8446, 5.2 and 6.1 | 5a2e7da | `close_notify_is_answered_with_close_notify` |
| A node froze when nobody read its standard error | Missed by this reading; the black-box audit found it | Logs pass through a bounded queue that drops lines | `audit/run --only blocked_log` |

## Assumptions that hold

| Area | Checked |
|---|---|
| Consensus | A term has one candidate, and a restart never leads in the same term again. A vote is granted only once the term is durable. An entry commits only with one of the current term, and only on the leader's disk too. An acceptance or a vote from a disk that is lost afterwards is covered by the peers' reports. Reads need two replicas in one term after their start. No order of messages was found that loses a committed entry with one loss at a time. |
| Log files | Snapshot before compaction, rename before the directory's fsync, replacement after a failed fsync, torn tails |
| Parts | Two fsyncs precede the proposal. A part is indexed only when durable. A failed fsync retires its file. Pins outlast their proposals, also across a restart. A write during a collection survives it. A compaction syncs before it deletes. |
| TLS | Sequence numbers are reused only for records of which the socket took no byte. KeyUpdate follows a partly written record and precedes the backlog. Keys change after 2^23 records, a limit that rustls leaves to its caller. rustls refuses a key update in TLS 1.2. |
| HTTP/2, HPACK | Refused blocks are still decoded. Table updates, integer and Huffman limits, window overflow, CONTINUATION and reset floods, and the two-step GOAWAY are right. h2's budget for small DATA frames is half the connection window, which covers the log's messages. |
| HTTP/1.1 | A request with a body closes the connection. A body never ends by a close alone, also in HTTP/1.0. |
| HLS | Blocking reloads, rollover, the Advance Part Limit, the skip boundary, ENDLIST and hints follow 6.2.5 and 6.2.6. hls.js and ExoPlayer restore skipped discontinuities from their earlier playlist. |
| Ranges | An open-ended range follows RFC 8673, and a range is served only from verified bytes |
| Panics | None was found that a viewer's or an encoder's input can reach |

## Known deviations that remain

| Deviation | Consequence |
|---|---|
| A part that takes over 100 ms to reach an edge is streamed, against 6.2.6 | D2 requires it |
| A segment outlives its entry in the rewind playlist by five target durations, not by that playlist's length | 6.2.2 would double the storage |
| RFC 9218 priorities are ignored | Small bodies go first instead |
| A client that closes its sending side cancels its held requests | No player is known to |
| An origin that restarts while another is down waits for it, or for `livetier recover` | By design: an old disk cannot be detected |
| After a forced recovery, a running edge may keep listing a lost part | The documented step, to create each stream again, clears it |
| A padded track cannot rejoin while it trails the others by a whole segment | It stays a declared gap until it catches up. Pausing the padding would need a rejected command to change the state. |

## Review of changed tests and judging

It covers the commits up to f2651e1, without `audit/`.

| Commit | Change | Verdict |
|---|---|---|
| 444db21 | A backlog of sockets under 200 ms no longer counts as the fleet's scheduling lag | Right. Fewer runs are void, but the backlog counts against the product, and the fleet's manual says so. |
| 7955e4d, da6b610, e490d64 | A stall or a move during an edge's silence is attributed to that edge, at last after one part of silence | Right, but only because of `split_cohorts`. The fleet now marks nearly every stall so; the checker returns each to the gate unless that edge had an injected fault within 2 s after or 5 s before it. |
| d447c57 | A reset counts as shedding in a scheduled overload; transfers before the run are not timed | Right: P2d allows a reset after the headers, and P5a still counts those transfers |
| 465af9f | No P5b on a link below the ladder's rate | Right: that is no path, and the tap cannot time the shield there |
| fae483c, 574e344 | Slow proxies void a run; a quick second fetch and an audit's timeout are timing violations; a fetch up to 1 s after a cut may be retried | Right: a void run with a violation still fails |
| c3afc7d | A void run that met every limit exits with 0 | Acceptable: the capacity benchmark reads the verdict |
| 5fee0f9 | D2 skips resumed fetches; a paused viewer's 503 counts from its arrival | Right: P3b excepts the time in which a viewer does not read |
| d03bd26, b157e44, d34731c, d54748a, 738f6d5 | Narrower exceptions, new gates, a longer window | Stricter |
| ab301f2, 84a97a2, ffa21c5, 54c8576, ac1b392 | Counts and times in unit tests follow changes of design | Right |
| 42ac638 | The flood test omits silent cleartext connections to an edge | Right: they close at the idle timeout, which `idle_connection_times_out_and_a_held_request_does_not` checks |
| 3ba6d4f | The rejoin test sends the returning track first; ffmpeg tests use a reorder timeout of 5 s | Acceptable: both are faster than real time. The first hides the last deviation above. |
| 3ba6d4f | `-http_persistent 1` left the ffmpeg test without mention | **Hid a fault,** the first above. A deterministic test replaces the case, because ffmpeg's own loss at exit would make it flaky. |
| 64207e7 | The storm of starting edges fell from 60 of 120 to 20 of 40, and lost its gate on the rise in lag | **Weaker.** The stated cause, shared CPUs, is plausible, but this scenario does not show that target. |
| 4f8588c, 229177b, ffcfbf9 | Slower opening ramps; `stale-edge` cuts the other provider | One of four runs with the fast ramp had broken P3b by one part, so slowing it was **weaker.** 3aa7a9d restored the ramps of `steer-and-drain` and `stale-edge`. That of `match` is acceptable: the workload specifies no ramp. |
| 6be29f3, 3aa7a9d, 998b4ef, 0cd089b, a0da95c | A denied hint is reported; higher loads; a real refusing provider; 409 for incompatible media | Stricter |
| `random`, `soak` | Waive D3, D4 and the audience's gates | Right: they cut every path, and P1a to P5b cannot be waived |
| `--light` | The test suite judges only the promises, and excuses measured stalls of the host | Right for a shared machine. It is no evidence for a gate. |

## Second review: the changes after 0.1.0

A model that wrote none of the changes read the diff from 827a1f8 to bf554b6. It did not read the fleet's split
player, the edge's test driver, most of the origin's simulation, or the harness's encoder control. It built
nothing, and ran release binaries only where a row says so.

| Source | How it was used |
|---|---|
| hls.js, Shaka | Opened: how each derives a missing date |
| ring 0.17.14, Linux `tcp_get_info` | Excerpts only: the VAES dispatch, and the counters |
| The HLS draft, Apple's authoring rules, RFC 7541 and 9113 | From memory |
| ffmpeg's muxer | Not opened: the CMAF parser did not change |

### Findings

| Finding | Evidence | Outcome |
|---|---|---|
| **A restarted gateway froze its stream for a quarter of its downtime** | The pacer of 54ca31f also paced time without input. One spooled part from an hour ago delayed the next live part by 15 minutes. | Fixed in 0032c65; `fast_input_and_time_without_input_cause_no_delay` |
| **An idle edge refused viewers** | Run on loopback: 250 viewers at 1.2 times their bitrate joined 40 fast ones. They got 1,736 refusals at 14% CPU, and 47 never played. | Fixed in 322d3e1 by a baseline for each connection. The same run has no refusal; `slow-audience.toml`. |
| One HTTP/2 client made an edge report `Full` | Run: 600 Mbit/s of segments beside 60 viewers, for 9 s | Fixed in 87fe1ed. The same run has a link load of 0. |
| The fleet's P2b check compared only stated dates, and edges now omit most | A wrongly omitted date passed | Fixed in 2bb6365, with a faulty server |
| `audit/` reported thousands of false P2b violations | Run: sums of floats differed from stated dates by 0.2 µs | 2574078 rounds to 1 µs. This review made that change, so it is no independent check of it. |
| The playlist pacer refused viewers who were already playing, had no bound, and was off with a configured link rate | Any plain reload above 4 KiB | Fixed in ccd3f0f and c9fb52f |
| A rolling upgrade can lose the quorum | A 0.1.0 origin exits at the new log entry `ResumeTrack` | **Not prevented.** The changelog gives the upgrade step. |
| Joins were sent by low-priority threads after a connection's first rewind | They share the bulk connection | Since 27ab70a only reads have that priority |
| A capacity search repeated a void trial that had broken a promise | `run_valid_trial` | Fixed in 473385c |

One guess was wrong: that a slow client could make an edge shed admitted viewers. No run showed it.

`load.one_fault_in_each_tier_with_short_parts` reported P3b in both runs on overloaded cores, with 32 and 78 stalls of
the audit itself. With the same seed on reserved cores, it passed at f55cd60 and at 5088216, with no stall.

### Assumptions that hold

| Area | Checked |
|---|---|
| Dates | A date is omitted only if the sum is exact in milliseconds. The first segment of each playlist and delta, and each after a discontinuity, has one. hls.js and Shaka add up durations. A merged delta equals the full playlist in its dates, but not in its text. |
| HPACK | The encoder refers only to its newest entries, which fit the table together. With a size of 0 it inserts nothing. The size only falls, so one update covers any series of settings. An encoded block is always sent, also for a reset stream. |
| TLS | One function computes the nonce for both libraries, and the limit of 2^23 records is unchanged. A KeyUpdate that shares a write with data is never encrypted again. |
| `TCP_INFO` | The counters only rise, and a short structure disables the measurement |
| Merged updates | Each update is a stream's whole state, and deletions apply first |
| Bounds | Sessions, baselines, admission permits and rewind reservations end with their connection or request, or after a timeout. A shield drops its event receiver, so the bounded queue cannot block it. |
| Prefetching and peers | A shield never cancels a held origin fetch for idleness. Redundant fetches go only to peers, which P5a and D1 allow, at up to three times a distant shield's inbound live traffic. |
| Compatibility | The commands' and the configuration's source had not changed at 2574078, and no documented metric name was lost. Stored formats have fixtures from 0.1.0. |

### Changes to tests and judging

| Commit | Change | Verdict |
|---|---|---|
| f55cd60, 0bd74e5 | P5b allows 50 ms for a fetch held through a loss of quorum | Justified by `d`. It also excused a 404, a reset and a missing Retry-After until 0bd74e5. |
| b2baeb4, da13853 | The simulation did not count a distant shield's transfers from peers | **Weaker;** now one for each peer and part |
| b75f29c, 41fc88f, 307bae0 | Compacted histories, rounded byte counts | As strict. The oldest position of each instant remains, a merged failure needs one excuse for all its requests, and totals are exact. Counts of violations can fall. |
| dce7aa4, 23c0f37, 0c3edab, 5c7b902, c96a1cd | Cheaper fleet and proxies, later end times, new player options | As strict: only text that is identical at the same numbers is skipped, and the defaults are unchanged |
| ffc6127 | A slower ramp in capacity searches | Justified: the workload specifies no ramp, and all servers get it. A gain over 0.1.0 counts only if both ran with it. |
| 92bce90, 2d9fdf9 | Fewer gates for peers; 8 s trials in most rows | The first favours the peers. **A load that held for 8 s does not meet the workload's 60 s.** |
| cab7667, 65ec7a8, 8eab0e9, 6dd374a, 5d59acc, 5db0b04 | Restored ramps and gates, larger audiences at the same arrival rate, measured overloads | Stricter. `shield-overload-cpu` has smaller live parts, but more live bytes on less CPU. `miss-storm` has no gate on the rise in lag at its new busy edge. |
| 9ef5db7, e33ecb3 | Audiences follow a measured capacity; more CPUs for the harness | Justified, but the calibration underestimates capacity. A row counts only if its edge peaked near 70%. |
| b140cf7, 272dd5c | Light runs drop the names of removed edges; earlier forks | Neutral |
| 533285e | `unreachable-edge` counts joined viewers instead of timing joins | Stricter: it now fails without the fix |
| 54ca31f, 0032c65 | In a void run, the ingest audit allows 5 s more loss at a fault, and any positive number of discontinuities | **Weaker for void runs,** and narrowed after review. Only a valid run is evidence for those limits. |
| 54ca31f | More time for a backlog; `encoder-quorum-loss` waives D3 and `on_time_percent` | Justified: pacing is deliberate, and those players stay 30 s behind |
| ff6d7f1, cdd07ea, 7e69101, 01912b5, 322d3e1 | Tests and models follow new designs | As strict. The shield's `load.rs` now covers round trips. |
| 8015c0b, ad3fea5, 628ac38 | New simulation rules, corrected after their first failures | Justified by P2d and P3b. 8015c0b changed every seed's draws, which 628ac38 restored. |
| f8f0201, 0c8701c | The rejoining track trails; the audit judges D3 at the last byte | Stricter. The first removes the last known deviation above. |
| 5088216 | A surviving mutant left the list | A gap in coverage, stated in [origin-simulation.md](origin-simulation.md) |
| 560378d | A new audit case was split, because it overloaded the audit's proxies | Acceptable, but partitions now meet only small parts there |
| db51a24 | The edge ignores its link below 100 Mbit/s | The links of `audit/slow-links` total 40 Mbit/s, so **that test no longer reaches the link meter.** Above that rate, a unit test covers the new rule for overloaded viewer links. |

The corrections in [audit-promises.md](audit-promises.md), judged from that page and today's cases:

| Correction | Verdict |
|---|---|
| A silent track is padded | Right: a dead track must not stop the others. The case also requires that a lagging track is not padded. |
| Space returns within 100 s, not 20 s | Right: no time is promised |
| An idle stream's media expires | Right: P4a ends one window after the acknowledgement |
| The largest `msn` is 2^64 − 5 | A documented deviation from "64 bits", without practical effect |
| For P4b, an origin counts from the start of its process | Right: P4b asks only whether two origins can talk |

## Third review: admission by cost, and the bulk queue

A model that wrote none of it read the diff from 8b1e00e to 0ea286f and the saved runs. It built nothing. The fixes below were not reviewed again.

| Finding | Outcome |
|---|---|
| **A late shield refused every miss for a second,** because its timeout could shrink to zero | Fixed; `late_refusal_shortens_the_next_waits_but_a_free_resource_still_admits` |
| A late edge thread kept admitting if its viewers seemed to need under 80% | Fixed; `thread_that_stays_late_admits_nobody_although_its_viewers_seem_to_fit` |
| A cold thread recognized no surge | Fixed; `surge_is_recognized_on_a_cold_thread_and_sooner_if_it_consists_of_new_sessions` |
| No limit for a second after a pause | Fixed; `overloaded_thread_keeps_its_limit_after_a_pause` |
| The link meter lost a bulk body's wait | Fixed, without a test |
| The first segment of a seek is bulk | Documented |
| The new unit tests no longer pinned the delay budget, the ratchet or the growth limit | Tests added |

| Change to judging | Verdict |
|---|---|
| No allowances for void encoder runs | Stricter. [Three more gaps](encoder-scenarios.md#the-allowances-removed) were closed. |
| The shield scenarios' ramp, and the size of the rows at 70% | [Accepted on conditions](edge-scenarios.md#two-corrections-and-their-review), which were met |
| A lighter `edge-overload`; more CPUs for `encoder-quorum-loss` | **Weaker;** reverted |
| 560378d, the split of `joins.unwatched_streams` | **Weaker,** against the second review; reverted |
