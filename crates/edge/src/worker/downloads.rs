//! Keeps the start of a viewer's short playlist at the segment that it is loading.
//!
//! A player reloads at the live edge while its downloads trail, as after it was refused. Over
//! HTTP/1.1 the two use different connections, and so different threads.
//! See `journal/e14-gaps-of-shed-viewers.md`.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_manifest::{MediaFile, TrackFile};
use livetier_relay::Relay;
use livetier_timeline::{Epoch, PartLookup, TrackId, TrackKind};
use parking_lot::Mutex;

use super::{
    resume::{DOWNLOAD_LAG_SEGMENTS, create_point},
    tracks::{Target, TrackRequest},
    view::StreamView,
};
use crate::{downtime::MAX_RETRY_DELAY, sessions::SessionKey};

/// A download counts for this long, so that the playlist of a paused player stops growing.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(20);
/// A longer time without any request counts as this much of [`DOWNLOAD_TIMEOUT`].
const MAX_COUNTED_SILENCE: Duration = Duration::from_secs(4);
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
    /// The latest segment at which the playlist of the last reload can have started.
    resume_msn: Option<u64>,
    /// The viewer's oldest download when `first_listed_msn` was computed.
    oldest_download_msn: Option<u64>,
    /// [`Downloads::first_listed_msn`] at the last reload.
    first_listed_msn: Option<u64>,
}

/// One viewer's downloads of one media type.
struct Downloads {
    media_type: MediaType,
    /// Earlier downloads are rewinds, which must not lower the media sequence number.
    first_listed_msn: Option<u64>,
    /// The live segment at the last reload.
    last_listed_msn: Option<u64>,
    /// The newest download before a silence that no reload has followed yet.
    interrupted_msn: Option<u64>,
    segments: Vec<SegmentDownload>,
    requested_at: Instant,
}

/// A segment that is the last download of some connections.
struct SegmentDownload {
    msn: u64,
    connection_count: u32,
    age: Duration,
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
        let (resume_point, is_blocking) = match &mut request.target {
            Target::Playlist {
                resume_point,
                directive,
                ..
            } => (resume_point, directive.is_some()),
            Target::Media { file, .. } => {
                return self.record_position(stream, track, TrackFile::Media(*file), relay, now);
            }
        };
        let (view, media_type) = (
            &stream.tracks[usize::from(track)],
            get_media_type(stream, track),
        );
        let record = get_record(&mut self.records, media_type);
        let resume_msn = resume_point.map(|point| point.download_msn);
        // The short playlist can pass a download while this reload is held.
        if let Some((point, msn)) = resume_point.as_mut().zip(record.oldest_download_msn) {
            point.download_msn = point.download_msn.min(msn.max(view.first_live_msn));
        }
        let previous_resume_msn = std::mem::replace(&mut record.resume_msn, resume_msn);
        if record.first_listed_msn == Some(view.first_live_msn)
            || view.progress.last_listed.is_none()
        {
            return;
        }
        let mut viewer = self.viewer.lock();
        let downloads = get_downloads(&mut viewer, media_type, now);
        downloads.record_reload(resume_msn, view.progress.incomplete_msn);
        // The next reload of a returning viewer can precede its next download.
        if let Some(point) = *resume_point
            && downloads.first_listed_msn <= Some(point.incomplete_msn)
            && point.download_msn < downloads.find_oldest_msn(view.first_live_msn)
        {
            let msn = point
                .download_msn
                .max(downloads.first_listed_msn.unwrap_or(0));
            downloads.record_download(record, msn, now);
        }
        // Playback trails the downloads by the player's buffer, and Shaka skips ahead if the playlist
        // starts after it. So the start moves only when the downloads are most of a short playlist ahead.
        let download_msn = downloads.find_oldest_msn(u64::MAX);
        let max_buffered_count = (view.progress.incomplete_msn)
            .saturating_sub(view.first_live_msn + DOWNLOAD_LAG_SEGMENTS + 1);
        let first_msn = (previous_resume_msn.unwrap_or(download_msn))
            .clamp(
                download_msn.saturating_sub(max_buffered_count),
                download_msn,
            )
            .max(downloads.first_listed_msn.unwrap_or(0).min(download_msn))
            .min(view.first_live_msn);
        downloads.first_listed_msn = Some(first_msn);
        // A held reload may have got a later start than the one that was recorded at its arrival.
        let sent_msn = (record.first_listed_msn.zip(record.oldest_download_msn))
            .map(|(listed_msn, download_msn)| download_msn.clamp(listed_msn, listed_msn + 1))
            .min(previous_resume_msn);
        let first_msn = first_msn
            .max(sent_msn.filter(|_| is_blocking).unwrap_or(0))
            .min(view.first_live_msn);
        (record.first_listed_msn, record.oldest_download_msn) =
            (Some(first_msn), Some(download_msn));
        if first_msn < view.first_live_msn || download_msn <= first_msn {
            let point = resume_point.get_or_insert(create_point(view.progress.incomplete_msn));
            point.download_msn = point.download_msn.min(first_msn);
            record.resume_msn = Some(point.download_msn);
        }
    }

    /// Records that the viewer is at the media `file`. A playlist stands for a refused reload, after
    /// which the viewer is where it was.
    #[inline]
    pub fn record_position(
        &mut self,
        stream: &StreamView,
        track: TrackId,
        file: TrackFile,
        relay: &Relay,
        now: Instant,
    ) {
        let (view, media_type) = (
            &stream.tracks[usize::from(track)],
            get_media_type(stream, track),
        );
        let (record, progress) = (get_record(&mut self.records, media_type), &view.progress);
        let live_msn = progress
            .incomplete_msn
            .saturating_sub(DOWNLOAD_LAG_SEGMENTS);
        let msn = match file {
            _ if progress.last_listed.is_none() => None,
            TrackFile::Playlist(_) => Some(record.download.map_or(live_msn, |(msn, _)| msn)),
            TrackFile::Media(MediaFile::Init(_)) => None,
            TrackFile::Media(MediaFile::Segment(msn)) => Some(msn.min(live_msn)),
            TrackFile::Media(MediaFile::Part(index))
                if index.saturating_add(DOWNLOAD_LAG_SEGMENTS) >= progress.released_part_end =>
            {
                Some(live_msn)
            }
            TrackFile::Media(MediaFile::Part(index)) => {
                find_part_msn(relay, media_type.0, track, index)
            }
        };
        let is_recorded = |msn| {
            (record.download)
                .is_some_and(|(last_msn, time)| last_msn == msn && now < time + RENEWAL_INTERVAL)
        };
        let Some(msn) = msn.filter(|&msn| !is_recorded(msn)) else {
            return;
        };
        let mut viewer = self.viewer.lock();
        let downloads = get_downloads(&mut viewer, media_type, now);
        let first_msn = (downloads.first_listed_msn)
            .unwrap_or_else(|| downloads.find_oldest_msn(view.first_live_msn));
        if msn >= first_msn || matches!(file, TrackFile::Playlist(_)) {
            downloads.record_download(record, msn.max(first_msn), now);
        }
    }
}

impl Downloads {
    /// A viewer that resumes beyond its last playlist after a silence has played at another edge.
    fn record_reload(&mut self, resume_msn: Option<u64>, live_msn: u64) {
        let interrupted_msn = self.interrupted_msn.take();
        if resume_msn > self.last_listed_msn.replace(live_msn).or(interrupted_msn) {
            self.segments
                .retain(|segment| Some(segment.msn) > interrupted_msn);
        }
    }

    /// Replaces the last download of the connection with `record`.
    fn record_download(&mut self, record: &mut ConnectionRecord, msn: u64, now: Instant) {
        let last_msn = record.download.replace((msn, now)).map(|(msn, _)| msn);
        let mut connection_count = 1;
        self.segments.retain_mut(|segment| {
            segment.connection_count -= u32::from(Some(segment.msn) == last_msn);
            if segment.msn == msn {
                connection_count = segment.connection_count.saturating_add(1);
            }
            segment.msn != msn && segment.connection_count > 0
        });
        self.segments.push(SegmentDownload {
            msn,
            connection_count,
            age: Duration::ZERO,
        });
    }

    fn find_oldest_msn(&self, first_live_msn: u64) -> u64 {
        let msns = self.segments.iter().map(|segment| segment.msn);
        msns.fold(first_live_msn, u64::min)
    }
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

/// Returns the downloads of `media_type`, without those that have expired by `now`.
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
        viewer.push(Downloads {
            media_type,
            first_listed_msn: None,
            last_listed_msn: None,
            interrupted_msn: None,
            segments: Vec::new(),
            requested_at: now,
        });
        viewer.len() - 1
    });
    let downloads = &mut viewer[index];
    if now > downloads.requested_at + MAX_RETRY_DELAY {
        downloads.interrupted_msn = downloads.segments.iter().map(|segment| segment.msn).max();
    }
    let elapsed = MAX_COUNTED_SILENCE.min(now - downloads.requested_at);
    downloads.requested_at = downloads.requested_at.max(now);
    downloads.segments.retain_mut(|segment| {
        segment.age += elapsed;
        segment.age < DOWNLOAD_TIMEOUT
    });
    downloads
}

fn find_part_msn(relay: &Relay, epoch: Epoch, track: TrackId, index: u64) -> Option<u64> {
    relay.read_timeline(
        |_, timeline| match timeline.get_track(epoch, track)?.find_part(index) {
            PartLookup::Found { position, .. } => Some(position.msn),
            _ => None,
        },
    )?
}
