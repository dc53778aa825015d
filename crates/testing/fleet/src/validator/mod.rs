//! Judges every response before its player sees it, and records one thread's history.

mod archive;
mod date_ranges;
mod document;
mod failures;
mod freshness;
mod media;
mod presentation;
mod reloads;
mod subtitles;
mod timeline;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use livetier_history::{
    Cohort, CohortKey, EdgeFreshness, EdgeSecond, Fingerprint, History, Merge, Position, Predicate,
    RequestClass, RequestRecord, TrackEvidence, TrackId, Violation,
};
use rustc_hash::FxHashMap;

use crate::Progress;
use crate::clock::SECOND_US;
use crate::exchange::{Exchange, PlaylistReceipt};
use crate::net::Ending;
use crate::playlist::{MediaPlaylist, Segment};
use crate::site::{EdgeId, Sites};
use document::decode_document;
pub use media::{AcceptedMedia, Publication, get_init_key};
pub use presentation::{Presentation, Source};

/// Bounds the history of a sampled viewer to about half an hour.
const MAX_SAMPLED_REQUESTS: usize = 20_000;

/// The shared knowledge and the history of one thread.
#[derive(Default)]
pub struct Validator {
    pub sites: Sites,
    /// Indexed by the result of [`Validator::intern_cohort`].
    pub cohorts: Vec<Cohort>,
    /// Whether any media playlist has been parsed.
    pub has_playlist: bool,
    /// The latest problem, until a media playlist has been parsed.
    pub setup_error: Option<String>,
    cohort_indexes: BTreeMap<CohortKey, usize>,
    tracks: Vec<Track>,
    sources: FxHashMap<(usize, Option<usize>, Rc<str>), Rc<Source>>,
    /// Those of the latest distinct multivariant playlists, newest first.
    ladders: VecDeque<Rc<[Vec<presentation::Rendition>]>>,
    /// Track indexes by the path of their media playlists.
    playlist_tracks: FxHashMap<String, usize>,
    /// By the path with which viewers open a stream, when it first returned a valid playlist.
    first_opened_us: FxHashMap<String, u64>,
    /// For each edge whose latest reload failed, the time from the first consecutive failure
    /// until a retry is no longer expected.
    failure_periods_us: FxHashMap<EdgeId, Range<u64>>,
    /// By edge.
    traffic: Vec<BTreeMap<u64, EdgeSecond>>,
    /// Holds failures, violations and samples until [`Validator::finish_history`] adds the rest.
    history: History,
}

struct Track {
    id: TrackId,
    evidence: TrackEvidence,
    freshness: BTreeMap<EdgeId, EdgeFreshness>,
    /// The closed segments of all playlists, without parts: the base of every delta.
    segments: BTreeMap<u64, Segment>,
    /// The most segments that a playlist has spanned.
    window_length: usize,
    /// The encoder's index and the scheduled send of recent synthetic parts.
    schedule: BTreeMap<Position, (u64, u64)>,
    target_duration_us: Option<u64>,
    listed: archive::ListedRange,
    date_ranges: date_ranges::KnownDateRanges,
    subtitle_tags: Vec<subtitles::KnownTag>,
    /// By edge, the highest segment number of a rewind that got 404 or 410, with that request.
    denied_rewinds: BTreeMap<EdgeId, (u64, RequestRecord)>,
}

/// What a finished exchange means for its player.
pub enum Outcome {
    /// A complete 2xx response with media, a multivariant playlist or a steering manifest.
    Body,
    /// A media playlist, with its receipt if it names anything.
    Playlist(Rc<MediaPlaylist>, Option<PlaylistReceipt>),
    /// A multivariant playlist or a steering manifest has moved to this URI.
    Redirect(Rc<str>),
    /// The server has nothing under this URL yet: 404 for a hint, or 400 for a blocking reload.
    Premature,
    /// The server refused with 503, and perhaps gave Retry-After.
    Refused(Option<u32>),
    /// Any other failure.
    Failed,
}

impl Track {
    fn new(id: TrackId) -> Self {
        Self {
            id,
            evidence: TrackEvidence::default(),
            freshness: BTreeMap::new(),
            segments: BTreeMap::new(),
            window_length: 0,
            schedule: BTreeMap::new(),
            target_duration_us: None,
            listed: archive::ListedRange::default(),
            date_ranges: date_ranges::KnownDateRanges::default(),
            subtitle_tags: Vec::new(),
            denied_rewinds: BTreeMap::new(),
        }
    }
}

impl Validator {
    /// Checks and records an exchange that has ended, in whatever way.
    pub fn check_exchange(&mut self, exchange: &Exchange) -> Outcome {
        let request = &exchange.request;
        let is_reload = matches!(
            request.class,
            RequestClass::PlainReload | RequestClass::BlockingReload
        );
        let is_complete = exchange.ending == Some(Ending::Complete) && exchange.is_successful();
        self.check_timing(exchange);
        if exchange.get_status() == Some(503) {
            request.viewer.refused_us.set(exchange.end_us);
        }
        if is_reload {
            self.record_waiting(exchange);
            self.record_reload_outcome(exchange, is_complete);
        }
        let outcome = if exchange.is_successful() && !self.check_body(exchange, is_complete) {
            Outcome::Failed
        } else if !is_complete {
            self.check_failure(exchange)
        } else if is_reload {
            self.check_reload(exchange)
        } else {
            Outcome::Body
        };
        let second = self.get_edge_second(request.site.edge, exchange.end_us);
        match outcome {
            _ if is_complete => {
                second.responses += 1;
                second.bytes +=
                    exchange.get_media().fingerprint.length + exchange.get_document().len() as u64;
            }
            Outcome::Refused(_) => second.refusals += 1,
            Outcome::Failed if exchange.ending != Some(Ending::Cancelled) => second.errors += 1,
            _ => {}
        }
        if request.viewer.is_sampled {
            self.record_sample(exchange, &outcome);
        }
        outcome
    }

    /// Returns the index in [`Validator::cohorts`] of the cohort with `key`.
    pub fn intern_cohort(&mut self, key: CohortKey) -> usize {
        *self.cohort_indexes.entry(key).or_insert_with(|| {
            self.cohorts.push(Cohort::default());
            self.cohorts.len() - 1
        })
    }

    /// Returns the identifier of the track at `index`.
    pub fn get_track_id(&self, index: usize) -> &TrackId {
        &self.tracks[index].id
    }

    /// Returns the traffic counters of `edge` at `time_us`.
    pub fn get_edge_second(&mut self, edge: EdgeId, time_us: u64) -> &mut EdgeSecond {
        if self.traffic.len() <= edge {
            self.traffic.resize_with(edge + 1, BTreeMap::new);
        }
        self.traffic[edge].entry(time_us / SECOND_US).or_default()
    }

    /// Remembers why the stream cannot be played, in case it never can.
    pub fn record_setup_error(&mut self, describe_error: impl FnOnce() -> String) {
        if !self.has_playlist {
            self.setup_error = Some(describe_error());
        }
    }

    /// Summarizes the run so far. Rates are those of the second before `now_us`.
    pub fn summarize_progress(&self, now_us: u64) -> Progress {
        let second = now_us / SECOND_US - 1;
        let mut progress = Progress {
            violations: self.history.violations.get_total(),
            ..Progress::default()
        };
        for traffic in self
            .traffic
            .iter()
            .filter_map(|seconds| seconds.get(&second))
        {
            progress.traffic.merge_from(traffic.clone());
        }
        for (_, index) in self.cohort_indexes.iter().filter(|(key, _)| key.judged) {
            let cohort = &self.cohorts[*index];
            progress.stalled_viewers += cohort.stalled_viewers;
            progress.parts.merge_from(
                cohort
                    .seconds
                    .get(&(second - 1))
                    .cloned()
                    .unwrap_or_default(),
            );
        }
        progress
    }

    /// Drops the state that no player uses, and the evidence older than `before_us` that cannot
    /// show a violation.
    pub fn compact_state(&mut self, before_us: u64) {
        self.ladders.retain(|ladders| Rc::strong_count(ladders) > 1);
        self.sources
            .retain(|_, source| Rc::strong_count(source) > 1);
        self.tracks
            .iter_mut()
            .for_each(|track| track.prune_freshness(before_us));
    }

    fn record_sample(&mut self, exchange: &Exchange, outcome: &Outcome) {
        let mut record = self.build_record(exchange);
        if let Outcome::Playlist(playlist, _) = outcome {
            record.last = playlist.get_last_position();
        }
        let records = self.history.samples.entry(record.viewer).or_default();
        if records.len() < MAX_SAMPLED_REQUESTS {
            records.push(record);
        }
    }

    fn build_record(&self, exchange: &Exchange) -> RequestRecord {
        let (request, head) = (&exchange.request, exchange.get_head());
        let mut url = request.resource.get_path().to_owned();
        request.append_directives(&mut url);
        url.extend(request.resource.range.map(|range| format!(" {range}")));
        RequestRecord {
            viewer: request.viewer.id,
            edge: self.sites.edge_names[request.site.edge].clone(),
            class: request.class,
            url,
            sent_us: exchange.get_start_us(),
            first_byte_us: exchange.first_byte_us,
            end_us: exchange.end_us,
            status: exchange.get_status(),
            content_length: head.and_then(|head| head.content_length),
            retry_after_s: head.and_then(|head| head.retry_after_s),
            body: if request.is_media() {
                exchange.get_media().fingerprint
            } else {
                Fingerprint::from_bytes(exchange.get_document())
            },
            complete: exchange.ending == Some(Ending::Complete),
            last: None,
        }
    }

    /// Records a violation that `exchange` proves by itself.
    fn report_violation(&mut self, predicate: Predicate, message: String, exchange: &Exchange) {
        self.report_proof(predicate, message, vec![self.build_record(exchange)]);
    }

    fn report_proof(
        &mut self,
        predicate: Predicate,
        message: String,
        requests: Vec<RequestRecord>,
    ) {
        let time_us = requests.last().map_or(0, |request| request.end_us);
        let violation = Violation {
            predicate,
            time_us,
            message,
            requests,
        };
        self.record_setup_error(|| violation.to_string());
        self.history.violations.record(violation);
    }
}
