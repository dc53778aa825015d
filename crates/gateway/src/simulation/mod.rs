//! Runs spools and forwarders against the origins' state machine, in virtual time.
//!
//! A model of an encoder numbers the parts, so no code is shared with the segmenter. All encoders
//! capture one event, and a part's index is its position in that event.

mod gateway;
mod losses;
mod origins;
mod tests;

use std::{collections::VecDeque, fs, ops::Range, path::PathBuf};

use bytes::Bytes;
use livetier_sequencer::Command;
use rand::{SeedableRng, rngs::StdRng};

use self::{
    gateway::{Gateway, Link},
    origins::Origins,
};
use crate::segmenter::{PartInfo, PartSource};

const TRACKS: [&str; 2] = ["video", "audio"];
const SECOND_US: i64 = 1_000_000;
const STEP_US: i64 = 50_000;
const PART_US: i64 = 500_000;
const PEER_POLL_INTERVAL_US: i64 = 500_000;
const PARTS_PER_SEGMENT: i64 = 4;
const SEGMENT_US: i64 = PARTS_PER_SEGMENT * PART_US;
const START_DATE_US: i64 = 1_800_000_000 * SECOND_US;

/// Identifies a part, and is its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Tag {
    index: i64,
    gateway: usize,
    track: usize,
    run: u8,
}

/// The first number in a variant is a gateway's index, and the second is a track's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Outage,
    SlowCommits,
    Partition(usize),
    LostReplies(usize),
    /// The segments that start during the fault are not sent.
    TrackLoss(usize, usize),
    /// The parts arrive when the fault ends.
    TrackDelay(usize, usize),
    /// Each segment is sent when it is complete.
    WholeSegments(usize),
    /// A new run with another initialization section follows.
    EncoderDown(usize),
    /// The encoder continues with contiguous timestamps, and does not catch up.
    EncoderPause(usize),
    /// The gateways cannot poll each other.
    PeerPartition,
    GatewayDown(usize),
    DiskError(usize),
}

struct Simulation {
    /// Since the start of the event.
    time_us: i64,
    /// Each fault with its interval in microseconds.
    faults: Vec<(Range<i64>, Fault)>,
    origins: Origins,
    gateways: Vec<Gateway>,
    encoders: Vec<Encoder>,
    /// All gateways get the bytes of the first encoder, as from ffmpeg's `tee` muxer.
    has_shared_encoder: bool,
    rng: StdRng,
}

#[derive(Default)]
struct Encoder {
    run: u8,
    /// The first segment of the current period. `None` from a break until the next segment.
    period_start: Option<i64>,
    /// The constant delay of each track.
    lag_us: [i64; 2],
    unsent_parts: [VecDeque<(Tag, PartInfo)>; 2],
}

impl Tag {
    fn to_bytes(self) -> Bytes {
        let [high, low] = (self.index as u16).to_be_bytes();
        vec![high, low, self.gateway as u8, self.track as u8, self.run].into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let &[high, low, gateway, track, run] = bytes.last_chunk().unwrap();
        Self {
            index: u16::from_be_bytes([high, low]).into(),
            gateway: gateway.into(),
            track: track.into(),
            run,
        }
    }

    fn get_segment(self) -> i64 {
        self.index / PARTS_PER_SEGMENT
    }

    fn get_init(self) -> Bytes {
        let file: &[u8] = match (self.track, (self.gateway + usize::from(self.run)) % 2) {
            (0, 0) => include_bytes!("../../../publisher/demo/video-360p.mp4"),
            (0, _) => include_bytes!("../../../publisher/demo/video-180p.mp4"),
            _ => include_bytes!("../../../publisher/demo/audio.mp4"),
        };
        let skip_box = |offset: usize| {
            offset + u32::from_be_bytes(*file[offset..].first_chunk().unwrap()) as usize
        };
        Bytes::from_static(&file[..skip_box(skip_box(0))])
    }
}

impl Simulation {
    /// The intervals of `faults` are in seconds.
    fn new(gateway_count: usize, faults: &[(Range<f64>, Fault)]) -> Self {
        let convert_to_us = |time_s: f64| (time_s * 1e6) as i64;
        let faults = faults
            .iter()
            .map(|(range, fault)| (convert_to_us(range.start)..convert_to_us(range.end), *fault));
        let mut simulation = Self {
            time_us: 0,
            faults: faults.collect(),
            origins: Origins::default(),
            gateways: (0..gateway_count)
                .map(|index| Gateway::new(index, gateway_count > 1))
                .collect(),
            encoders: (0..gateway_count).map(|_| Encoder::default()).collect(),
            has_shared_encoder: false,
            rng: StdRng::seed_from_u64(0),
        };
        // The first gateway starts as the active one.
        simulation
            .faults
            .push((0..SEGMENT_US, Fault::EncoderDown(1)));
        simulation
    }

    fn run_until(&mut self, time_s: i64) {
        while self.time_us < time_s * SECOND_US {
            if self.time_us % 500_000 == 0 && !self.has_fault(Fault::Outage) {
                self.origins
                    .apply_command(Command::Tick { elapsed_ms: 500 })
                    .unwrap();
            }
            if self.time_us % PEER_POLL_INTERVAL_US == 0 {
                self.poll_peers();
            }
            (0..self.gateways.len()).for_each(|index| self.run_gateway(index));
            self.time_us += STEP_US;
            self.origins.time_us = self.time_us;
        }
    }

    /// Stops the encoders at `time_s`, and runs until the spools are empty.
    fn finish_at(&mut self, time_s: i64) {
        for index in 0..self.gateways.len() {
            self.faults.push((
                time_s * SECOND_US + STEP_US..i64::MAX,
                Fault::EncoderDown(index),
            ));
        }
        for end_s in time_s + 1..time_s + 60 {
            self.run_until(end_s);
            let mut processes = self.gateways.iter().flat_map(|gateway| &gateway.process);
            if processes.all(|process| process.spool.count_parts() == 0) {
                return;
            }
        }
        panic!("a spool does not drain after {:?}", self.faults);
    }

    /// Kills the gateway's process. The next step starts another, unless a fault prevents that.
    fn kill_gateway(&mut self, index: usize) {
        self.gateways[index].process = None;
        self.encoders[index] = Encoder {
            run: self.encoders[index].run,
            ..Encoder::default()
        };
    }

    fn read_disk(&self, index: usize) -> Vec<(PathBuf, Vec<u8>)> {
        let paths = fs::read_dir(self.gateways[index].get_directory())
            .unwrap()
            .map(|entry| entry.unwrap().path());
        paths
            .map(|path| (path.clone(), fs::read(path).unwrap()))
            .collect()
    }

    fn has_fault(&self, fault: Fault) -> bool {
        self.has_fault_at(fault, self.time_us)
    }

    fn has_fault_at(&self, fault: Fault, time_us: i64) -> bool {
        self.faults
            .iter()
            .any(|(range, other)| *other == fault && range.contains(&time_us))
    }

    fn poll_peers(&mut self) {
        for index in 0..self.gateways.len() {
            self.gateways[index].writer_delay_us = (self.gateways.get(1 - index))
                .filter(|_| !self.has_fault(Fault::PeerPartition))
                .and_then(Gateway::get_publish_delay_us);
        }
    }

    /// Returns `time_us` minus the time for which the encoder of `gateway` has paused.
    fn get_media_time_us(&self, gateway: usize) -> i64 {
        let pauses_us = (self.faults.iter())
            .filter(|(_, fault)| *fault == Fault::EncoderPause(gateway))
            .map(|(range, _)| self.time_us.clamp(range.start, range.end) - range.start);
        self.time_us - pauses_us.sum::<i64>()
    }

    fn run_gateway(&mut self, index: usize) {
        let fault = Fault::EncoderDown(index);
        self.encoders[index].run +=
            u8::from(self.has_fault(fault) && !self.has_fault_at(fault, self.time_us - STEP_US));
        let is_disk_failed = self.has_fault(Fault::DiskError(index));
        if is_disk_failed != self.has_fault_at(Fault::DiskError(index), self.time_us - STEP_US) {
            self.gateways[index].set_disk_failed(is_disk_failed);
        }
        if self.has_fault(Fault::GatewayDown(index))
            || (is_disk_failed && self.gateways[index].process.is_none())
        {
            return self.kill_gateway(index);
        }
        if self.gateways[index].process.is_none() {
            self.gateways[index].start_process();
        }
        self.encode_parts(index);
        let now_us = START_DATE_US + self.time_us;
        let is_sending = !self.has_fault(Fault::WholeSegments(index))
            || self.time_us % SEGMENT_US == index as i64 * PART_US;
        for track in 0..TRACKS.len() {
            if is_sending && !self.has_fault(Fault::TrackDelay(index, track)) {
                let media_time_us = self.get_media_time_us(index);
                let encoder = &mut self.encoders[index];
                let end_us = media_time_us - encoder.lag_us[track];
                while let Some((tag, info)) =
                    encoder.unsent_parts[track].pop_front_if(|(_, info)| {
                        info.start_us + PART_US <= end_us || encoder.lag_us[track] == 0
                    })
                {
                    self.gateways[index].push_part(tag, info, now_us);
                }
            }
        }
        let delivers_requests =
            !self.has_fault(Fault::Outage) && !self.has_fault(Fault::Partition(index));
        let link = Link {
            delivers_requests,
            delivers_replies: delivers_requests && !self.has_fault(Fault::LostReplies(index)),
            max_delay_us: if self.has_fault(Fault::SlowCommits) {
                700_000
            } else {
                30_000
            },
        };
        self.gateways[index].run_step(&mut self.origins, &link, now_us, &mut self.rng);
    }

    /// Queues the parts whose media ends now.
    fn encode_parts(&mut self, gateway: usize) {
        if self.has_fault(Fault::EncoderDown(gateway)) {
            self.encoders[gateway].period_start = None;
            return;
        }
        if self.has_fault(Fault::EncoderPause(gateway)) {
            return;
        }
        let media_time_us = self.get_media_time_us(gateway);
        let index = media_time_us / PART_US - 1;
        let (segment, part) = (index / PARTS_PER_SEGMENT, index % PARTS_PER_SEGMENT);
        for (track, name) in TRACKS.into_iter().enumerate() {
            let is_sent = media_time_us % PART_US == 0
                && !self.has_fault_at(Fault::TrackLoss(gateway, track), segment * SEGMENT_US);
            let encoder = &mut self.encoders[gateway];
            let Some(period_start) = encoder.period_start.filter(|_| is_sent) else {
                continue;
            };
            let (source, run) = if self.has_shared_encoder {
                (0, 0)
            } else {
                (gateway, encoder.run)
            };
            let tag = Tag {
                index,
                gateway: source,
                track,
                run,
            };
            let info = PartInfo {
                track: name.into(),
                period: period_start as u64,
                segment: segment - period_start,
                part: part as u32,
                start_us: index * PART_US,
                duration_us: PART_US,
                independent: part == 0,
                // Some segments are closed only by the next one.
                last: part == PARTS_PER_SEGMENT - 1 && segment % 3 > 0,
                init: (part == 0).then(|| tag.get_init()),
                source: PartSource::with_run_id(encoder.run.into()),
                ..PartInfo::default()
            };
            encoder.unsent_parts[track].push_back((tag, info));
        }
        if media_time_us % SEGMENT_US == 0 {
            self.encoders[gateway]
                .period_start
                .get_or_insert(media_time_us / SEGMENT_US);
        }
    }
}
