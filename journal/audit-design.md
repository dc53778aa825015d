# Design audit

The crates were written in parallel, so the expected faults were repeated helpers, inconsistent
names and dependencies in the wrong direction. The code changes are in the commits up to `e9728db`,
plus one for the edge's manifest. None changes behaviour, a bound or an existing assertion.

## Method

Text scans covered all crates: repeated runs of lines, function names defined in several files,
function length and indentation, public names that occur once, configuration fields that are never
read, unused dependencies, names and paths in comments that do not exist, tests without an assertion,
and the words in identifiers. The hits, the unbounded channels and the main functions on a part's
path were then read. Most of the 76,000 lines were not read, and the scans miss dead code that shares
its name with live code, and comments that are false in prose.

## The path of one part

`receive_body` and `upload_part` (gateway), `commit_parts` and `apply_proposal` (origin),
`apply_records` and `handle_chunk` (the relay, at the shield and again at the edge),
`publish_listings` and `release_waiters` (edge), `write_batch` (http).

The path is short. `commit_parts` shows the order of quorum write and commit in about 20 lines, and
shields and edges share one relay. The hardest step to follow is the relay's, where the part passes
through `Action` and `Input` values instead of calls. That is the price of its simulation.

## Fixed

| Finding | Change |
|---|---|
| The architecture page said that playlists are rendered before the workers are told. They are rendered on first use. | Corrected, and each step names its functions. |
| Eight unused dependencies in `node`, `cluster`, `history`, `publisher` and `edge` | Removed. |
| The checker's `measurements.rs` (480 lines) measured viewers, traffic and resources. | Three files. |
| The relay's retry budget was arithmetic in three methods of `Transfers`. | `RetryBudget`, with a test. |
| `validate_presence` (85 lines), `audit_publication` (69) and `visit_trails` (7 levels) each had two steps. | Split. |
| `update_steering` set the token and the timeout in two places. | One function. |
| `read_clock` meant a monotonic instant in the relay and Unix seconds in the harness. | The second is `get_unix_time_s`. |
| `hand_over_leadership`, `note_setup_error` | `transfer_leadership`, `record_setup_error` |
| The two simulations read different variables for their seeds. | Both read `LIVETIER_SIMULATION_SEEDS`. |
| A comment named the replication state `learner`, which no origin reports. | Corrected. |

## Channels without a capacity

| Channel | What limits it |
|---|---|
| Shield disk writes | A semaphore of 256 MiB |
| Harness link | A semaphore of one window |
| Relay link commands | At most 256 pending probes per upstream, and none while disconnected |
| Ping batcher | One entry per call; each run takes all of them |
| Relay inputs | Indirect: requests for a fill or a probe are collapsed, and chunks belong to admitted fills |
| Relay events, and publications in worker mailboxes | Only the consumer's speed. Their rate follows the streams and probes. |

The last row is left open. An edge exits if a worker thread has ended, but a thread that hangs while
the others run would accumulate publications. They are incremental, so none can be dropped, and a
blocking send would let one thread stall all. The remedy is to exit above a queue length, which
changes behaviour and needs a test under overload. This was found by reading, and not reproduced.

## Left

| Finding | Reason |
|---|---|
| Four atomic file writes (`cluster`, `consensus`, `gateway`, `history`) | They differ in mode and fsync, and the crates have no common dependency. |
| Three `run_blocking` functions | Each is one `spawn_blocking` call, with its own argument and error type. |
| HTTP/2, HPACK and playlist code in both `fleet` and the edge | Deliberate: one mistake must not hide on both sides. |
| `validate_name` and the track definition in both `publisher` and `timeline` | The publisher uses only the public API. The two name rules agree. |
| Conversions of seconds to microseconds in `checker` and `publisher`; `wait_until` for tests in `cluster` and `relay` | A few lines each; sharing them adds a dependency. |
| `livetier recover` builds its own HTTP client beside `ControlClient`. | Its path constant is in `origin`, on which `control` should not depend. |
| `fleet/src/player/mod.rs` (531 lines), `relay/src/engine/transfers.rs` (507), and about 25 of 3,600 functions above 60 lines | A split would move code without separating two jobs. Many of the longest functions are tests. |
| The spool removes temporary files by passing `remove_file` to `load_files`. | Obscure but correct. |
| Accessors named by a noun (`phase`, `spec`) | Rust's convention. Other accessors have `get_`, so the code is not uniform. |

## Wrong guesses

- Repeated percentile code, parsers and HTTP client set-up were expected. The checker and the fleet
  share one histogram, the parsers have different grammars, and product code has one `reqwest`
  builder and one `h2` client builder.
- No role depends on another, and `fleet`, `history`, `checker` and `harness` depend on none of the
  delivery crates.
- No dead public item or unread configuration field was found.
- Of 421 test functions, 13 contain no assertion macro. Each unwraps a result or calls a checker.

## Second review: the changes after 0.1.0

A model that wrote none of the changes read the diff from 827a1f8 to bf554b6, with the exceptions in
[audit-assumptions.md](audit-assumptions.md). It also scanned the diff for repeated runs of lines, unbounded channels and
non-standard words.

| Finding | Outcome |
|---|---|
| Relay events and worker mailboxes had no bound (above) | Events have a capacity, and a worker's updates are merged. |
| Four atomic file writes (above) | `cluster` and `gateway` share one. |
| `fleet/src/player/mod.rs` had several jobs (above) | Split. |
| The edge pacer's queue had no bound | 16,384 requests, in ccd3f0f. |
| 35 pairs of similar runs of lines | Two are textual: a list of fields, and two methods that a trait requires. The others match only in shape. |
| `origin` and `shield` each build and leak a rewind runtime | Left: a few lines each, with other limits. |
| `edge/src/admission.rs` keeps tickets, detects surges and predicts capacity | Split in be98d7f |
| Five mechanisms can refuse a viewer at an edge: predicted capacity, a handshake surge, a standing backlog, the link meter and the playlist pacer | Left. Their constants were tuned on few machines, and they share the refusal reason `overloaded`. Two of them had false refusals. |
| `relay/src/engine/job.rs` holds a fill's attempts, and also the rules for choosing and hedging upstreams | Left at first; the rules are now in `routing.rs`. |
| The relay defines TCP slow start twice: by bytes in `overtaken.rs`, by time in `upstream.rs` | Left. |
| `history` has its own columnar serde format, of about 750 lines | Left: see [fleet-evidence-size.md](fleet-evidence-size.md). |
| The tests of `relay` depend on `edge`, and `harness` on `cmaf` | Left. The first is for tests only. By the second, the gateway and its audit share one parser. |
| `livetier_shield_window_bytes` is a constant | Kept, because 0.1.0 documented the name. |
