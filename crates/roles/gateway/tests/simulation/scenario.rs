//! Draws the encoders and the faults of one simulation from its seed.

use std::ops::Range;

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{
    encoder::{Content, Delivery, Irregularities, Run, RunSettings, Track, Upload},
    history::OperationKind,
    media::{SECOND_US, SampleId},
};

/// From this seed on, runs differ in their ladders, and have [`Irregularities`].
pub const FIRST_IRREGULAR_SEED: u64 = 1_000_000_000;
/// From this seed on, those include overlaps, and timestamps that step back.
pub const FIRST_OVERLAPPING_SEED: u64 = 2_000_000_000;
/// From this seed on, a random planner too gets the sources of a step back, which only the log keeps in order.
pub const FIRST_UNORDERED_SEED: u64 = 5_000_000_000;
/// From this seed on, runs with names of their own also send cues and events.
pub const FIRST_SIGNALLING_SEED: u64 = 6_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topology {
    OneEncoder,
    OneEncoderOnTwoGateways,
    UnlockedEncoders,
    LockedEncoders,
}

/// Something that happens to a node during `interval_us`, or at its start.
#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub interval_us: Range<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultKind {
    /// With `backup_time_us`, the gateway returns with the disk that it had at that time.
    Crash {
        gateway: usize,
        backup_time_us: Option<i64>,
    },
    Pause {
        gateway: usize,
    },
    /// Separates the gateway from the origins. With `loses_only_replies`, its requests arrive.
    Partition {
        gateway: usize,
        loses_only_replies: bool,
    },
    /// The gateway's disk fails every write.
    WriteErrors {
        gateway: usize,
    },
    /// The origins have no quorum.
    Outage,
    /// After an outage, `livetier recover` continues from the state at `backup_time_us`.
    Recovery {
        backup_time_us: i64,
    },
    /// Attempts of earlier requests and a deposed leader's proposals commit late, and again.
    DelayedProposals,
    /// Shifts the origins' wall clock. A gateway's core has none.
    ClockJump {
        offset_us: i64,
        restarts_origin: bool,
    },
    Operation(OperationKind),
}

pub struct Scenario {
    pub topology: Topology,
    pub has_run_names: bool,
    pub reuses_run_names: bool,
    pub has_random_planner: bool,
    pub gateway_count: usize,
    pub segment_us: i64,
    pub window_s: u32,
    /// The capture time at which the final runs stop.
    pub end_us: i64,
    /// The longest time that a message between a gateway and the origins takes without a fault.
    pub max_latency_us: i64,
    pub runs: Vec<Run>,
    pub uploads: Vec<Upload>,
    pub faults: Vec<Fault>,
    /// The faults that have been applied to `uploads`, for the report of a failure.
    pub upload_faults: Vec<(Range<i64>, String)>,
}

impl Scenario {
    pub fn generate(seed: u64, has_run_names: bool) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut irregular = (seed >= FIRST_IRREGULAR_SEED).then(|| SmallRng::seed_from_u64(!seed));
        let topology = choose_value(
            &mut random,
            [
                Topology::OneEncoder,
                Topology::OneEncoderOnTwoGateways,
                Topology::UnlockedEncoders,
                Topology::LockedEncoders,
            ],
        );
        let segment_us = choose_value(&mut random, [SECOND_US, 2 * SECOND_US]);
        let has_long_segments = (irregular.as_mut()).is_some_and(|random| random.random_bool(0.2));
        let segment_us = if has_long_segments {
            4 * SECOND_US
        } else {
            segment_us
        };
        let faults_end_us = choose_value(&mut random, [8, 12, 12, 20]) * SECOND_US;
        let scenario = Self {
            topology,
            has_run_names,
            reuses_run_names: has_run_names && seed % 16 == 14,
            has_random_planner: random.random_bool(0.2),
            gateway_count: match topology {
                Topology::OneEncoder => 1,
                Topology::OneEncoderOnTwoGateways => 2,
                _ => choose_value(&mut random, [1, 2, 2]),
            },
            segment_us,
            window_s: 7200,
            end_us: faults_end_us + 5 * segment_us + 2 * SECOND_US,
            max_latency_us: choose_value(&mut random, [2_000, 10_000, 80_000]),
            runs: Vec::new(),
            uploads: Vec::new(),
            faults: Vec::new(),
            upload_faults: Vec::new(),
        };
        let mut generator = Generator {
            random,
            irregular,
            has_overlaps: seed >= FIRST_OVERLAPPING_SEED,
            has_unordered_steps: seed >= FIRST_UNORDERED_SEED && has_run_names,
            scenario,
            faults_end_us,
        };
        generator.add_runs();
        generator.add_node_faults();
        generator.add_uploads();
        generator.add_upload_faults();
        generator.add_data_loss();
        generator.scenario
    }

    pub fn describe(&self) -> String {
        let runs = self.runs.iter().map(|run| format!("{:?}", run.settings));
        let faults = self.faults.iter().map(|fault| format!("{fault:?}"));
        let upload_faults = (self.upload_faults.iter())
            .map(|(interval_us, description)| format!("{interval_us:?}: {description}"));
        let lines = Vec::from_iter(runs.chain(faults).chain(upload_faults));
        format!(
            "{:?}, has_random_planner: {}, window_s: {}, max_latency_us: {}\n{}",
            self.topology,
            self.has_random_planner,
            self.window_s,
            self.max_latency_us,
            lines.join("\n")
        )
    }

    /// Returns when the last fault ends. The start, the stop and the jump of a run count as faults.
    pub fn get_faults_end_us(&self) -> i64 {
        let node_times_us = self.faults.iter().map(|fault| fault.interval_us.end);
        // A lost or cut request leaves a hole up to the end of its segment.
        let upload_times_us = (self.upload_faults.iter())
            .map(|(times_us, _)| times_us.end.max(times_us.start + self.segment_us));
        let run_times_us = self.runs.iter().map(|run| match run.settings.is_final {
            true => run.get_regular_time_us(),
            false => run.get_stop_time_us(),
        });
        (node_times_us
            .chain(upload_times_us)
            .chain(run_times_us)
            .max())
        .unwrap()
    }

    /// Loses the upload with `index`, and changes nothing that precedes it.
    pub fn drop_upload(&mut self, index: usize, reason: &str) {
        let upload = &mut self.uploads[index];
        let description = format!("{} of run {} is {reason}", upload.path, upload.run);
        let times_us = upload.get_start_time_us()..upload.get_start_time_us();
        self.upload_faults.push((times_us, description));
        upload.hold_chunks(&(0..2 * self.end_us + 60 * SECOND_US));
    }

    pub fn count_faults(&self) -> usize {
        self.faults.len()
            + self.upload_faults.len()
            + self.runs.len()
            + usize::from(self.has_random_planner)
    }

    pub fn get_track(&self, id: SampleId) -> &Track {
        &self.runs[id.run].tracks[id.track]
    }

    /// Lists the samples that the encoders have sent.
    pub fn list_samples(&self) -> impl Iterator<Item = SampleId> {
        let tracks = self.runs.iter().flat_map(|run| &run.tracks);
        tracks.flat_map(|track| track.samples.iter().copied())
    }

    /// Lists the intervals during which `gateway` has no process, each with its backup's time.
    pub fn list_crashes(&self, gateway: usize) -> impl Iterator<Item = (Range<i64>, Option<i64>)> {
        self.faults
            .iter()
            .filter_map(move |fault| match fault.kind {
                FaultKind::Crash { backup_time_us, .. } if fault.get_gateway() == Some(gateway) => {
                    Some((fault.interval_us.clone(), backup_time_us))
                }
                _ => None,
            })
    }
}

struct Generator {
    random: SmallRng,
    /// Draws the [`Irregularities`] and the ladders, so that the other seeds keep their scenarios.
    irregular: Option<SmallRng>,
    has_overlaps: bool,
    has_unordered_steps: bool,
    scenario: Scenario,
    /// No fault begins or lasts after this time.
    faults_end_us: i64,
}

impl Generator {
    fn add_runs(&mut self) {
        let (random, scenario) = (&mut self.random, &self.scenario);
        let topology = scenario.topology;
        let delivery = choose_value(
            random,
            [
                Delivery::ChunkedSegments,
                Delivery::ChunkedSegments,
                Delivery::WholeSegments,
                Delivery::LongRequest,
            ],
        );
        let video_track_count = choose_value(random, [0, 1, 1, 1, 1, 2]);
        let template = RunSettings {
            id: 0,
            encoder: 0,
            gateways: Vec::from_iter(0..scenario.gateway_count),
            has_name: scenario.has_run_names,
            reuses_name: scenario.reuses_run_names,
            capture_us: 0..0,
            finishes_requests: true,
            is_final: false,
            input_delay_us: 0,
            is_locked: match topology {
                Topology::LockedEncoders => true,
                Topology::UnlockedEncoders => false,
                _ => random.random_bool(0.2),
            },
            video_track_count,
            has_audio: video_track_count == 0 || random.random_bool(0.8),
            section_variant: 0,
            frames_per_s: choose_value(random, [10, 25, 30]),
            segment_us: scenario.segment_us,
            key_frames_per_segment: choose_value(random, [1, 1, 1, 2]),
            fragment_us: draw_fragment_duration(random),
            delivery,
            has_styp: random.random_bool(0.5),
            has_manifest: delivery != Delivery::LongRequest && random.random_bool(0.7),
            irregularities: Irregularities {
                has_indexed_names: (self.irregular.as_mut()).is_some_and(|random| random.random()),
                ..Irregularities::default()
            },
        };
        if let Topology::OneEncoder | Topology::OneEncoderOnTwoGateways = topology {
            return self.add_encoder(template, false);
        }
        for encoder in 0..2 {
            let mut settings = RunSettings {
                encoder,
                gateways: vec![encoder % self.scenario.gateway_count],
                ..template.clone()
            };
            if self.random.random_bool(0.3) {
                settings.fragment_us = draw_fragment_duration(&mut self.random);
            }
            let may_stop = encoder == 0;
            self.add_encoder(settings, may_stop);
        }
    }

    /// Adds the runs of one encoder. With `may_stop`, the last one may end during the faults.
    fn add_encoder(&mut self, mut settings: RunSettings, may_stop: bool) {
        let random = &mut self.random;
        let max_delay_us = choose_value(random, [50_000, 300_000, 1_500_000]);
        settings.input_delay_us = random.random_range(1000..max_delay_us);
        let mut start_us = random.random_range(0..3 * SECOND_US);
        let stops = may_stop && random.random_bool(0.4);
        for remaining_restarts in (0..=choose_value(random, [0, 0, 1, 1, 2])).rev() {
            let latest_end_us = self.faults_end_us - 2 * SECOND_US;
            let is_last = start_us >= latest_end_us - SECOND_US || remaining_restarts == 0;
            let end_us = if is_last && (!stops || start_us >= latest_end_us - SECOND_US) {
                self.scenario.end_us
            } else {
                random.random_range(start_us + SECOND_US / 2..latest_end_us)
            };
            settings.id = self.scenario.runs.len();
            settings.capture_us = start_us..end_us;
            settings.is_final = end_us == self.scenario.end_us;
            settings.finishes_requests = settings.is_final || random.random_bool(0.3);
            settings.section_variant = choose_value(random, [0, settings.id as u32]);
            let mut run = settings.clone();
            if let Some(random) = self.irregular.as_mut().filter(|_| !run.reuses_name) {
                add_irregularities(&mut run, random, self.faults_end_us);
            }

            let may_step_back = self.has_overlaps
                && (!self.scenario.has_random_planner || self.has_unordered_steps);
            (run.irregularities.jump_us).take_if(|(_, jump_us)| *jump_us < 0 && !may_step_back);
            (run.irregularities.overlap_interval).take_if(|_| !self.has_overlaps);
            self.scenario.runs.push(Run::new(run));
            if is_last {
                return;
            }
            let max_pause_us = choose_value(random, [300_000, 2 * SECOND_US, 10 * SECOND_US]);
            start_us = latest_end_us.min(end_us + random.random_range(20_000..max_pause_us));
        }
    }

    fn add_node_faults(&mut self) {
        // Each scenario draws from a few kinds, so that one kind also occurs often and alone.
        let kinds = Vec::from_iter((0..3).map(|_| self.random.random_range(0..13)));
        for _ in 0..choose_value(&mut self.random, [0, 1, 1, 2, 3, 5]) {
            let interval_us = self.draw_interval();
            let random = &mut self.random;
            let gateway = random.random_range(0..self.scenario.gateway_count);
            let kind = match kinds.choose(random).unwrap() {
                0 | 1 => FaultKind::Crash {
                    gateway,
                    backup_time_us: None,
                },
                2 => FaultKind::Crash {
                    gateway,
                    backup_time_us: Some(
                        random.random_range(-SECOND_US..=interval_us.start).max(0),
                    ),
                },
                3 => FaultKind::Pause { gateway },
                4 | 5 => FaultKind::Partition {
                    gateway,
                    loses_only_replies: random.random_bool(0.3),
                },
                6 => FaultKind::Outage,
                7 => FaultKind::DelayedProposals,
                8 => FaultKind::ClockJump {
                    restarts_origin: random.random_bool(0.5),
                    offset_us: choose_value(random, [-3600, -5, 5, 3600]) * SECOND_US,
                },
                9 => FaultKind::Operation(OperationKind::Discontinuity),
                11 => FaultKind::WriteErrors { gateway },
                10 => FaultKind::Operation(OperationKind::Delete),
                _ => FaultKind::Operation(OperationKind::End),
            };
            let fault = Fault { kind, interval_us };
            if !(self.scenario.faults.iter()).any(|other| other.excludes_fault(&fault)) {
                self.scenario.faults.push(fault);
            }
        }
    }

    /// Half of the encoders repeat the requests that a gateway's downtime has failed.
    fn add_uploads(&mut self) {
        let repeats_failures = self.random.random_bool(0.5);
        let scenario = &mut self.scenario;
        for run in &scenario.runs {
            for &gateway in &run.settings.gateways {
                let downtimes = Vec::from_iter(scenario.list_crashes(gateway).map(|crash| crash.0));
                let restart_times_us = Vec::from_iter(downtimes.iter().map(|times| times.end));
                for upload in run.list_uploads(gateway, &restart_times_us) {
                    let (start_us, end_us) = (upload.get_start_time_us(), upload.get_end_time_us());
                    let downtime = (downtimes.iter())
                        .find(|times| times.start <= end_us && start_us < times.end);
                    if let Some(downtime) = downtime
                        && repeats_failures
                        && run.settings.delivery != Delivery::LongRequest
                        && downtime.end < run.get_stop_time_us()
                    {
                        let mut copy = upload.clone();
                        copy.hold_chunks(&(0..downtime.end + 1000));
                        scenario.uploads.push(copy);
                    }
                    scenario.uploads.push(upload);
                }
            }
        }
    }

    fn add_upload_faults(&mut self) {
        let kinds = Vec::from_iter((0..2).map(|_| self.random.random_range(0..6)));
        for _ in 0..choose_value(&mut self.random, [0, 0, 1, 2, 3, 6]) {
            let interval_us = self.draw_interval();
            let time_us = interval_us.start;
            let (random, uploads) = (&mut self.random, &mut self.scenario.uploads);
            let is_current = |upload: &Upload| {
                upload.get_start_time_us() <= time_us
                    && time_us <= upload.get_end_time_us() + self.scenario.segment_us
            };
            let indices = Vec::from_iter((0..uploads.len()).filter(|&i| is_current(&uploads[i])));
            let Some(&index) = indices.choose(random) else {
                continue;
            };
            let original = uploads[index].clone();
            let is_long = original.get_end_time_us() - original.get_start_time_us()
                > self.scenario.segment_us;
            let action = match kinds.choose(random).unwrap() {
                0 if !is_long => {
                    uploads[index].hold_chunks(&(0..interval_us.end));
                    "is delayed"
                }
                1 if !is_long => {
                    uploads.push(original.clone());
                    uploads
                        .last_mut()
                        .unwrap()
                        .hold_chunks(&(0..interval_us.end));
                    "is repeated"
                }
                2 if !is_long => {
                    uploads.remove(index);
                    "is lost"
                }
                3 if !is_long => {
                    cut_upload(&mut uploads[index], random);
                    if random.random_bool(0.5) {
                        uploads.push(original.clone());
                        uploads
                            .last_mut()
                            .unwrap()
                            .hold_chunks(&(0..interval_us.end));
                        "is cut and repeated"
                    } else {
                        "is cut"
                    }
                }
                4 => {
                    let link = (original.run, original.gateway);
                    for upload in uploads.iter_mut() {
                        if (upload.run, upload.gateway) == link {
                            upload.hold_chunks(&interval_us);
                        }
                    }
                    "and all others of its link arrive in a burst"
                }
                _ => {
                    uploads[index].hold_chunks(&interval_us);
                    "stalls"
                }
            };
            let description = format!(
                "{} of run {} to gateway {} {action}",
                original.path, original.run, original.gateway
            );
            (self.scenario.upload_faults).push((interval_us, description));
        }
    }

    /// Lets the origins lose media: through a short window, or through a recovery.
    fn add_data_loss(&mut self) {
        if self.random.random_bool(0.1) {
            self.scenario.window_s = 12;
        }
        let mut faults = self.scenario.faults.iter();
        // A recovery undoes operations too.
        if !faults.any(|fault| matches!(fault.kind, FaultKind::Operation(_)))
            && self.random.random_bool(0.1)
        {
            let interval_us = self.draw_interval();
            let age_us = choose_value(&mut self.random, [500_000, 5 * SECOND_US, 20 * SECOND_US]);
            let backup_time_us = (interval_us.start - self.random.random_range(0..age_us)).max(0);
            for kind in [FaultKind::Recovery { backup_time_us }, FaultKind::Outage] {
                let interval_us = interval_us.clone();
                self.scenario.faults.push(Fault { kind, interval_us });
            }
        }
    }

    fn draw_interval(&mut self) -> Range<i64> {
        let random = &mut self.random;
        let max_duration_us = choose_value(random, [300_000, 3 * SECOND_US, 10 * SECOND_US]);
        let duration_us = random.random_range(10_000..max_duration_us.min(self.faults_end_us));
        let start_us = random.random_range(0..self.faults_end_us - duration_us);
        start_us..start_us + duration_us
    }
}

impl Fault {
    pub fn get_gateway(&self) -> Option<usize> {
        match self.kind {
            FaultKind::Crash { gateway, .. }
            | FaultKind::Pause { gateway }
            | FaultKind::Partition { gateway, .. } => Some(gateway),
            _ => None,
        }
    }

    /// Whether a gateway's cluster clock can trail that of the origins because of this fault.
    pub fn delays_clock(&self) -> bool {
        matches!(self.kind, FaultKind::Crash { .. })
    }

    pub fn overlaps(&self, interval_us: &Range<i64>) -> bool {
        self.interval_us.start <= interval_us.end && interval_us.start <= self.interval_us.end
    }

    /// A process cannot crash or pause while it is down or paused.
    fn excludes_fault(&self, other: &Self) -> bool {
        let stops_process = |fault: &Self| {
            matches!(
                fault.kind,
                FaultKind::Crash { .. } | FaultKind::Pause { .. }
            )
        };
        stops_process(self)
            && stops_process(other)
            && self.get_gateway() == other.get_gateway()
            && self.overlaps(&other.interval_us)
    }
}

/// Changes the ladder and the timestamps of one run, before `faults_end_us`.
fn add_irregularities(settings: &mut RunSettings, random: &mut SmallRng, faults_end_us: i64) {
    if random.random_bool(0.5) {
        settings.video_track_count = choose_value(random, [0, 1, 1, 2, 2]);
        settings.has_audio = settings.video_track_count == 0 || random.random_bool(0.8);
    }
    let (capture_us, irregularities) = (&settings.capture_us, &mut settings.irregularities);
    let duration_us = capture_us.end.min(faults_end_us) - capture_us.start;
    irregularities.has_own_grid = random.random_bool(0.3);
    if settings.video_track_count > 0 && settings.has_audio && random.random_bool(0.4) {
        let delay_us = random.random_range(0..duration_us.clamp(1, 3 * settings.segment_us));
        irregularities.start_delays_us[random.random_range(0..2)] = delay_us;
    }
    if !settings.is_locked && duration_us > settings.segment_us && random.random_bool(0.25) {
        let segment = random.random_range(1..=duration_us / settings.segment_us);
        let jump_s = choose_value(random, [-500, -30, 3, 30, 600]);
        irregularities.jump_us = Some((segment, jump_s * SECOND_US));
    }
    if random.random_bool(0.15) {
        irregularities.overlap_interval = Some(random.random_range(2..12));
    }
}

/// Ends `upload` with a reset, inside one of its chunks or just before it.
fn cut_upload(upload: &mut Upload, random: &mut SmallRng) {
    let chunk_count = random.random_range(1..=upload.chunks.len());
    upload.chunks.truncate(chunk_count);
    let last = &mut upload.chunks[chunk_count - 1];
    let length = random.random_range(0..last.bytes.len().max(1));
    last.bytes.truncate(choose_value(random, [0, length]));
    last.content = Content::Other;
    upload.is_cut = true;
}

fn draw_fragment_duration(random: &mut SmallRng) -> i64 {
    let durations_ms = [0, 100, 200, 200, 333, 333, 333, 333, 500, 500, 1000, 2000];
    choose_value(random, durations_ms) * 1000
}

fn choose_value<T: Copy, const N: usize>(random: &mut SmallRng, values: [T; N]) -> T {
    values[random.random_range(0..N)]
}
