# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, the wrong guesses, and
the choice. An entry describes the code at the time when it was written, and a later one in the same group may replace it.
The [manual](../docs/README.md) describes the present, and [experiments/](../experiments/README.md) has the designs that lost.

[bugs/](bugs/) has one entry for each bug, named by its identifier, with its cause, its fix and its test. The
reproduction scripts that entries name and `tests/cases/` no longer has are in commit c4b66b60.

## Timeline and playlists

- [One timeline, and who decides it](timeline.md)
- [Playlists that depend on no viewer](stateless-playlists.md)
- [Rendering playlists once, at a cost that does not follow the window](edge-playlists.md)
- [When a target duration must rise](raised-limits.md)
- [Subtitles as cues in the timeline](subtitles.md)
- [Keys and events in the timeline](encryption-and-events.md)
- [Start-over and clips](start-over-and-clips.md)
- [Stock players: what real browsers found, and failover without a stall](players.md)
- [Why unmodified players have limits](player-limits.md)

## Ingest

- [The gateway: from a stock encoder to one aligned timeline](gateway.md)
- [The publisher: hedging and prefill](publisher.md)
- [The gateway forwards runs, and decides nothing about the stream](gateway-runs.md)
- [Encoder runs are sources in the log](ingest-sources.md)
- [Encoders with a fixed URL, and the CMAF of encoders other than ffmpeg](fixed-url-encoders.md)
- [A verdict for each fragment](fragment-verdicts.md)
- [A switch between locked encoders inside a segment](locked-switch.md)
- [Where an origin gets the cluster time](cluster-clock.md)

## Origins and storage

- [The replicated log: openraft or a protocol for three](consensus.md)
- [Part bytes on the origins](part-replication.md)
- [Where an acknowledgement's time goes in one site](acknowledgement-latency.md)
- [Many channels at the origins](many-channels.md)
- [Keeping rewinds away from ingest](rewind-isolation.md)
- [Incarnations and branches](incarnations-and-branches.md)
- [The unproven tail, and snapshots of volumes](unproven-tail.md)
- [Origins in three sites](three-sites.md)
- [Replaying the log of an earlier release](format-versions.md)
- [Format version 3: tagged fields, and one frozen copy of the old rules](format-version-3.md)
- [Version 4: an upgrade of one node at a time](version-4.md)

## Between tiers

- [Hedging against always fetching twice](relay-hedging.md)
- [One estimate and one rule for choosing an upstream](upstream-choice.md)
- [Miss storms, and recovery that adds load](relay-storms.md)
- [Live parts over 160 ms of real TCP](relay-long-paths.md)
- [Packet loss between tiers](packet-loss.md)
- [Many streams on one edge](prefetch-on-demand.md)
- [Old media after live parts](bulk-queue.md)
- [Admission control at a shield](shield-admission.md)
- [Rewinds by segment, shed only at the shields](rewinds-by-segment.md)
- [A rewind surge at the size of the cup final](rewind-surge.md)
- [An edge pays only for the streams that it serves](stream-subscriptions.md)

## The edge

- [A purpose-built HTTP server for the edge](http-server.md)
- [Tuning the fan-out path](fan-out-tuning.md)
- [The order of the fan-out scan](scan-order.md)
- [When an edge releases a new part](edge-release.md)
- [Admission at the edge](edge-admission.md)
- [Refusing a surge over TLS](edge-surge.md)
- [Shedding viewers for CPU time](edge-shedding.md)
- [Measuring the link to the viewers](edge-link.md)
- [An edge serves by seniority](seniority.md)
- [Protecting the viewers that a slowed thread can sustain](protection.md)
- [The capacity on `match`, and the order by reserves](match-capacity.md)
- [Content steering from the edges](edge-steering.md)
- [The front door, and the viewer's address](front-door.md)
- [How many viewers an edge admits when its speed varies](admission-margin.md)
- [The oldest viewers in a deep shortage](deep-shortage.md)
- [The edge's path outside the scheduler, on a Zen 5](request-path.md)
- [Burst sizes on Internet paths](burst-size.md)
- [Socket pages and AES-GCM: why the edge still copies](socket-pages.md)

## Operations

- [Node identity, secrets and listener limits](node-identity.md)
- [Operator commands and local clusters](operator-commands.md)
- [Views that show an outage (N16 to N19, N22, O46)](outages-in-views.md)
- [Figures for each stream, and usage records](stream-figures.md)
- [Edges that register themselves](edge-pools.md)

## Testing

- [A checker that is strict and still right](checker.md)
- [Injecting faults from outside](fault-injection.md)
- [Real packet loss in scenarios](packet-links.md)
- [What players record](fleet-evidence.md)
- [Three million players in 50 MB](fleet-evidence-size.md)
- [The fleet's memory over a long run](fleet-memory.md)
- [The fleet's own speed](fleet-speed.md)
- [A sans-I/O relay under a seeded simulation](relay-simulation.md)
- [Simulating whole origins](origin-simulation.md)
- [The simulation of ingest](ingest-simulation.md)
- [Making the edge scenarios valid](edge-scenarios.md)
- [Encoders and gateways under player load](encoder-scenarios.md)
- [Dense random faults](dense-faults.md)
- [Which tests block a change](blocking-tests.md)
- [A blocking history that judges content under faults](blocking-history.md)
- [Loosened tests, and which are strict again](test-strictness.md)

## Measurements and audits

- [The baseline, and a fair peer](baseline.md)
- [The `match` workload near and above capacity](match-workload.md)
- [What the fixes cost on `match`](cost-of-fixes.md)
- [Every scenario on one commit](final-scenario-runs.md)
- [The cup final on real machines](cup-final.md), and [its figures before 0.2.0](cup-final-before-0.2.0.md)
- [Measurements of release 0.1.0](measurements-0.1.md)
- [Measurements before the order by reserves](measurements-0.2.md)
- [Measurements of commit 22bfd896](measurements-22bfd896.md)
- [Design audit](audit-design.md)
- [Audit of assumptions, and review of changed tests](audit-assumptions.md)
- [Audit: a new user](audit-new-user.md)
- [An independent audit of the promises](audit-promises.md)
- [The final audit of 0.3.0](final-audit.md)
- [Where the time goes in the cup final](where-the-time-goes.md)
