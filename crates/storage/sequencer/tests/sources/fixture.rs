//! Runs the sequencer and the planner in virtual time, with gateways that forward at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use livetier_sequencer::{
    Command, Outcome, Rejection, Sequencer,
    sources::{
        AppendRequest, Plan, PlannerInput, SourceCommand, SourceSettings, SourceStatus,
        TrackAppend, plan_stream,
    },
};
use livetier_timeline::{Checksum, Segment, Stream, Track, TrackKind};

use crate::encoder::{Encoder, SECOND, Upload};

pub const STREAM: &str = "final";
/// The cluster time and the wall time at the start of each test.
pub const ORIGIN_US: i64 = 1_800_000_000 * SECOND;
const STEP_US: i64 = 10_000;

type PlanEditor = Box<dyn FnMut(&Sequencer, Option<Plan>) -> Option<Plan>>;

#[derive(Default)]
pub struct Fixture {
    pub sequencer: Sequencer,
    pub settings: SourceSettings,
    /// From the start of the test, as are the ranges of `outages`.
    pub time_us: i64,
    /// The times at which a gateway cannot reach the origins.
    pub outages: Vec<(&'static str, Range<i64>)>,
    /// A gateway that can forward only one part in this time.
    pub upload_interval_us: Option<(&'static str, i64)>,
    /// Changes each plan, whose rejection is then no failure.
    pub plan_editor: Option<PlanEditor>,
    /// The log may refuse plans.
    pub allows_rejections: bool,
    pub plan_count: usize,
    /// Adds to the append of each upload.
    pub append_editor: Option<fn(&Upload, &mut TrackAppend)>,
    pub uploads: BTreeMap<Checksum, Upload>,
    /// The times at which the first track has grown.
    pub publication_times_us: Vec<i64>,
    pending: Vec<Upload>,
    gateways: BTreeSet<&'static str>,
}

/// Runs `encoders` for `duration_s`, and checks the result.
pub fn run_encoders(encoders: &[Encoder], duration_s: i64) -> Fixture {
    let mut fixture = Fixture::new(encoders);
    fixture.run_until(duration_s * SECOND);
    fixture
}

impl Fixture {
    pub fn new(encoders: &[Encoder]) -> Self {
        let mut pending = Vec::from_iter(
            encoders
                .iter()
                .flat_map(|encoder| encoder.list_uploads(ORIGIN_US)),
        );
        pending.sort_by_key(|upload| upload.part.arrived_at_us);
        Self {
            uploads: pending
                .iter()
                .map(|upload| (upload.part.checksum, upload.clone()))
                .collect(),
            gateways: encoders.iter().map(|encoder| encoder.gateway).collect(),
            pending,
            ..Self::default()
        }
    }

    /// Delays the arrival of each part by what `get_delay_us` returns for it.
    pub fn delay_uploads(&mut self, get_delay_us: impl Fn(&Upload) -> i64) {
        for upload in self.pending.iter_mut().chain(self.uploads.values_mut()) {
            upload.part.arrived_at_us += get_delay_us(upload);
        }
        self.pending.sort_by_key(|upload| upload.part.arrived_at_us);
    }

    /// Changes each part that has not been sent yet.
    pub fn edit_uploads(&mut self, edit: impl Fn(&mut Upload)) {
        let uploads = self.pending.iter_mut().chain(self.uploads.values_mut());
        uploads.for_each(edit);
    }

    pub fn apply(&mut self, command: Command) -> Result<Outcome, Rejection> {
        self.sequencer.apply_command(&command, &mut Vec::new())
    }

    pub fn apply_source_command(&mut self, command: SourceCommand) -> Result<Outcome, Rejection> {
        self.apply(Command::Source(Box::new(command)))
    }

    /// Applies an operator's `command`, as an origin does.
    pub fn apply_request(&mut self, command: Command) -> Outcome {
        let now_us = ORIGIN_US + self.time_us;
        self.apply_source_command(SourceCommand::AdvanceClock {
            now_us,
            wall_us: None,
        })
        .unwrap();
        self.apply(command).unwrap()
    }

    pub fn send_request(&mut self, request: AppendRequest) -> SourceStatus {
        let received_at_us = ORIGIN_US + self.time_us;
        let command = SourceCommand::Append {
            request: request.clone(),
            received_at_us,
        };
        self.apply_source_command(command).unwrap();
        self.sequencer.get_source_status(&request, received_at_us)
    }

    pub fn create_request(&self, gateway: &str, source: &str) -> AppendRequest {
        let now_us = ORIGIN_US + self.time_us;
        let oldest = self
            .pending
            .iter()
            .find(|upload| upload.encoder.gateway == gateway);
        AppendRequest {
            stream: STREAM.into(),
            source: source.into(),
            gateway: gateway.into(),
            sent_at_us: now_us,
            complete_at_us: oldest.map_or(now_us, |upload| upload.part.arrived_at_us.min(now_us)),
            settings: self.settings,
            ..AppendRequest::default()
        }
    }

    /// Appends `upload` after the stored range that precedes it.
    pub fn send_upload(&mut self, upload: &Upload) -> SourceStatus {
        let (encoder, part) = (&upload.encoder, upload.part);
        let mut request = AppendRequest {
            started_at_us: ORIGIN_US + encoder.start_us,
            continues_stream: encoder.continues_stream,
            tracks: vec![TrackAppend {
                track: upload.description.name.clone(),
                description: Some(upload.description.clone()),
                sections: vec![upload.section.clone()],
                pending_from_us: Some(part.start_us),
                parts: vec![part],
                ..TrackAppend::default()
            }],
            ..self.create_request(encoder.gateway, encoder.id)
        };
        let status = self.sequencer.get_source_status(&request, 0);
        let range = status
            .tracks
            .get(&upload.description.name)
            .and_then(|track| track.ranges.first());
        request.tracks[0].previous_end_us = range
            .filter(|range| range.start <= part.start_us)
            .map(|range| range.end);
        if let Some(edit_append) = self.append_editor {
            edit_append(upload, &mut request.tracks[0]);
        }
        self.send_request(request)
    }

    pub fn run_until(&mut self, end_us: i64) {
        while self.time_us < end_us {
            self.time_us += STEP_US;
            let part_count = self.count_first_track_parts();
            for gateway in self.gateways.clone() {
                let mut outages = self.outages.iter();
                if !outages.any(|(name, range)| *name == gateway && range.contains(&self.time_us)) {
                    self.forward_uploads(gateway);
                }
            }
            if self.time_us % 500_000 == 0 {
                self.apply(Command::Tick { elapsed_ms: 500 }).unwrap();
            }
            self.run_planner();
            if self.count_first_track_parts() > part_count {
                self.publication_times_us.push(self.time_us);
            }
        }
        self.check_safety();
    }

    fn forward_uploads(&mut self, gateway: &str) {
        let now_us = ORIGIN_US + self.time_us;
        let interval_us = self.upload_interval_us.filter(|(name, _)| *name == gateway);
        let mut budget = interval_us.map_or(usize::MAX, |(_, interval_us)| {
            usize::from(self.time_us % interval_us == 0)
        });
        while budget > 0
            && let Some(index) = (self.pending.iter())
                .take_while(|upload| upload.part.arrived_at_us <= now_us)
                .position(|upload| upload.encoder.gateway == gateway)
        {
            budget -= 1;
            let upload = self.pending.remove(index);
            self.send_upload(&upload);
            self.run_planner();
        }
        if self.time_us % 250_000 == 0 {
            self.send_request(self.create_request(gateway, "heartbeat"));
        }
    }

    pub fn run_planner(&mut self) {
        let now_us = ORIGIN_US + self.time_us;
        let input = PlannerInput {
            now_us,
            wall_us: now_us,
            random: self.time_us as u64,
        };
        for count in 0.. {
            let plan = plan_stream(&self.sequencer, STREAM, &input);
            if let Some(edit_plan) = &mut self.plan_editor {
                let plan = edit_plan(&self.sequencer, plan);
                let _ = plan.map(|plan| self.apply_source_command(SourceCommand::Plan(plan)));
                return;
            }
            let Some(plan) = plan else {
                return;
            };
            let result = self.apply_source_command(SourceCommand::Plan(plan.clone()));
            self.plan_count += 1;
            assert!(
                (result.is_ok() || self.allows_rejections) && count < 200,
                "{result:?} at {} for {plan:?}",
                self.time_us
            );
        }
    }

    fn count_first_track_parts(&self) -> u64 {
        let stream = self.sequencer.timeline().find_stream(STREAM);
        stream.map_or(0, |stream| stream.tracks[0].part_indices().end)
    }

    pub fn get_stream(&self) -> &Stream {
        self.sequencer.timeline().find_stream(STREAM).unwrap()
    }

    pub fn get_track(&self, name: &str) -> &Track {
        let stream = self.get_stream();
        &stream.tracks[usize::from(stream.definition.find_track(name).unwrap())]
    }

    pub fn list_published(&self, track: &str) -> Vec<&Upload> {
        let parts = self
            .get_track(track)
            .segments()
            .iter()
            .flat_map(|segment| &segment.parts);
        parts
            .filter_map(|part| self.uploads.get(&part.checksum))
            .collect()
    }

    /// Counts the parts that reached a gateway, and are not published.
    pub fn count_unpublished(&self) -> usize {
        let published = BTreeSet::from_iter(
            self.get_stream()
                .iter_parts()
                .map(|(_, part)| part.checksum),
        );
        let uploads = self.uploads.values();
        let uploads =
            uploads.filter(|upload| upload.part.arrived_at_us <= ORIGIN_US + self.time_us);
        uploads
            .filter(|upload| !published.contains(&upload.part.checksum))
            .count()
    }

    /// Returns the longest time between two publications in the first track.
    pub fn get_longest_pause_us(&self) -> i64 {
        let pauses_us = self
            .publication_times_us
            .array_windows()
            .map(|[earlier, later]| later - earlier);
        pauses_us.max().unwrap()
    }

    /// Describes each segment by its run, and its first and last decode time in tenths of a second.
    /// `|` is a discontinuity, `-` a gap, and `~` marks a segment without a key frame.
    pub fn describe_track(&self, name: &str) -> String {
        let (mut words, mut sequence) = (Vec::new(), None);
        for segment in self.get_track(name).segments().iter() {
            let current = segment.header.discontinuity_sequence;
            if sequence
                .replace(current)
                .is_some_and(|previous| previous != current)
            {
                words.push("|".into());
            }
            words.push(self.describe_segment(segment));
        }
        words.join(" ")
    }

    fn describe_segment(&self, segment: &Segment) -> String {
        let Some((first, last)) = segment.parts.first().zip(segment.parts.last()) else {
            return "-".into();
        };
        let [Some(first), Some(last)] = [first, last].map(|part| self.uploads.get(&part.checksum))
        else {
            return "direct".into();
        };
        let [start, end] =
            [first.part.start_us, last.part.end_us].map(|time_us| time_us % ORIGIN_US / 100_000);
        let mark = if first.part.independent { "" } else { "~" };
        format!("{mark}{}{start}-{end}", first.encoder.id)
    }

    /// Checks what must hold whatever the planner does.
    pub fn check_safety(&self) {
        let Some(stream) = self.sequencer.timeline().find_stream(STREAM) else {
            return;
        };
        let (mut checksums, mut headers) = (BTreeSet::new(), BTreeMap::new());
        for (track, definition) in stream.tracks.iter().zip(&stream.definition.tracks) {
            let (mut previous, mut latest_us) = (None::<&Upload>, BTreeMap::new());
            let mut sequence = None;
            for segment in track.segments().iter() {
                let header = segment.header;
                // A player resets its decoder at a gap and at a discontinuity.
                if segment.is_gap()
                    || sequence.replace(header.discontinuity_sequence)
                        != Some(header.discontinuity_sequence)
                {
                    previous = None;
                }
                let first = headers.entry((header.msn, None)).or_insert(header);
                assert_eq!(first.discontinuity_sequence, header.discontinuity_sequence);
                if definition.kind == TrackKind::Video && self.plan_editor.is_none() {
                    let first = headers.entry((header.msn, Some(()))).or_insert(header);
                    assert_eq!(first.date_us, header.date_us, "segment {}", header.msn);
                }
                assert!(
                    u64::from(segment.duration_us) <= stream.definition.max_segment_duration_us()
                );
                for upload in segment
                    .parts
                    .iter()
                    .filter_map(|part| self.uploads.get(&part.checksum))
                {
                    assert!(
                        checksums.insert(upload.part.checksum),
                        "a part is published twice"
                    );
                    assert_eq!(track.get_init(header.init.unwrap()), Some(&upload.section));
                    let key = (upload.encoder.id, &upload.description.name);
                    assert!(
                        latest_us.insert(key, upload.part.start_us) < Some(upload.part.start_us)
                    );
                    let is_chained = previous.is_some_and(|previous| {
                        (
                            previous.encoder.content,
                            &previous.description.name,
                            Some(previous.part.start_us),
                        ) == (
                            upload.encoder.content,
                            &upload.description.name,
                            upload.previous_us,
                        )
                    });
                    let is_first = previous.is_none() && track.part_indices().start > 0;
                    assert!(
                        upload.part.independent
                            || is_chained
                            || is_first
                            || upload.encoder.continues_stream
                    );
                    previous = Some(upload);
                }
            }
        }
    }
}
