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
