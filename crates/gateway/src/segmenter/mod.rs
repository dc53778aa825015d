//! Turns the fragments of a stream's requests into numbered parts. No I/O.
//!
//! A fragment waits in its request until it has a verdict: it is accepted, repeats an accepted one,
//! or is refused with a cause. The stages before the verdict find its encoder run (`attribution`),
//! its turn (`ordering`) and its clock (`placement`). The stages after it (`numbering`, `assembly`)
//! cannot fail, so every accepted sample is in exactly one part.
//!
//! Numbers come from timestamps, never from URLs. Video tracks set the segment boundaries, and
//! audio tracks cut at the nearest fragment, so one number means one media time in all tracks.
//! Periods are separated by one discontinuity. Within a track, positions strictly increase.

mod assembly;
mod attribution;
mod burst;
mod key_frames;
mod numbering;
mod ordering;
mod placement;
mod reconnection;
mod restore;
mod run;
mod session;
mod track;

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};
use livetier_synthetic::compute_hash;
use serde::{Deserialize, Serialize};

use self::{
    attribution::{Announcement, Request, WaitingFragment},
    placement::Peer,
    run::FragmentId,
    session::{TARGET_MARGIN_US, Timing},
    track::Track,
};
pub(crate) use self::{ordering::MAX_DROPPED_FRAMES_US, session::SegmentDurations};
use crate::{clock::Time, health::Failure, receipt::Receipt};

/// Keeps the work for a backlog from growing with the square of its requests.
const MIN_RESOLVE_INTERVAL_US: i64 = 10_000;

/// The position and properties of one part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartInfo {
    pub track: String,
    pub period: u64,
    /// Comparable only within the period.
    pub segment: i64,
    pub part: u32,
    pub start_us: i64,
    pub duration_us: i64,
    pub sample_count: u64,
    pub independent: bool,
    /// The segment is known to end with this part. Otherwise the next segment closes it.
    pub last: bool,
    /// By [`crate::clock`].
    pub received_at_us: i64,
    /// The initialization section, in part 0 only.
    pub init: Option<Bytes>,
    /// The default in format version 1.
    #[serde(default)]
    pub source: PartSource,
}

/// Where a part's media came from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartSource {
    run_id: i64,
    first_run_id: i64,
    run_start_us: i64,
    path_number: Option<u64>,
    session: u64,
    /// The shift of the encoder's timestamps.
    offset_us: i64,
    /// The track's longest key frame interval so far, on which its boundaries depend.
    #[serde(default)]
    key_frame_interval_us: i64,
    /// The fragments that end in this part.
    fragments: Vec<FragmentId>,
    pub ends_with_fragment: bool,
    /// The bits of [`livetier_cmaf::CaptionServices`].
    pub captions: u16,
}

pub(crate) struct Part {
    pub info: PartInfo,
    pub bytes: Bytes,
    /// Those of the fragments that have samples in this part.
    pub receipts: Vec<Receipt>,
}

pub(crate) type RequestId = u64;

/// An open request of one track.
#[derive(Clone, Debug)]
pub(crate) struct RequestKey {
    pub track: String,
    id: RequestId,
}

/// Checks that the stream can take a section of a track, and a fragment of a duration in µs.
pub(crate) type MediaCheck<'a> = &'a dyn Fn(&str, &InitSection, i64) -> Result<(), Failure>;

/// What decisions depend on, apart from the input.
#[derive(Clone, Copy)]
pub(crate) struct Environment<'a> {
    pub now: Time,
    pub reorder_timeout_us: i64,
    pub check_media: MediaCheck<'a>,
}

/// The environment of one track.
struct Context<'a> {
    track: &'a str,
    now: Time,
    reorder_timeout_us: i64,
    target_us: i64,
    has_video: bool,
    peers: Vec<Peer>,
    restart_declared_at_us: Option<i64>,
    check_media: &'a dyn Fn(&InitSection, i64) -> Result<(), Failure>,
}

/// The state of one stream's tracks.
#[derive(Default)]
pub(crate) struct Segmenter {
    tracks: BTreeMap<String, Track>,
    timing: Timing,
    next_request_id: RequestId,
    /// When an encoder last stated that it has restarted.
    restart_declared_at_us: Option<i64>,
}

impl PartInfo {
    /// Identifies the encoder process. It increases when the track restarts, and at no other event.
    pub fn get_run_id(&self) -> u64 {
        self.source.first_run_id as u64
    }
}

#[cfg(test)]
impl PartSource {
    pub fn with_run_id(first_run_id: i64) -> Self {
        Self {
            first_run_id,
            ..Self::default()
        }
    }
}

impl Context<'_> {
    /// A live encoder sends some of each track within this time: the longest possible segment.
    fn get_hold_us(&self) -> i64 {
        self.target_us + TARGET_MARGIN_US
    }
}

impl Segmenter {
    pub fn new(next_period: u64) -> Self {
        let mut segmenter = Self::default();
        segmenter.timing.next_period = next_period;
        segmenter
    }

    /// Sets the durations of the stream on the origins. `None` if it does not exist there.
    pub fn set_durations(&mut self, durations: Option<SegmentDurations>) {
        let was_defined = self
            .timing
            .get_durations_or_default()
            .part_target_us
            .is_some();
        for run in self
            .tracks
            .values_mut()
            .filter_map(|track| track.input.current.as_mut())
        {
            run.is_stream_deleted |= was_defined && durations.is_none();
        }
        self.timing.set_durations(durations);
    }

    /// Applies the durations of a definition that is being sent to the origins, unless others are known.
    pub fn assume_durations(&mut self, durations: SegmentDurations) {
        (self.timing.measured_durations).get_or_insert(SegmentDurations {
            part_target_us: None,
            ..durations
        });
    }

    /// Whether a track other than `name` shows signs of an encoder that is not the published one.
    pub fn has_second_encoder(&self, name: &str, now: Time) -> bool {
        let mut others = self.tracks.iter().filter(|(other, _)| *other != name);
        others.any(|(_, track)| track.input.has_unpublished_run(now))
    }

    /// Returns the tracks that have a section and have had no media.
    pub fn list_unused_tracks(&self) -> Vec<&str> {
        let tracks = self
            .tracks
            .iter()
            .filter(|(_, track)| track.placement.is_none());
        tracks.map(|(name, _)| &**name).collect()
    }

    /// Returns the track's latest section, which need not be that of the published run.
    pub fn get_init(&self, track: &str) -> Option<&InitSection> {
        Some(&self.tracks.get(track)?.input.announcement.init)
    }

    /// Returns the section of the track's published run.
    pub fn get_run_init(&self, track: &str) -> Option<&InitSection> {
        Some(&self.tracks.get(track)?.input.current.as_ref()?.init)
    }

    pub fn record_declared_restart(&mut self, now: Time) {
        self.restart_declared_at_us = Some(now.wall_us);
    }

    /// Yields each track's name and the time of its latest usable input.
    pub fn list_tracks(&self) -> impl Iterator<Item = (&str, i64)> {
        self.tracks
            .iter()
            .map(|(name, track)| (&**name, track.updated_at_us))
    }

    /// Removes a track that has no open request and no input since `time_us`. Returns its name.
    pub fn remove_idle_track(&mut self, time_us: i64) -> Option<String> {
        let is_idle = |_: &String, track: &mut Track| {
            track.updated_at_us < time_us && track.input.requests.is_empty()
        };
        Some(self.tracks.extract_if(.., is_idle).next()?.0)
    }

    /// Opens a request that starts with `init`. Creates the track if needed.
    pub fn open_init_request(
        &mut self,
        track: &str,
        init: InitSection,
        environment: Environment,
    ) -> RequestKey {
        if !self.tracks.contains_key(track) {
            self.announce_init(track, init.clone(), environment.now);
        }
        let key = self.open_request(track, None).expect("the track exists");
        self.handle_init(&key, init, environment);
        key
    }

    /// Returns `None` if the track has no section. The request must be closed.
    pub fn open_request(&mut self, track: &str, path_number: Option<u64>) -> Option<RequestKey> {
        let id = self.next_request_id;
        let request = Request {
            path_number,
            ..Request::default()
        };
        self.tracks
            .get_mut(track)?
            .input
            .requests
            .insert(id, request);
        self.next_request_id += 1;
        Some(RequestKey {
            track: track.into(),
            id,
        })
    }

    /// A section has no effect until a fragment claims it. One that does not fit the stream is kept
    /// too, so that its encoder succeeds once the stream is deleted.
    pub fn handle_init(&mut self, key: &RequestKey, init: InitSection, environment: Environment) {
        let is_usable = |init| (environment.check_media)(&key.track, init, 0).is_ok();
        let previous = &self.tracks[&key.track].input.announcement;
        if is_usable(&init) || !(previous.is_pending && is_usable(&previous.init)) {
            self.announce_init(&key.track, init.clone(), environment.now);
        }
        let request = self.get_request(key);
        request.run_id = None;
        request.announcement = Some(Announcement {
            init,
            arrival: environment.now,
            is_pending: true,
        });
    }

    /// Returns the fragments to submit instead of `bytes`, if a sample of it spans a dropout of the
    /// encoder's source. The dropout is then a hole between two of them.
    pub fn split_at_holes(&self, key: &RequestKey, bytes: &Bytes) -> Option<Vec<Fragment>> {
        let init = self.tracks[&key.track].input.find_certain_init(key.id)?;
        // Before the stream has a part target, long video frames may be its regular ones.
        let part_target_us = (self.timing.get_durations_or_default().part_target_us)
            .or((!init.is_video()).then_some(0))?;
        Fragment::split_at_holes(bytes, init, part_target_us.max(MAX_DROPPED_FRAMES_US))
    }

    /// Adds the request's next fragment. Its verdict must be taken before the next call.
    pub fn submit_fragment(
        &mut self,
        key: &RequestKey,
        bytes: Bytes,
        receipt: Receipt,
        environment: Environment,
    ) {
        let hash = compute_hash(&bytes);
        self.get_request(key).waiting = Some(WaitingFragment {
            bytes,
            hash,
            arrival: environment.now,
            receipt,
        });
        // The other requests have no say in a fragment that follows one of the current run.
        let input = &self.tracks[&key.track].input;
        let is_bound = input
            .current
            .as_ref()
            .is_some_and(|run| input.requests[&key.id].run_id == Some(run.id));
        self.resolve_fragments(&key.track, is_bound.then_some(key.id), environment);
    }

    /// Records that the request's next fragment was refused without being submitted.
    pub fn skip_fragment(&mut self, key: &RequestKey) {
        self.get_request(key).previous_hash = None;
    }

    /// Gives a verdict to each waiting fragment of the track `name` that need not wait any longer,
    /// or only to that of `only_request`.
    fn resolve_fragments(
        &mut self,
        name: &str,
        only_request: Option<RequestId>,
        environment: Environment,
    ) {
        let others = self.tracks.iter().filter(|(other, _)| *other != name);
        let context = Context {
            track: name,
            now: environment.now,
            reorder_timeout_us: environment.reorder_timeout_us,
            target_us: self.timing.get_durations_or_default().target_us,
            has_video: self
                .tracks
                .values()
                .any(|track| track.input.announcement.init.is_video()),
            peers: others
                .filter_map(|(_, track)| track.describe_peer())
                .collect(),
            restart_declared_at_us: self.restart_declared_at_us,
            check_media: &|init, duration_us| (environment.check_media)(name, init, duration_us),
        };
        if let Some(track) = self.tracks.get_mut(name) {
            if only_request.is_none() {
                track.resolved_at_us = environment.now.running_us;
            }
            while track.resolve_fragment(&mut self.timing, only_request, &context) {}
        }
        let placements = self.tracks.values().filter_map(|track| track.placement);
        self.timing
            .sessions
            .retain(|&id, _| placements.clone().any(|placement| placement.session == id));
    }

    /// Returns the receipt that covers the submitted fragment, or the cause of its refusal. `None`
    /// means that it waits: call again as time passes.
    pub fn poll_verdict(
        &mut self,
        key: &RequestKey,
        environment: Environment,
    ) -> Option<Result<Receipt, Failure>> {
        if environment.now.running_us - self.tracks[&key.track].resolved_at_us
            >= MIN_RESOLVE_INTERVAL_US
        {
            self.resolve_fragments(&key.track, None, environment);
        }
        self.get_request(key).verdict.take()
    }

    /// Puts all accepted samples of the request into parts.
    pub fn flush_request(&mut self, key: &RequestKey) {
        let receipt = self.get_request(key).latest_receipt.take();
        if let Some((track, receipt)) = self.tracks.get_mut(&key.track).zip(receipt) {
            track.release_fragments(&mut self.timing);
            track.assembler.flush_fragment(&receipt);
        }
    }

    pub fn close_request(&mut self, key: &RequestKey) {
        self.flush_request(key);
        if let Some(track) = self.tracks.get_mut(&key.track)
            && track
                .input
                .requests
                .remove(&key.id)
                .is_some_and(|request| request.previous_hash.is_some())
        {
            // The next request of a backlog can continue at once.
            track.resolved_at_us = -MIN_RESOLVE_INTERVAL_US;
        }
    }

    /// Returns the parts that were finished since the last call. All of them are to be published.
    pub fn take_parts(&mut self) -> Vec<Part> {
        let mut parts = Vec::new();
        for track in self.tracks.values_mut() {
            if self.timing.get_durations().is_some() {
                track.release_fragments(&mut self.timing);
            }
            parts.append(&mut track.assembler.finished_parts);
        }
        parts
    }

    fn announce_init(&mut self, name: &str, init: InitSection, arrival: Time) -> &mut Track {
        let announcement = Announcement {
            init,
            arrival,
            is_pending: true,
        };
        let track = self
            .tracks
            .entry(name.into())
            .or_insert_with(|| Track::new(name, announcement.clone()));
        (track.input.announcement, track.updated_at_us) = (announcement, arrival.wall_us);
        track.input.version_1_upload_us = None;
        track
    }

    fn get_request(&mut self, key: &RequestKey) -> &mut Request {
        let track = self.tracks.get_mut(&key.track);
        let request = track.and_then(|track| track.input.requests.get_mut(&key.id));
        request.expect("a request is used only while it is open")
    }
}

#[cfg(test)]
mod tests;
