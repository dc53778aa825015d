# The final audit of 0.3.0

A model that wrote none of the product's code listed the promises from the brief and the manual, recorded clients while
nodes failed, and checked the records. Every judgement below is model-labelled. The machine was shared and busy throughout,
and the binaries were development builds on 2 to 7 cores, so this audit shows wrong answers and measures no speed.

## The promises

| Source | Promise | Checked by |
|---|---|---|
| Brief, P1 | Bytes are the published ones, and a truncated body never ends cleanly. | D, C |
| Brief, P2 | No gap and no step back across edges, one timeline, and 503 instead of a skip | D, C |
| Brief, P3 | A listed part is fetchable, and a playlist trails by at most 3 parts. | C, and D without time limits |
| Brief, P4 | An acknowledged part survives the loss of one origin for the window. | D, C |
| Brief, P5 | One origin fetch for each part and shield, and shedding within 1.5 s | C |
| Playback API | A plain reload has everything that was stored before it, and any playlist what was stored 1.2 s before. | D |
| Gateways, Recordings | Media that got 200 is recorded, and is published unless the stream has passed it. | D, I |
| Encoders, Redundancy | A sample is published once, in order, with its own run's section, and every skip is declared. | D, I |
| Encryption | Each sample keeps its IV, and each segment names its own run's key. | D |
| Subtitles | A confirmed cue is shown with its own run's video, and never early. | D |
| Advert markers | An event is listed once, with the same attributes on every edge. | D |
| Start-over | A playlist begins with the segment that contains `start`, and ends with the one that reaches `end`. | D |
| Ingest API | After a creation, an end or a deletion is acknowledged, no edge shows the earlier state. | D |
| Autoscaling | An edge joins and leaves without a change on other hosts, and a renamed pool is cut off. | D, and by following the page |
| Changelog | Stored streams and spools of 0.1.0 and 0.2.0 are kept. | D with `--upgrade` |

C is the conformance suite in `audit/`, and I is `tests/cases/cluster/ingest_history.py`. Both are earlier auditors' work,
and ran with new seeds. `load.checker_can_fail` passed in all three runs of C that included it.

## Method

D is the new `tests/cases/cluster/delivery_history.py`. It runs three origins, three shields, two edges, two gateways and
a pool of edges for 100 s, with a proxy on every link, small caches and frequent snapshots.

- Each tier has its own fault schedule, so faults overlap: kills, pauses, SIGTERM, empty disks, and silent, reset or one-way links.
- Eight streams come through gateways, with run names or fixed URLs. Their encoders pause, restart, stand by or feed both gateways.
  The named ones are encrypted, and have subtitles and SCTE-35 markers.
- Between 8 and 33 streams use the ingest API. A quarter of their parts have equal bytes, also in a stream that expires and in
  one that is deleted. Most have no viewer, except for single requests. Three further names are created and deleted repeatedly.
- Viewers select streams with a Zipf distribution, and change edges between reloads, over HTTP/1.1 and HTTP/2. They request
  deltas, clips, hints, ranges and growing segments, and cancel some requests. Three of them stall behind small receive buffers.
- At the end one origin is killed, all caches are emptied, and everything is read back.

Every run also mutates its own record in seven ways, and fails if the checker misses one. One separate run changed
an IV, a key, two cues and a marker, and each was reported. The checks of clips and deletions were not mutated. The script grew during the audit:
seeds from 9205 have encoder pauses, growing segments and lost spools, and those from 9207 the single requests and recreated names.

## Runs

| Commit | Run | Result |
|---|---|---|
| 80ad0225 | D 9201, 9202 | No wrong answer. F2, and one skip at a switch. |
| 80ad0225 | I 9101, and 9102 with fixed URLs | No wrong answer. One run that a paused gateway delivered too late was only recorded. |
| 80ad0225 | C 9103, 4 load cases | All passed. |
| 80ad0225 | Upgrade from e4783e0, 9301 | Every part was read back. One skip at a switch. |
| 80ad0225 | Upgrade from a62ee36, 9302 | F1. The repetitions that a62ee36 had published for one encoder on two gateways were kept as they were. |
| 80ad0225 | Getting started, Autoscaling | Both work. `status` needs the members' DNS records, which the test did not have. |
| b6b5fa2a | D 9203 to 9206 | No wrong answer. Two streams skipped confirmed media at switches after both gateways had failed. |
| b6b5fa2a | I 9104, with fixed URLs | F2. One stream's dates were corrected forwards and then back by 1.9 s after a gateway's outage, which a replay did not show. |
| b6b5fa2a | Upgrade from e4783e0 and then faults, 9303 | Every part was read back. |
| 3dc646a5 | D 9207 to 9209, and 9210 with 120,000 parts of history | No wrong answer. Two switches repeated 1.5 and 4.2 s of a late standby, and one late retry was only recorded. |
| 3dc646a5 | C 9105, 39 cases of load, storage, recovery and upstream | 36 passed. F3 and F4. `join_burst` failed beside other runs, and passed alone. |
| fd67efe2 | I 9106, with fixed URLs | Clean |
| fd67efe2 | D 9211 | No wrong answer. One switch repeated 4.7 s of a standby whose gateway had been down. |
| fd67efe2 | Upgrade from e4783e0 and then faults, 9304 | Every part was read back. F5, and switches that repeated 1.1 and 5.7 s after pauses of gateways. |

3dc646a5 and fd67efe2 are merges that add only these scripts to the product's commits. The skips and repetitions at switches
follow from docs/redundancy.md, if a gateway's pause or outage counts as a delay of its encoder's input. All of that media was in the recordings.

## The repeat on 173bc084

The binary of 731a8755, on which the first two rows ran, is identical.

| Run | Result |
|---|---|
| D 9212 | No wrong answer. A retry that came after the next segment left 1 s only recorded, behind a discontinuity. |
| `ingest_history_ffmpeg.py` 9107 | Clean |
| D 9401 | No wrong bytes and no loss. F6. |
| D 9402 | No finding of the checker |
| D 9403 | No wrong answer. One switch skipped 1.3 s. |
| Upgrade from e4783e0 and then faults, 9411 | No finding of the checker. Every part was read back. |
| Upgrade from a62ee36, 9412 | Every part was read back. a62ee36 had repeated 0.9 s at a switch before the upgrade. |
| C 9421, 8 cases of load and upstream | All passed. |
| C 3, the cases of F3 and F4 | F3 remains. |

Runs 9401, 9402 and 9411 had 38, 30 and 1 refusals despite a path. Each prints its first ten, and those all fell within the same 16 s
in three independent clusters that shared five cores, so they are attributed to the machine. The other three runs of D had none.

## Findings

| | What happens | Kind |
|---|---|---|
| F1 | An encoder restarts with another section while the origins are stopped for an upgrade from 0.1.0. The spooled video of the old run's open segment is then neither published nor recorded. From 0.2.0 it is whole. | Loss of up to one confirmed segment |
| F2 | After a pause or a restart of its gateway, a lone encoder with a fixed URL got 409 `ambiguous_run`, and then 412 for its video while its audio was accepted. It happened twice, both times after an earlier run on that URL, and simple replays did not show it. | Refused media |
| F3 | When an origin and one of two shields are paused together, an edge with a path answers a playlist with 503 after 1.1 s. `audit/run --seed 3 --only failover_without` shows it. It failed 5 of 6 runs, c4b66b60 2 of 4, and e4783e0 none of 5. | Breaks promise 3 |
| F4 | The origins refuse the 302nd idle stream of 7 tracks, because they count declared rates. `upstream.live_beside_idle_streams` failed. | A new limit |
| F5 | An encoder with a fixed URL restarts while its gateway is paused for 8 s. The gateway then makes one source of its audio and another of its video. Viewers get only one of them until the next restart, and every request gets 200. It happened on both gateways in run 9304, and in 1 of 200 replays. | Unpublished media |
| F6 | A gateway was killed inside a segment, and a fixed-URL encoder's retries arrived out of order. The audio then lacked 0.3 s between two segments, and the discontinuity came only one segment later. The DASH timeline showed the hole, and the samples were recorded. It happened once. | A hole that is declared late |

None of these is fixed. F1 is the known issue G82, F2 and F5 are G83, and F3 is R52. F4 is now in the changelog, and its case passes.

During step 5 of an upgrade, an edge of the earlier release answers 404 for names that an upgraded edge has listed, and
ignores `start`. The changelog counts that time as an interruption, so the checker leaves those replies out.

## Mistakes of the audit

The first upgrade reported all earlier media as lost, because earlier releases had no recordings. Two runs reported 404 for a
stream with a window of 20 s, because the checker aged its parts only by later parts, and the read came a minute after the last.
Run 9304 reported five correct 404 replies for empty clips, because the checker had dropped their dates.

## Not tested

Encoders other than ffmpeg, browsers, live DASH reloads, playback tokens, IMSC, `cbcs`, key rotation, QUIC and packet loss, power cuts, several
regions or machines, overload, and a window of 2 hours in real time. The manual's figures were not measured again.
