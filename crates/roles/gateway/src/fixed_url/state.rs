//! The runs, and the sections and manifests that no run has claimed yet.
//!
//! Fields that end in `_at_us` are on the cluster clock. The others that hold an instant are on the
//! listening clock, which stands still while the gateway is down or paused: a silence counts only if a
//! request could have ended it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use livetier_cmaf::{CmafError, InitSection};
use serde::{Deserialize, Serialize};

use super::timeline::{FragmentId, JITTER_US, Timeline};
use crate::declarations::Declarations;

/// A run expires after this many silent target durations while another sends.
const EXPIRY_TARGET_DURATIONS: i64 = 3;

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct State {
    /// The listening clock.
    pub now_us: i64,
    /// Silences count up to this time. A request that waits beyond its deadline may end one.
    #[serde(skip)]
    pub decided_us: i64,
    #[serde(skip)]
    pub target_duration_us: i64,
    pub run_count: u64,
    /// Oldest first, as are `sections`.
    pub runs: Vec<Run>,
    pub sections: Vec<Section>,
    #[serde(skip)]
    pub unclaimed_manifests: Vec<Manifest>,
    #[serde(skip)]
    pub refusals: Vec<Refusal>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Run {
    pub id: String,
    pub began_at_us: i64,
    pub opened_us: i64,
    /// An MPD has shown that another run sends, while this one was silent.
    pub is_stopped: bool,
    pub manifests: Vec<Manifest>,
    pub declarations: Declarations,
    pub tracks: BTreeMap<String, Track>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Track {
    pub init: StoredSection,
    /// The decode time at which `init` replaced another section.
    pub init_start_us: Option<i64>,
    /// Added to the decode times, to put them on the clock of the run's other tracks.
    pub shift_us: i64,
    pub opened_us: i64,
    pub sent_us: i64,
    /// The number in the path of the latest request.
    pub segment_number: Option<u64>,
    /// The number in the latest `mfhd` box.
    pub sequence_number: u32,
    pub timeline: Timeline,
    /// This process has assigned a request to it.
    #[serde(skip)]
    pub is_observed: bool,
}

/// An initialization section that has had no media.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Section {
    pub track: String,
    pub init: StoredSection,
    pub arrived_at_us: i64,
    pub opened_us: i64,
    /// An MPD has shown that the running encoder continues without it.
    pub is_foreign: bool,
    pub is_expired: bool,
    /// The request that carries it, while that is open.
    #[serde(skip)]
    pub request: Option<u64>,
}

/// An encoder's MPD.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Empty if an older spool format did not store it.
    pub file: String,
    pub start_time: Option<String>,
    pub opened_us: i64,
    pub sent_us: i64,
    /// This process has received it, so it shows that the encoder has outlasted any downtime.
    #[serde(skip)]
    pub is_observed: bool,
    #[serde(skip)]
    pub declarations: Declarations,
}

/// The first fragment of a request, and its end.
pub(super) type Position = (FragmentId, i64);

/// A recently refused request.
#[derive(Debug)]
pub(super) struct Refusal {
    pub track: String,
    /// Absent if no section could read the request.
    pub position: Option<Position>,
    pub segment_number: Option<u64>,
    pub arrived_us: i64,
    pub candidates: Predecessors,
}

/// What is known about the refused requests that a request can follow.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Predecessors {
    /// The `opened_us` of each track and section that can have sent one.
    pub senders: BTreeSet<i64>,
    /// If an encoder without a known section can have sent one: how far the request is from its clock.
    pub unknown_distance_us: Option<i64>,
    /// When two requests last had other samples for one time.
    pub contested_us: Option<i64>,
}

/// An initialization section that is stored as its bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Bytes", try_from = "Bytes")]
pub(super) struct StoredSection(pub InitSection);

impl State {
    /// Every running encoder starts a request for each of its tracks within this time.
    pub fn get_wait_us(&self) -> i64 {
        self.target_duration_us + JITTER_US
    }

    pub fn get_expiry_us(&self) -> i64 {
        EXPIRY_TARGET_DURATIONS * self.target_duration_us
    }

    /// Yields the track `name` of each run that has it, with the run's index.
    pub fn list_tracks(&self, name: &str) -> impl Iterator<Item = (usize, &Track)> {
        let runs = self.runs.iter().enumerate();
        runs.filter_map(move |(index, run)| Some((index, run.tracks.get(name)?)))
    }

    /// Yields the sections of the track `name`, the pending and the newest ones first.
    pub fn list_inits(&self, name: &str) -> impl Iterator<Item = &InitSection> {
        let claimed = self
            .runs
            .iter()
            .filter_map(move |run| Some(&run.tracks.get(name)?.init.0));
        let pending = self
            .sections
            .iter()
            .filter(move |section| section.track == name);
        claimed.chain(pending.map(|section| &section.init.0)).rev()
    }

    /// The other run must have lasted for a while, since requests that were delayed by a network fault
    /// arrive together with those of a run that started during it.
    pub fn is_track_expired(&self, name: &str, run_index: usize) -> bool {
        let (run, track) = (&self.runs[run_index], &self.runs[run_index].tracks[name]);
        run.is_stopped
            || self.list_tracks(name).any(|(_, other)| {
                (other.opened_us > track.sent_us
                    || other.sent_us > track.sent_us + self.get_wait_us())
                    && self.decided_us - track.sent_us > self.get_expiry_us()
                    && self.decided_us - other.opened_us > self.get_wait_us()
            })
    }

    pub fn expire_sections(&mut self) {
        let is_expired = |section: &Section| {
            let mut tracks = self.list_tracks(&section.track).map(|(_, track)| track);
            let is_replaced = self
                .sections
                .iter()
                .any(|other| other.track == section.track && other.opened_us > section.opened_us);
            let (init, expiry_us) = (&section.init.0, self.get_expiry_us());
            // Shaka Packager uploads its section again, with the duration, when it exits.
            let is_final =
                |track: &Track| track.init.0 != *init && track.init.0.is_equivalent(init);
            let has_ended = |track: &Track| {
                (is_replaced && is_final(track))
                    || track.timeline.latest_at_us > section.arrived_at_us + expiry_us
            };
            ((is_replaced && self.decided_us > section.opened_us + expiry_us)
                || tracks.any(has_ended))
                && !self.is_section_in_doubt(section)
        };
        let flags = Vec::from_iter(self.sections.iter().map(is_expired));
        for (section, is_expired) in self.sections.iter_mut().zip(flags) {
            section.is_expired |= is_expired;
        }
    }

    /// Records that an MPD has identified the run of a request of the track `name` that arrived at
    /// `arrived_us`. The encoders that sent nothing while it waited have stopped.
    pub fn record_identification(&mut self, name: &str, arrived_us: i64) {
        for run in &mut self.runs {
            run.is_stopped |=
                run.get_sent_us() < arrived_us && !run.has_sent_manifest_after(arrived_us);
        }
        for section in self
            .sections
            .iter_mut()
            .filter(|section| section.track == name)
        {
            section.is_foreign |= section.opened_us <= arrived_us;
        }
    }

    /// Returns the run that started together with `section`, and lacks its track.
    pub fn find_sibling_run(&self, section: &Section) -> Option<usize> {
        let measure_distance = |run: &Run| (run.opened_us - section.opened_us).abs();
        let siblings = self.runs.iter().enumerate().filter(|(_, run)| {
            !run.tracks.contains_key(&section.track)
                && run.get_sent_us() >= section.opened_us
                && measure_distance(run) <= self.get_wait_us()
                && !self.is_run_replaced(run, section)
        });
        siblings
            .min_by_key(|(_, run)| measure_distance(run))
            .map(|(index, _)| index)
    }

    /// Whether a later section for another track of `run` arrived about when `section` did.
    pub fn is_run_replaced(&self, run: &Run, section: &Section) -> bool {
        run.list_other_tracks(&section.track).any(|(name, track)| {
            let pending = self.sections.iter().filter(|other| other.track == *name);
            let claimed = self.list_tracks(name).map(|(_, other)| other.opened_us);
            let mut times = pending.map(|other| other.opened_us).chain(claimed);
            times.any(|opened_us| {
                opened_us > track.opened_us && opened_us >= section.opened_us - self.get_wait_us()
            })
        })
    }
}

impl Run {
    pub fn get_sent_us(&self) -> i64 {
        (self.tracks.values().map(|track| track.sent_us).max()).unwrap_or(self.opened_us)
    }

    pub fn list_other_tracks(&self, name: &str) -> impl Iterator<Item = (&String, &Track)> {
        self.tracks.iter().filter(move |(other, _)| *other != name)
    }

    /// Whether a track other than `name` has sent media that cannot have been in flight at `time_us`.
    pub fn has_continued_after(&self, name: &str, time_us: i64) -> bool {
        self.list_other_tracks(name)
            .any(|(_, track)| track.sent_us > time_us + JITTER_US)
    }
}

impl Track {
    pub fn new(section: &Section, sent_us: i64, shift_us: i64) -> Self {
        Self {
            init: section.init.clone(),
            init_start_us: None,
            shift_us,
            opened_us: section.opened_us,
            sent_us,
            segment_number: None,
            sequence_number: 0,
            timeline: Timeline::default(),
            is_observed: true,
        }
    }
}

impl Section {
    pub fn new(track: &str, init: StoredSection, arrived_at_us: i64, opened_us: i64) -> Self {
        Self {
            track: track.into(),
            init,
            arrived_at_us,
            opened_us,
            is_foreign: false,
            is_expired: false,
            request: None,
        }
    }
}

impl From<StoredSection> for Bytes {
    fn from(section: StoredSection) -> Self {
        section.0.bytes
    }
}

impl TryFrom<Bytes> for StoredSection {
    type Error = CmafError;

    fn try_from(bytes: Bytes) -> Result<Self, CmafError> {
        InitSection::parse(&bytes).map(Self)
    }
}
