//! Keeps the start of a viewer's short playlist at the segment that it is loading.
//!
//! A player reloads at the live edge while its downloads trail, as after it was refused. Over
//! HTTP/1.1 the two use different connections, and so different threads.
//!
//! A playlist starts at the lower of the short playlist's start and [`Downloads::max_first_msn`].
//! Neither moves back past a start that was sent, so the media sequence number does not fall.
//! See `journal/r41-falling-media-sequence.md`.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_manifest::{MediaFile, ResumePoint, Span, TrackFile};
use livetier_relay::Relay;
use livetier_timeline::{Epoch, PartLookup, TrackId, TrackKind};
use parking_lot::Mutex;

use super::{
    resume::DOWNLOAD_LAG_SEGMENTS,
    tracks::{Target, TrackRequest},
    view::{StreamView, TrackView},
};
use crate::{downtime::MAX_RETRY_DELAY, sessions::SessionKey};

/// A download counts for this long, so that the playlist of a paused player stops growing.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(20);
/// A connection records the same segment at most this often, which keeps most requests free of locks.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// A viewer that opens a stream forgets those that it has not requested for this long.
const STREAM_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_CLOSED_VIEWERS: usize = 16_384;

/// A stream, and whether its audio is meant.
type MediaType = (Epoch, bool);
type ViewerDownloads = Arc<Mutex<Vec<Downloads>>>;

/// The downloads of the viewers that can have several connections.
#[derive(Default)]
pub struct DownloadTable(Mutex<HashMap<SessionKey, ViewerDownloads>>);

/// The viewers whose last connection has just closed on one thread, oldest first.
#[derive(Default)]
pub struct ClosedViewers(VecDeque<(SessionKey, ViewerDownloads, Instant)>);

/// One connection's share of its viewer's downloads.
#[derive(Default)]
pub struct DownloadTracker {
    key: Option<SessionKey>,
    viewer: ViewerDownloads,
    /// For the video and for the audio.
    records: [ConnectionRecord; 2],
}

#[derive(Clone, Copy, Default)]
struct ConnectionRecord {
    epoch: Option<Epoch>,
    /// The segment of the last download, and when it was recorded.
    download: Option<(u64, Instant)>,
    /// The live segment at the last reload.
    reloaded_msn: Option<u64>,
    /// [`Downloads::max_first_msn`] at a reload of `reloaded_msn`, and when it was read.
    cached_limit: Option<(u64, Instant)>,
    /// When this connection last updated its viewer's [`Downloads`].
    updated_at: Option<Instant>,
    /// The viewer has polled for steering long after `updated_at`, so it plays at another edge.
    has_moved: bool,
}

/// One viewer's downloads of one media type.
struct Downloads {
    media_type: MediaType,
    /// The latest segment at which the viewer's playlist may start.
    max_first_msn: Option<u64>,
    /// The highest start of the short playlist, and the highest live segment, at any request.
    first_live_msn: u64,
    live_msn: u64,
    /// The live segment at the last reload.
    reloaded_msn: Option<u64>,
    /// The live segment before the newest advance that a request has seen.
    previous_live_msn: u64,
    /// The time since the last download, up to `idle_counted_at`. It grows by at most two target
    /// durations or 10 s for each such advance, so that an outage hardly counts.
    idle_duration: Duration,
    idle_counted_at: Instant,
    /// Until then, the fastest of the viewers that share a key does not move the others' start.
    frozen_until: Instant,
    /// No reload has followed the last silence of over [`MAX_RETRY_DELAY`] yet.
    was_silent: bool,
    requested_at: Instant,
}

impl DownloadTable {
    pub fn create_tracker(&self, key: SessionKey) -> DownloadTracker {
        DownloadTracker {
            key: Some(key),
            viewer: self.0.lock().entry(key).or_default().clone(),
            records: Default::default(),
        }
    }
}

impl ClosedViewers {
    pub fn close_connection(
        &mut self,
        table: &DownloadTable,
        tracker: DownloadTracker,
        now: Instant,
    ) {
        let Some(key) = tracker.key else { return };
        // Under the lock, so that two threads cannot each leave the removal to the other.
        let guard = table.0.lock();
        self.0
            .extend(Some((key, tracker.viewer, now)).filter(|entry| is_last_reference(&entry.1)));
        drop(guard);
        self.remove_expired(table, now);
    }

    pub fn remove_expired(&mut self, table: &DownloadTable, now: Instant) {
        let expired_count = self
            .0
            .partition_point(|entry| now >= entry.2 + MAX_RETRY_DELAY);
        let excess_count = self.0.len().saturating_sub(MAX_CLOSED_VIEWERS);
        for (key, viewer, _) in self.0.drain(..expired_count.max(excess_count)) {
            let mut viewers = table.0.lock();
            if is_last_reference(&viewer) {
                viewers.remove(&key);
            }
            drop(viewer);
        }
    }
}

/// Whether only the [`DownloadTable`] has another reference to `viewer`.
fn is_last_reference(viewer: &ViewerDownloads) -> bool {
    Arc::strong_count(viewer) == 2
}

impl DownloadTracker {
    /// Records a download, or moves the resume point of a reload back to the viewer's downloads.
    #[inline]
    pub fn handle_request(
        &mut self,
        stream: &StreamView,
        request: &mut TrackRequest,
        relay: &Relay,
    ) {
        let (track, now) = (request.track, request.arrived_at);
        match &mut request.target {
            Target::Playlist {
                variant,
                directive,
                resume_point,
                ..
            } => {
                let reload = Reload {
                    span: variant.span,
                    is_blocking: directive.is_some(),
                    point: *resume_point,
                };
                *resume_point = Some(self.record_reload(stream, track, reload, now));
            }
            Target::Media { file, .. } => self.record_download(stream, track, *file, relay, now),
        }
    }

    /// Records a request for `file` that admission has refused, after which the viewer is where it was.
    pub fn record_refusal(
        &mut self,
        stream: &StreamView,
        track: TrackId,
        file: TrackFile,
        relay: &Relay,
        now: Instant,
    ) {
        let (view, is_shared) = (&stream.tracks[usize::from(track)], self.is_shared());
        let msn = match file {
            TrackFile::Playlist(Span::Live) => get_live_download_msn(view),
            TrackFile::Playlist(Span::Dvr) => None,
            TrackFile::Media(file) => find_download_msn(stream, track, file, relay),
        };
        let Some(msn) = msn else { return };
        self.update_downloads(stream, track, now, |downloads| {
            if downloads.is_rewind(msn) {
                return;
            }
            downloads.max_first_msn.get_or_insert(msn);
            downloads.reset_idle_duration();
            if is_shared {
                downloads.freeze_start(now + DOWNLOAD_TIMEOUT);
            }
        });
    }

    /// Records a request for a steering manifest.
    pub fn record_steering_poll(&mut self, now: Instant) {
        for record in &mut self.records {
            record.has_moved = (record.updated_at).is_some_and(|time| now > time + MAX_RETRY_DELAY);
        }
    }

    /// Whether the key can belong to several viewers, as behind a NAT or a proxy.
    fn is_shared(&self) -> bool {
        self.key.is_some_and(|key| !key.has_session_id)
    }

    /// Returns the resume point of `reload`.
    #[inline]
    fn record_reload(
        &mut self,
        stream: &StreamView,
        track: TrackId,
        reload: Reload,
        now: Instant,
    ) -> ResumePoint {
        let (view, media_type) = (
            &stream.tracks[usize::from(track)],
            get_media_type(stream, track),
        );
        let is_shared = self.is_shared();
        let live_msn = (view.progress.last_listed).map(|_| view.progress.incomplete_msn);
        let record = get_record(&mut self.records, media_type);
        // Around an outage this reload may be refused, and the viewer then keeps its last playlist.
        let may_be_refused = view.outage_position.get_msn(now).is_some();
        let replace_msn = |msn: &mut Option<u64>| match *msn {
            Some(_) if may_be_refused => *msn,
            _ => std::mem::replace(msn, live_msn),
        };
        let connection_msn = replace_msn(&mut record.reloaded_msn);
        let (max_first_msn, viewer_msn) = match record.cached_limit {
            Some((max_first_msn, read_at))
                if connection_msn == live_msn
                    && max_first_msn > view.first_live_msn
                    && now < read_at + RENEWAL_INTERVAL =>
            {
                (Some(max_first_msn), None)
            }
            _ => {
                let (max_first_msn, viewer_msn) =
                    self.update_downloads(stream, track, now, |downloads| {
                        downloads.record_reload(view, reload, is_shared);
                        let viewer_msn = replace_msn(&mut downloads.reloaded_msn);
                        (downloads.max_first_msn, viewer_msn)
                    });
                get_record(&mut self.records, media_type).cached_limit =
                    max_first_msn.map(|msn| (msn, now));
                (max_first_msn, viewer_msn)
            }
        };
        let mut point = reload.point.unwrap_or(ResumePoint {
            download_msn: u64::MAX,
            incomplete_msn: u64::MAX,
            known_part_count: 0,
        });
        point.download_msn = point.download_msn.min(max_first_msn.unwrap_or(u64::MAX));
        // A plain delta must not skip what the last playlist lacked.
        if !reload.is_blocking && point.known_part_count == 0 {
            let msns = connection_msn.into_iter().chain(viewer_msn);
            point.incomplete_msn = msns.fold(point.incomplete_msn, u64::min);
        }
        point
    }

    #[inline]
    fn record_download(
        &mut self,
        stream: &StreamView,
        track: TrackId,
        file: MediaFile,
        relay: &Relay,
        now: Instant,
    ) {
        let record = get_record(&mut self.records, get_media_type(stream, track));
        let is_recorded = |msn| {
            (record.download)
                .is_some_and(|(last_msn, time)| last_msn == msn && now < time + RENEWAL_INTERVAL)
        };
        if let Some(msn) = find_download_msn(stream, track, file, relay)
            && !is_recorded(msn)
        {
            (record.download, record.cached_limit) = (Some((msn, now)), None);
            self.update_downloads(stream, track, now, |downloads| {
                downloads.record_download(msn)
            });
        }
    }

    /// Brings the viewer's downloads of the media type of `track` up to `now`, and calls `update`.
    fn update_downloads<T>(
        &mut self,
        stream: &StreamView,
        track: TrackId,
        now: Instant,
        update: impl FnOnce(&mut Downloads) -> T,
    ) -> T {
        let (media_type, is_shared) = (get_media_type(stream, track), self.is_shared());
        let record = get_record(&mut self.records, media_type);
        let mut viewer = self.viewer.lock();
        let downloads = get_downloads(&mut viewer, media_type, now);
        let is_silent = now > downloads.requested_at + MAX_RETRY_DELAY;
        // At a shared address, only a connection from before the silence identifies the same viewer.
        let is_same_viewer = !is_shared
            || (record.updated_at)
                .is_some_and(|time| time + MAX_RETRY_DELAY >= downloads.requested_at);
        if is_silent && (record.has_moved || !is_same_viewer) {
            *downloads = Downloads::new(media_type, now);
        }
        (record.updated_at, record.has_moved) = (Some(now), false);
        downloads.was_silent |= is_silent;
        downloads.requested_at = downloads.requested_at.max(now);
        let was_trailing = downloads.is_trailing();
        downloads.advance_live_edge(stream, track);
        if is_shared && !is_silent && !was_trailing && downloads.is_trailing() {
            downloads.freeze_start(now + MAX_RETRY_DELAY);
        }
        update(downloads)
    }
}

/// A request for a media playlist.
#[derive(Clone, Copy)]
struct Reload {
    span: Span,
    is_blocking: bool,
    /// From the directive, or else from an outage.
    point: Option<ResumePoint>,
}

impl Downloads {
    fn new(media_type: MediaType, now: Instant) -> Self {
        Self {
            media_type,
            max_first_msn: None,
            first_live_msn: 0,
            live_msn: 0,
            reloaded_msn: None,
            previous_live_msn: 0,
            idle_duration: Duration::ZERO,
            idle_counted_at: now,
            frozen_until: now,
            was_silent: false,
            requested_at: now,
        }
    }

    /// Whether the viewer's playlist is longer than the short one.
    fn is_trailing(&self) -> bool {
        (self.max_first_msn).is_some_and(|msn| msn < self.first_live_msn)
    }

    /// Whether segment `msn` precedes the viewer's playlist.
    fn is_rewind(&self, msn: u64) -> bool {
        msn < self.first_live_msn && self.max_first_msn.is_none_or(|first_msn| msn < first_msn)
    }

    fn reset_idle_duration(&mut self) {
        (self.idle_duration, self.idle_counted_at) = (Duration::ZERO, self.requested_at);
    }

    fn freeze_start(&mut self, deadline: Instant) {
        self.frozen_until = self.frozen_until.max(deadline);
    }

    fn raise_start(&mut self, msn: u64) {
        if self.requested_at >= self.frozen_until {
            self.max_first_msn = self.max_first_msn.max(Some(msn));
        }
    }

    fn advance_live_edge(&mut self, stream: &StreamView, track: TrackId) {
        let view = &stream.tracks[usize::from(track)];
        let live_msn = view.progress.incomplete_msn;
        self.first_live_msn = self.first_live_msn.max(view.first_live_msn);
        if live_msn > self.live_msn {
            self.previous_live_msn = match std::mem::replace(&mut self.live_msn, live_msn) {
                0 => live_msn,
                previous_msn => previous_msn,
            };
            let max_step =
                Duration::from_micros(2 * stream.listing.definition.target_duration_us())
                    .min(DOWNLOAD_TIMEOUT / 2);
            self.idle_duration += max_step.min(self.requested_at - self.idle_counted_at);
            self.idle_counted_at = self.requested_at;
            if self.idle_duration >= DOWNLOAD_TIMEOUT {
                self.raise_start(self.previous_live_msn.saturating_sub(DOWNLOAD_LAG_SEGMENTS));
            }
        }
    }

    fn record_reload(&mut self, view: &TrackView, reload: Reload, is_shared: bool) {
        let named_msn = reload.point.map(|point| point.download_msn);
        // A viewer that resumes beyond its last playlist after a silence has played at another edge.
        if std::mem::take(&mut self.was_silent)
            && reload.is_blocking
            && named_msn > Some(self.previous_live_msn)
        {
            self.max_first_msn = self.max_first_msn.max(named_msn);
        }
        if self.max_first_msn.is_none() && reload.span == Span::Live {
            self.max_first_msn = named_msn.or(get_live_download_msn(view));
            self.reset_idle_duration();
        }
        // A returning viewer's first download can follow many reloads.
        if reload.point.is_some_and(|point| {
            point.download_msn < self.first_live_msn && !self.is_rewind(point.incomplete_msn)
        }) {
            self.reset_idle_duration();
        }
        // After an outage, the other viewers of the address are still to retry.
        let is_after_outage = !reload.is_blocking && named_msn.is_some();
        if is_shared && is_after_outage && self.is_trailing() {
            self.freeze_start(self.requested_at + MAX_RETRY_DELAY);
        }
    }

    fn record_download(&mut self, msn: u64) {
        if self.is_rewind(msn) {
            return;
        }
        self.reset_idle_duration();
        if self.is_trailing() {
            // Playback trails the downloads by the player's buffer, and Shaka skips ahead if the playlist
            // starts after it. So the start moves only when the downloads are most of a short playlist ahead.
            let max_buffered_count =
                (self.live_msn).saturating_sub(self.first_live_msn + DOWNLOAD_LAG_SEGMENTS + 1);
            self.raise_start(msn.saturating_sub(max_buffered_count));
        } else {
            // A seek within the short playlist lowers the limit, but not to the start that a held
            // reload can get when the next segment begins.
            let min_msn = Some(msn.max(self.first_live_msn + 1));
            if min_msn < self.max_first_msn {
                self.max_first_msn = min_msn;
            }
            self.raise_start(msn);
        }
    }
}

/// Returns the oldest segment that a viewer at the live edge may still download.
fn get_live_download_msn(view: &TrackView) -> Option<u64> {
    let live_msn = view.progress.incomplete_msn;
    (view.progress.last_listed).map(|_| live_msn.saturating_sub(DOWNLOAD_LAG_SEGMENTS))
}

/// Returns the segment of `file`, but none after [`get_live_download_msn`].
#[inline]
fn find_download_msn(
    stream: &StreamView,
    track: TrackId,
    file: MediaFile,
    relay: &Relay,
) -> Option<u64> {
    let view = &stream.tracks[usize::from(track)];
    let live_msn = get_live_download_msn(view)?;
    let msn = match file {
        MediaFile::Init(_) => return None,
        MediaFile::Segment(msn) => msn,
        MediaFile::Part(index)
            if index.saturating_add(DOWNLOAD_LAG_SEGMENTS) >= view.progress.released_part_end =>
        {
            live_msn
        }
        MediaFile::Part(index) => find_part_msn(relay, stream.listing.epoch, track, index)?,
    };
    Some(msn.min(live_msn))
}

fn get_media_type(stream: &StreamView, track: TrackId) -> MediaType {
    let kind = stream.listing.definition.tracks[usize::from(track)].kind;
    (stream.listing.epoch, kind == TrackKind::Audio)
}

fn get_record(
    records: &mut [ConnectionRecord; 2],
    (epoch, is_audio): MediaType,
) -> &mut ConnectionRecord {
    let record = &mut records[usize::from(is_audio)];
    if record.epoch != Some(epoch) {
        *record = ConnectionRecord {
            epoch: Some(epoch),
            ..ConnectionRecord::default()
        };
    }
    record
}

fn get_downloads(
    viewer: &mut Vec<Downloads>,
    media_type: MediaType,
    now: Instant,
) -> &mut Downloads {
    let index = viewer
        .iter()
        .position(|downloads| downloads.media_type == media_type);
    let index = index.unwrap_or_else(|| {
        viewer.retain(|downloads| now < downloads.requested_at + STREAM_TIMEOUT);
        viewer.push(Downloads::new(media_type, now));
        viewer.len() - 1
    });
    &mut viewer[index]
}

fn find_part_msn(relay: &Relay, epoch: Epoch, track: TrackId, index: u64) -> Option<u64> {
    relay.read_timeline(
        |_, timeline| match timeline.get_track(epoch, track)?.find_part(index) {
            PartLookup::Found { position, .. } => Some(position.msn),
            _ => None,
        },
    )?
}
