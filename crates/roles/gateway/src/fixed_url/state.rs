//! The senders of each track, and the runs that they form.
//!
//! Fields that end in `_at_us` are on the cluster clock. The others that hold an instant are on the
//! listening clock, which stands still while the gateway is down or paused: a silence counts only if a
//! request could have ended it.

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_cmaf::{CmafError, InitSection};
use serde::{Deserialize, Serialize};

use super::{
    clock::{Clock, JITTER_US},
    manifests::Manifest,
    timeline::{Position, Timeline},
};
use crate::declarations::Declarations;

/// A sender expires after this many silent target durations while another sends.
const EXPIRY_TARGET_DURATIONS: i64 = 3;

/// Identifies a [`Sender`] or a [`Run`]. Later ones have higher numbers.
pub(super) type Id = u64;

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct State {
    /// The listening clock.
    pub now_us: i64,
    /// When this process received its first request.
    #[serde(skip)]
    pub started_us: i64,
    #[serde(skip)]
    pub target_duration_us: i64,
    pub last_id: Id,
    pub runs: BTreeMap<Id, Run>,
    pub senders: BTreeMap<Id, Sender>,
    #[serde(skip)]
    pub unclaimed_manifests: Vec<Manifest>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Run {
    pub source: String,
    pub began_at_us: i64,
    pub opened_us: i64,
    pub manifests: Vec<Manifest>,
    pub declarations: Declarations,
}

/// One track of one encoder process. It is known by its section, its media, or both.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Sender {
    pub track: String,
    /// Absent if the gateway has missed it.
    pub section: Option<StoredSection>,
    /// The decode time at which `section` replaced another.
    pub section_start_us: Option<i64>,
    /// Present once a request has been accepted for it.
    pub run: Option<Id>,
    /// Added to the decode times, to put them on the clock of the run's other tracks.
    pub shift_us: i64,
    /// Release 0.1.0 has stored `timeline`, whose times it may have shifted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_unknown_shift: bool,
    pub opened_at_us: i64,
    pub opened_us: i64,
    /// When the latest request arrived that it has sent, or may have sent.
    pub sent_us: i64,
    /// When the latest one arrived that was accepted for it, or that contested another of its track.
    pub seen_us: i64,
    /// When the media of the request at `sent_us` was due, which is earlier if it was late.
    pub due_us: i64,
    /// For how long other senders of the track have been sending since then.
    pub idle_us: i64,
    /// Since when its requests have been refused without a second copy of any.
    pub refused_since_us: Option<i64>,
    /// The latest refused requests that it may have sent.
    #[serde(skip)]
    pub refusals: Vec<Position>,
    /// Rises with each refusal since its latest accepted request that was on time for no sender, or for several.
    pub drift_count: u32,
    /// Two encoders have sent requests that can be its own, and its section can be that of either.
    pub is_disputed: bool,
    /// An MPD or a later section has shown that another sender continues the track.
    pub is_stopped: bool,
    pub timeline: Timeline,
    /// Absent until it has sent media, or may have.
    pub clock: Option<Clock>,
    /// The request that carries its section, while that is open and has had no media.
    #[serde(skip)]
    pub request: Option<u64>,
    /// Its latest arrival in the stored state with which this process began.
    #[serde(skip)]
    pub stored_at_us: i64,
    /// This process has received its section or its media.
    #[serde(skip)]
    pub is_observed: bool,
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

    pub fn allocate_id(&mut self) -> Id {
        self.last_id += 1;
        self.last_id
    }

    pub fn add_sender(&mut self, track: &str, init: Option<InitSection>, at_us: i64) -> Id {
        let sender = Sender {
            track: track.into(),
            section: init.map(StoredSection),
            opened_at_us: at_us,
            opened_us: self.now_us,
            sent_us: self.now_us,
            is_observed: true,
            ..Sender::default()
        };
        let id = self.allocate_id();
        self.senders.insert(id, sender);
        id
    }

    pub fn add_run(&mut self, began_at_us: i64, opened_us: i64, process_id: u64) -> Id {
        let id = self.allocate_id();
        let run = Run {
            source: format!("{process_id:016x}-{id}"),
            began_at_us,
            opened_us,
            declarations: self.list_unclaimed_declarations(opened_us),
            manifests: Vec::new(),
        };
        self.runs.insert(id, run);
        id
    }

    pub fn get_sender_mut(&mut self, id: Id) -> &mut Sender {
        (self.senders.get_mut(&id)).expect("a decision names a known sender")
    }

    /// Yields the senders of `track`, oldest first.
    pub fn list_senders(
        &self,
        track: &str,
    ) -> impl DoubleEndedIterator<Item = (Id, &Sender)> + Clone {
        let senders = self.senders.iter();
        senders.filter_map(move |(id, sender)| (sender.track == track).then_some((*id, sender)))
    }

    pub fn list_run_tracks(&self, run: Id) -> impl Iterator<Item = &Sender> + Clone {
        (self.senders.values()).filter(move |sender| sender.run == Some(run))
    }

    /// Returns when any track of `run` has last sent media.
    pub fn get_run_sent_us(&self, run: Id) -> i64 {
        let times_us = self.list_run_tracks(run).map(|sender| sender.sent_us);
        times_us.max().unwrap_or(i64::MIN / 2)
    }

    /// Returns when any sender of `track` has last sent something.
    pub fn get_track_sent_us(&self, track: &str) -> i64 {
        let times_us = self.list_senders(track).map(|(_, sender)| sender.sent_us);
        times_us.max().unwrap_or(0)
    }

    /// Records that the sender `id` has sent media that arrived at `time_us`, or may have. A request that
    /// is `delay_us` late shows only that its sender ran before that.
    pub fn record_activity(&mut self, id: Id, time_us: i64, delay_us: i64) {
        let (track, wait_us) = (self.senders[&id].track.clone(), self.get_wait_us());
        let elapsed_us = (time_us - self.get_track_sent_us(&track)).clamp(0, wait_us);
        let age_us = (delay_us - wait_us).clamp(0, self.get_expiry_us() - wait_us);
        for sender in (self.senders.values_mut()).filter(|sender| sender.track == track) {
            sender.idle_us += elapsed_us.min(time_us - sender.sent_us).max(0);
        }
        let sender = self.get_sender_mut(id);
        sender.sent_us = sender.sent_us.max(time_us);
        sender.due_us = sender.due_us.max(time_us - (delay_us - JITTER_US).max(0));
        (sender.idle_us, sender.is_stopped) = (sender.idle_us.min(age_us), false);
    }

    /// Whether a track of `run` other than `track` has sent media that cannot have been in flight at
    /// `time_us`.
    pub fn has_run_continued(&self, run: Id, track: &str, time_us: i64) -> bool {
        let mut senders = self.list_run_tracks(run);
        senders.any(|sender| sender.track != track && sender.due_us > time_us + JITTER_US)
    }

    /// Whether a later section for another track of `run` arrived about when that of `sender` did.
    pub fn is_run_replaced(&self, run: Id, sender: &Sender) -> bool {
        let mut tracks = (self.list_run_tracks(run)).filter(|own| own.track != sender.track);
        tracks.any(|own| {
            self.list_senders(&own.track).any(|(_, other)| {
                other.section.is_some()
                    && other.opened_us > own.opened_us
                    && other.opened_us >= sender.opened_us - self.get_wait_us()
            })
        })
    }
}

impl Sender {
    pub fn get_init(&self) -> Option<&InitSection> {
        self.section.as_ref().map(|section| &section.0)
    }

    pub fn get_latest_at_us(&self) -> i64 {
        (self.clock.as_ref()).map_or(self.opened_at_us, |clock| clock.latest.at_us)
    }

    /// Whether it has a section, and no request has been accepted for it.
    pub fn is_pending(&self) -> bool {
        self.section.is_some() && self.run.is_none()
    }

    /// Whether a request that it may have sent was refused since its latest accepted one.
    pub fn is_refused(&self) -> bool {
        self.refused_since_us.is_some()
    }

    pub fn is_steady(&self) -> bool {
        self.clock.as_ref().is_some_and(|clock| clock.is_steady)
    }

    /// Whether only its section has arrived.
    pub fn is_unused(&self) -> bool {
        self.section.is_some() && self.clock.is_none()
    }

    pub fn has_section_of(&self, other: &Self) -> bool {
        (self.get_init().zip(other.get_init())).is_some_and(|(own, other)| own.is_equivalent(other))
    }

    /// Whether the same samples decode in the same way with the section of `other`.
    pub fn has_decoder_of(&self, other: &Self) -> bool {
        self.has_section_of(other)
            || (self.get_init().zip(other.get_init())).is_some_and(|(own, other)| {
                !own.is_video()
                    && (&own.codecs, own.format, own.timescale)
                        == (&other.codecs, other.format, other.timescale)
            })
    }

    /// Whether a running encoder can change from its section to that of `other`.
    pub fn can_change_to(&self, other: &Self) -> bool {
        (self.get_init().zip(other.get_init())).is_none_or(|(own, other)| {
            own.codecs.get(..3) == other.codecs.get(..3) && own.timescale == other.timescale
        })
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
