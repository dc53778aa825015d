# The gateway forwards runs, and decides nothing about the stream

## The problem

The previous gateway numbered segments, inferred which encoder run had sent each request, and chose between redundant
encoders by asking the other gateways. About 75 bugs were patched in it, and it grew from 3,200 to 10,000 lines. Twelve that
lost or mispublished media were still open, and every new tester found more. They had three causes: a request did not name
its run, the choice between runs had no consensus, and media that lost the choice was deleted.

## The design

Each run is a source in the origins' log, which chooses what to publish. The gateway keeps three jobs: it says which run
a fragment belongs to, keeps the fragment until the origins hold its samples, and cuts parts.

| Choice | Alternative | Why |
|---|---|---|
| The spool holds raw fragments, and parts are cut at each upload from the recording's end | Spool numbered parts, as before | Two gateways, or one before and after a crash, cut one run differently. With stored parts that was G3, G7 and G75. Now a failed compare-and-swap costs one more cut. |
| A reply has one effect, whether or not the append was accepted: drop what is stored, and cut the rest | Separate paths for success, conflict and restart | One path is exercised by every request. The restart path of the old gateway was 450 lines. |
| The gateway cuts only parts, track by track | It also numbers segments within a source | That was my first proposal. Two gateways would have had to agree on boundaries, which is consensus again. |
| A sample's hash proves that two gateways have one run | The checksum of a part | A part's checksum depends on the cut. |
| One file holds all fragments that wait for a write | One file for each fragment | Fragments of one frame would need 420 synced writes a second for seven tracks at 60 frames a second. The cost is that a corrupt file loses a slice of every track. |
| A backlog is not paced | Four times real time, as before | Pacing kept a 30 s playlist from sliding past stalled viewers. Playlists no longer slide past a viewer. |
| Media that the stream cannot take is recorded, and gets 409 | Refuse it | The verdict that a gateway knows may be out of date, and ffmpeg never resends. |

The alternatives were rejected on paper, and not built. The spool stays write-behind, for the reasons in gateway.md.

## Results

`bench/ingest.py`, release builds, old and new alternately, on 3 cores of a VM whose load average was 70 to 100.

| | 0.2.0 | New |
|---|---|---|
| Delay from the encoder to a viewer, median of 91 parts, ms | 11.8, 14.1, 12.3 | 15.3, 12.9, 16.4 |
| The same, maximum | 22, 22, 23 | 23, 31, 31 |
| Longest time between parts, s: one encoder on two gateways, one killed | 0.41, 0.34, 1.12 (with a discontinuity) | 0.34 five times, 0.41 |
| The same without a run name | | 0.57, 0.35, 0.35 |
| Two encoders, the active one killed | 1.54, 1.34, 1.33 | 1.11, 1.87, 2.02, 1.54, 2.05, 2.25 |
| Two encoders, the active gateway killed | 1.68, 1.25, 1.14 | 2.20, 1.85, 1.07, 1.08, 1.56, 1.45 |
| Lines without tests | 10,000 | 8,100 |

The switch between independent encoders did not get faster, and its mean in these few runs is worse: 1.67 s against 1.38 s.
Each run has a random phase between the two encoders. The wait ends with the standby's first key frame after the last
published part, which is up to a segment and a part later. Only repeating media could shorten that, and it was not tried.

The target of 6,500 lines was missed. Assigning requests without a run name takes 2,200 lines, where 600 were planned.

## What went wrong

- **The copy of a changed section.** The old gateway put it before the first part of a period, because Shaka receives the
  hinted part before any playlist names the new section. The design forgot that, and a ported test noticed. The gateway
  cannot know at which part the log will switch, so it adds the copy to each key frame of a source whose section differs
  from the published one. A standby with the same settings gets none.
- **The cluster clock before the first contact.** A lower bound is safe for ordering against a deletion, but arrival times
  also give dates. A new stream whose gateway restarted during an outage would have been dated 1970. The gateway now stores
  its wall clock with the estimate, and uses the difference only to place such arrivals between their two bounds.
- **The idle report after a restart** carried that lower bound, so the origins ignored it, and `end` would have waited for
  a gateway that had nothing. It now counts only once the clock is known.
- **Holes in a backlog** each waited for the reorder timeout once the upload reached them, so a flooded stream drained a
  few fragments a second. The timeout now counts from a fragment's arrival.
- **Timestamps that go back in a named run.** I took every earlier decode time for late media or for a reused name. A model
  tester stepped a run back by 900 s: every request got 200, and the channel froze. A higher segment number, the next `mfhd`
  number or the same request shows that the media is newer, and the run then continues as a new source. An encoder that
  offers none of the three [is refused](#reused-names-steps-back-and-estimated-starts).
- **Fragments inside a stored part** were dropped unchecked, because only a part's last sample has a hash. Under a reused
  name that lost confirmed media in 4 of 100,000 simulated seeds. The fragment that completes the part must now match first,
  which fixed 3 of them. The rest needed the comparison below.
- **A part beside a long frame (M2).** No cut meets both the part target and the 85% rule. A short part now takes a frame
  that lasts over twice as long as its others. The log lists it with the part target, and the excess in later parts. The
  ratio keeps a regular low frame rate from accumulating an excess, which is why this was rejected before.

## Comparing a fragment with a recording

A restart forgets which fragments a gateway has had, so under a reused name only the origins can show a conflict. Their
status has one hash for each part. Seeds 6001134 and 6089838 lost a fragment that ended inside a stored part, and seed
6114750 let a second encoder continue the first between key frames.

| Option | Cost | Result |
|---|---|---|
| A hash of each sample in the log | For 16 audio frames, 128 bytes beside a part's 80, on each origin and for the whole window | Not built |
| Store every unverified fragment as another source | The planner could publish a copy of one encoder's media twice | Not built |
| Download the part, if no hash verifies the fragment | One request, in a case that needs a restart or a second gateway | Chosen |
| Each spooled fragment keeps the hash of the sample before it in its request | One more hash for each fragment | Chosen for the chain |

With both, 4,001 new seeds that reuse a name (every 16th from 7,000,014) passed. Seed 6114270 had another cause: a fragment
at deleted decode times was discarded although it had arrived after the deletion.

## State that a restart had lost

- **The newest source of a run** whose timestamps had gone back was only on the gateway's disk. Each process now asks the
  origins once for the sources that derive from the name. Asking with every heartbeat was rejected without a measurement: one
  of two gateways would follow the other's step before it had seen that step itself.
- **The start of a run** that began while the origins were unreachable was a lower bound after a restart, and so preceded any
  deletion. The wall clock cannot correct it, since a step of that clock would publish a deleted run. Linux's boot clock
  continues across processes and never steps. Its reading is in the same file as the start, so a crash between two writes
  cannot apply a correction twice.

## Reused names, steps back and estimated starts

| Problem | Option | Result |
|---|---|---|
| G81: a filled hole joined two encoders | A hash of the preceding sample in every part | Not built: 16 more bytes for each part |
| | The log keeps that hash only for a part after a hole, and rejects an append that ends otherwise | Chosen. The gateway needs no new path, because repeated rejections already mean other samples. |
| G81: a request begins between key frames | Require the same connection, or the next `mfhd` number | Not built. Valid runs open a connection for each request and restart their numbers, and two encoders with equal settings have equal numbers. |
| | Never publish such a request before the next key frame | Not built: an encoder that sends each part in a request would lose five of six |
| | Store that the track has had a conflict, and then refuse such requests | Chosen. Before, a restart forgot the conflict. |
| G80: a step back across a restart | Store the highest segment number | Rejected earlier: an old value makes a delayed request look like a step back. |
| | Store one fragment's time together with its numbers | Chosen. An earlier time with a higher number proves the step, however old the pair is. It costs one synced write every 2 s, and no request waits for it or fails with it. |
| T7: a step back without a rising number | Publish once the earlier media has continued for a while | Not built: a retry queue sends the same requests, and viewers would get old media. |
| | Record it, and answer 409 `time_passed` once the recording's end is overdue | Chosen. The requests of the first 2.5 s still get 200, as late media does. |
| G80: a run without a name, after a deletion and a restart | Share the boot clock's correction with the named runs | Chosen |

Four cases that failed by chance had causes in the product:

- **G33.** At 256 streams, one was replaced only if nothing held a reference to its driver. The timer holds all of them during each
  tick, and after a restart every stream has a call to the origins in progress. ffmpeg's section then got 503, and ffmpeg never resends.
  Now only a request keeps a stream, and a removed stream's later actions are discarded.
- **G25.** A stream's core ran on the runtime's two workers, under the stream's lock. With 512 open requests, one event took long
  enough for both workers to stay blocked. Connections piled up unread, and the server evicted them, also those of other streams.
  Beside ffmpeg without `-re`, another stream trailed by 0.1, 2.7, 3.0, 4.6 and 10.2 s in five runs, and once lost a segment. With a
  thread for each stream it trailed by at most 0.1 s in eight runs. Both used development builds on 3 cores, about half of the runs beside 15 busy
  loops. An asynchronous lock was rejected on paper: two flooded streams would still occupy both workers.
- **G68** was the planner's. After an outage, it waits briefly for another gateway to fill a hole, and it decided that for each track alone.
  The video could resume at its key frame while the audio still waited at an earlier hole, and the audio then shared the video's number
  2 s early. 26 runs with CPU load and other restart times passed. One of 12 failed once the origins and the gateway were paused at
  random during the catch-up. A track now resumes only when no other waits at an earlier hole.
- **G66.** Two runs on one gateway had a hole at the same time, and both waited for the same open request. If the standby's append
  was committed first, the planner replaced the selected run, whose earlier media was still in the spool. A standby's
  fragments now follow the selected run's in the order of arrival.

## Bugs that the design removes

| Bugs | Why they cannot recur |
|---|---|
| G3 with one encoder, G7, G75, G76 | An append is a compare-and-swap on decode time. |
| G3 with two encoders, G20, G44, G53 | Nothing is deleted because it was not published. |
| G4, G24, G67, G77 | The URL names the run. Without a name, an ambiguous request is refused. |
| G48, G58 | Arrivals and deletions are ordered by the cluster clock. |
| J8 with one encoder | Two gateways append to one source, so there is no takeover. |
