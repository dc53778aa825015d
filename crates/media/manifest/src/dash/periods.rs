//! Divides a stream into periods, in which each track has one run of contiguous segments.

use std::{collections::BTreeMap, ops::Range};

use livetier_timeline::{
    DEAD_TRACK_GAP_COUNT, InitId, SegmentHeader, TrackDefinition, TrackId, TrackKind, is_dead_at,
};

use crate::{StreamListing, TrackListing, listing::Entry};

/// dash.js leaves a period only if its audio and its video both end this close to the period's end.
const MAX_END_DIFFERENCE_US: i64 = 250_000;
/// dash.js takes up to 2 s to notice a stall, so it crosses a shorter outage sooner by waiting. After
/// a seek, it searches only 30 s for a segment of each track.
const SKIPPABLE_OUTAGES_US: Range<i64> = 2_000_000..25_000_000;
/// A stalled dash.js seeks to the next period only if it is within 1.5 s of its period's end.
const MAX_STALL_DISTANCE_US: i64 = 1_000_000;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Presentation {
    /// Times count from the Unix epoch, and a period keeps its start when its segments expire.
    Live,
    /// Like `Live`, but the player computes segment numbers from the nominal duration.
    LiveWithoutTimeline,
    /// Times count from the first segment of the window, and outages take no time.
    Replay,
}

pub(super) struct Period<'a> {
    pub presentation: Presentation,
    /// The segment at which the period begins. It may have expired.
    pub first: SegmentHeader,
    pub start_us: i64,
    pub duration_us: i64,
    /// The time from `first` to `start_us`, which only a replay omits.
    pub omitted_us: i64,
    /// The decode time of `first`.
    pub decode_time_us: i64,
    /// dash.js is to seek across the outage between this period and the next.
    pub precedes_seek: bool,
    pub tracks: Vec<TrackRun<'a>>,
}

/// The segments of one track in one period.
pub(super) struct TrackRun<'a> {
    pub id: TrackId,
    pub definition: &'a TrackDefinition,
    pub listing: &'a TrackListing,
    pub init: InitId,
    pub msns: Range<u64>,
    /// The duration that a growing segment is listed with.
    pub expected_duration_us: u32,
    /// The run has no segments, and only Shaka is to see it. See [`add_placeholder_runs`].
    pub is_placeholder: bool,
}

/// Returns a number that grows when the audio and video tracks have begun another segment, and at
/// the end. It is the same on every edge. A reload is held until it grows.
pub fn get_dash_version(stream: &StreamListing) -> u128 {
    if stream.ended {
        return u128::MAX;
    }
    let tracks = || stream.iter_media_tracks().map(|(_, track)| track);
    let newest = tracks()
        .filter_map(TrackListing::find_newest_position)
        .max()
        .unwrap_or_default();
    let is_trailing = |track: &TrackListing| {
        track
            .find_newest_position()
            .is_some_and(|last| last.msn < newest.msn && !track.is_dead())
    };
    let progress = match tracks().any(is_trailing) {
        // A track that trails by over two parts delays the others no further.
        true => u128::from(newest.part >= 2),
        false => 2,
    };
    2 * u128::from(newest.msn) + progress
}

pub(super) fn find_periods(stream: &StreamListing, presentation: Presentation) -> Vec<Period<'_>> {
    let starts: Vec<_> = find_period_starts(stream).into_values().collect();
    let ends = starts
        .iter()
        .skip(1)
        .map(|start| start.msn)
        .chain([u64::MAX]);
    let mut periods: Vec<Period> = Vec::new();
    let mut origin = match starts.first() {
        Some(&first) => first,
        None => return periods,
    };
    for (&first, end_msn) in starts.iter().zip(ends) {
        if first.discontinuity_sequence != origin.discontinuity_sequence {
            origin = first;
        }
        if !stream.ended && is_video_pending(stream, first.msn) {
            break;
        }
        // Without stated decode times, the media is taken to start at 0 after each discontinuity.
        let elapsed_us = first.date_us - origin.date_us;
        let tracks = stream.definition.media_track_ids();
        let mut period = Period {
            decode_time_us: get_decode_time_us(first).unwrap_or(elapsed_us).max(0),
            tracks: tracks
                .filter_map(|id| find_run(stream, id, first.msn..end_msn))
                .collect(),
            ..Period::new(presentation, first)
        };
        let Some(duration_us) = period
            .iter_track_durations()
            .max()
            .filter(|&duration_us| duration_us > 0)
        else {
            continue;
        };
        period.duration_us = duration_us;
        let is_complete = || {
            !awaits_kind(stream, &period)
                && (periods.last()).is_none_or(|previous| has_all_tracks(stream, &period, previous))
        };
        if end_msn != u64::MAX || stream.ended || is_complete() {
            periods.push(period);
        }
    }
    let lost_kind = find_lost_kind(stream, &periods);
    match presentation {
        Presentation::Live | Presentation::LiveWithoutTimeline => {
            trim_periods(&mut periods);
            if let Some(kind) = lost_kind {
                add_empty_runs(&mut periods, kind, false);
            }
        }
        Presentation::Replay => {
            // No browser could start in that period.
            periods.drain(..usize::from(lost_kind.is_some()));
            join_periods(&mut periods);
        }
    }
    let plays_from_start = presentation == Presentation::Replay || stream.clip.is_some();
    for kind in [TrackKind::Video, TrackKind::Audio] {
        // Shaka could not start at a placeholder, and can without that kind.
        let can_start =
            !plays_from_start || periods.first().is_some_and(|first| first.has_kind(kind));
        if can_start && presentation != Presentation::LiveWithoutTimeline {
            add_placeholder_runs(&mut periods, kind);
        }
    }
    periods
}

/// Shaka plays no period with `kind` if any period lacks it. So each one that precedes a period with it
/// gets placeholders. See `journal/bugs/ur4-period-without-audio.md`.
fn add_placeholder_runs(periods: &mut [Period], kind: TrackKind) {
    let end_index = periods.iter().rposition(|period| period.has_kind(kind));
    for index in (0..end_index.unwrap_or(0)).rev() {
        add_empty_runs(&mut periods[index..], kind, true);
    }
}

/// Whether `periods` are one period, whose tracks all have the first and the last segment of `stream`.
pub(super) fn is_continuous(stream: &StreamListing, periods: &[Period]) -> bool {
    let [period] = periods else { return false };
    let ranges = (stream.definition.media_track_ids()).map(|id| find_listed_msns(stream, id));
    let msns = (ranges.filter(|msns| !msns.is_empty()))
        .reduce(|first, second| first.start.min(second.start)..first.end.max(second.end));
    (period.tracks.iter()).all(|run| Some(&run.msns) == msns.as_ref())
}

/// Returns the kind that the first of `periods` lacks because the window or the clip starts in its gaps,
/// and that a later period has. Shaka would play all periods without that kind.
fn find_lost_kind(stream: &StreamListing, periods: &[Period]) -> Option<TrackKind> {
    let (first, later) = periods.split_first()?;
    let first_msn = first.tracks.iter().map(|run| run.msns.start).min()?;
    stream.iter_media_tracks().find_map(|(definition, track)| {
        let (kind, (start, _)) = (definition.kind, track.iter_runs_from(first_msn).next()?);
        let is_lost = (first.first.msn + 1..=first_msn).contains(&start.msn)
            && !first.has_kind(kind)
            && later.iter().any(|period| period.has_kind(kind));
        is_lost.then_some(kind)
    })
}

/// Gives the first of `periods` the tracks of `kind` from the next one that has any, without segments.
fn add_empty_runs(periods: &mut [Period], kind: TrackKind, is_placeholder: bool) {
    if let [first, later @ ..] = periods
        && !first.has_kind(kind)
        && let Some(msn) = first.tracks.iter().map(|run| run.msns.start).min()
        && let Some(next) = later.iter().find(|period| period.has_kind(kind))
    {
        let runs = next.tracks.iter().filter(|run| run.definition.kind == kind);
        first.tracks.extend(runs.map(|run| TrackRun {
            msns: msn..msn,
            is_placeholder,
            ..*run
        }));
        first.tracks.sort_by_key(|run| run.id);
    }
}

/// Returns the last period of a live stream whose segments have all left the window.
pub(super) fn find_expired_period(stream: &StreamListing) -> Option<Period<'_>> {
    let starts = find_period_starts(stream).into_values();
    let last = starts
        .take_while(|start| !is_video_pending(stream, start.msn))
        .last()?;
    let has_expired = stream
        .tracks
        .iter()
        .any(|track| track.has_lost_segment(last.msn));
    (has_expired && !stream.ended).then(|| Period::new(Presentation::Live, last))
}

/// Players do not notice a track that joins a period later. So a period is listed when every track
/// has begun it, or when one has left its first segment behind.
///
/// Without a discontinuity, `previous` has already listed that segment, and would withdraw it. The period
/// then does not wait for a dead track of a kind that it has, whose gap comes only after the segment.
fn has_all_tracks(stream: &StreamListing, period: &Period, previous: &Period) -> bool {
    let first = period.first;
    let is_continued = first.discontinuity_sequence == previous.first.discontinuity_sequence;
    let is_awaited = |(definition, track): &(&TrackDefinition, &TrackListing)| {
        !(is_continued && track.is_dead() && period.has_kind(definition.kind))
    };
    let newest_msns = || {
        (stream.iter_media_tracks().filter(is_awaited))
            .map(|(_, track)| track.last_position().map(|last| last.msn))
    };
    newest_msns().all(|msn| msn >= Some(first.msn))
        || newest_msns().any(|msn| msn > Some(first.msn))
}

/// Whether `period` has only audio or only video, while a track of the other kind has had too few gaps
/// to be dead. dash.js would never load that kind. See `journal/bugs/v20-dash-js-freezes-on-predicted-gap.md`.
fn awaits_kind(stream: &StreamListing, period: &Period) -> bool {
    let is_young =
        (period.tracks.iter()).all(|run| run.msns.end - period.first.msn <= DEAD_TRACK_GAP_COUNT);
    is_young
        && (stream.iter_media_tracks())
            .any(|(definition, track)| !period.has_kind(definition.kind) && !track.is_dead())
}

/// Whether a video track can still supply the first video of segment `msn`, whose date would move the
/// start of a period there.
fn is_video_pending(stream: &StreamListing, msn: u64) -> bool {
    let has_video = |track: &TrackListing| {
        (track.iter_runs_from(msn)).any(|(start, msns)| start.init.is_some() && msns.end > msn)
    };
    let is_behind = |track: &TrackListing| {
        track
            .find_newest_position()
            .is_none_or(|newest| newest.msn < msn)
    };
    iter_video_tracks(stream).any(is_behind) && !iter_video_tracks(stream).any(has_video)
}

fn find_video_header(stream: &StreamListing, msn: u64) -> Option<SegmentHeader> {
    iter_video_tracks(stream)
        .find_map(|track| track.get_entry(msn).filter(|entry| !entry.is_gap))
        .map(|entry| entry.header)
}

fn iter_video_tracks(stream: &StreamListing) -> impl Iterator<Item = &TrackListing> {
    (stream.definition.tracks.iter().zip(&stream.tracks))
        .filter(|(definition, _)| definition.kind == TrackKind::Video)
        .map(|(_, track)| &**track)
}

/// Returns the first segment of each period by its number, from a video track where there is one.
fn find_period_starts(stream: &StreamListing) -> BTreeMap<u64, SegmentHeader> {
    let mut tracks: Vec<_> = (stream.iter_media_tracks())
        .map(|(definition, track)| (definition.kind, track))
        .collect();
    tracks.sort_by_key(|(kind, _)| *kind != TrackKind::Video);
    let mut starts = BTreeMap::new();
    let mut discontinuity_starts: BTreeMap<u64, SegmentHeader> = BTreeMap::new();
    for &(kind, track) in &tracks {
        let has_alternative = |msn| {
            tracks
                .iter()
                .any(|(other_kind, other)| *other_kind == kind && has_media(other, msn))
        };
        let mut media_sequence = None;
        for (mut start, msns) in track.iter_runs_from(0) {
            // The timeline does the same, but the listing may have copied the run before that.
            if kind == TrackKind::Audio
                && let Some(header) = find_video_header(stream, start.msn)
            {
                start.move_to_date(header.date_us);
            }
            let first = discontinuity_starts
                .entry(start.discontinuity_sequence)
                .or_insert(start);
            // A rendition's gap has only a copy of another track's times.
            let replaces_gap =
                kind == TrackKind::Video && first.init.is_none() && start.init.is_some();
            if start.msn < first.msn || (start.msn == first.msn && replaces_gap) {
                *first = start;
            }
            // Shaka refuses a manifest in which a period lacks audio or video. So the only track
            // of its kind stays in its period while it has gaps, and just has no segments there.
            let follows_media = media_sequence == Some(start.discontinuity_sequence);
            let begins_period = match start.init {
                None => {
                    follows_media
                        && msns.end - msns.start >= DEAD_TRACK_GAP_COUNT
                        && has_alternative(start.msn + DEAD_TRACK_GAP_COUNT - 1)
                }
                Some(_) => follows_media || start.msn.checked_sub(1).is_some_and(has_alternative),
            };
            if begins_period {
                starts.entry(start.msn).or_insert(start);
            }
            if start.init.is_some() {
                media_sequence = Some(start.discontinuity_sequence);
            }
        }
    }
    starts.extend(
        discontinuity_starts
            .into_values()
            .map(|start| (start.msn, start)),
    );
    let mut previous: Option<SegmentHeader> = None;
    starts.retain(|_, start| {
        let is_needed = previous.is_none_or(|previous| {
            previous.discontinuity_sequence != start.discontinuity_sequence
                || !is_awaited_return(&tracks, previous.msn..start.msn)
        });
        previous = previous.filter(|_| !is_needed).or(Some(*start));
        is_needed
    });
    starts
}

/// Whether a period with the segments `msns` would lack a kind that is not dead, and only that kind begins
/// a run after them. The period is not listed before that return, so the run can join it.
fn is_awaited_return(tracks: &[(TrackKind, &TrackListing)], msns: Range<u64>) -> bool {
    let begins_run = |track: &TrackListing| {
        (track.iter_runs_from(msns.end).next()).is_some_and(|(start, _)| start.msn == msns.end)
    };
    tracks.iter().any(|&(kind, returning)| {
        !is_dead_at(&returning.period_starts, msns.end - 1)
            && has_media(returning, msns.end)
            && msns.end - msns.start < DEAD_TRACK_GAP_COUNT
            && tracks
                .iter()
                .all(|&(other_kind, other)| match other_kind == kind {
                    true => !msns.clone().any(|msn| has_media(other, msn)),
                    false => !(begins_run(other) && has_media(other, msns.end)),
                })
    })
}

fn has_media(track: &TrackListing, msn: u64) -> bool {
    track
        .iter_runs_from(msn)
        .next()
        .is_some_and(|(start, _)| start.msn <= msn && start.init.is_some())
}

fn find_run(stream: &StreamListing, id: TrackId, period_msns: Range<u64>) -> Option<TrackRun<'_>> {
    let listing = &*stream.tracks[usize::from(id)];
    let window = intersect_ranges(find_listed_msns(stream, id), period_msns);
    let mut runs = listing
        .iter_runs_from(window.start)
        .take_while(|(start, _)| start.msn < window.end)
        .map(|(start, msns)| (start, intersect_ranges(msns, window.clone())));
    let (start, msns) = runs.find(|(start, msns)| start.init.is_some() && !msns.is_empty())?;
    // Players fetch a segment again if it outlasts the duration that they were first told.
    let recent_entries = listing
        .find_window(stream.definition.live_window_us())
        .filter_map(|msn| listing.get_entry(msn));
    let expected_duration_us = recent_entries
        .map(|entry| entry.duration_us)
        .chain(stream.definition.segment_duration_us)
        .max()?;
    Some(TrackRun {
        id,
        definition: stream.find_description(id, start.msn),
        listing,
        init: start.init?,
        msns,
        expected_duration_us,
        is_placeholder: false,
    })
}

fn find_listed_msns(stream: &StreamListing, id: TrackId) -> Range<u64> {
    match stream.clip {
        Some(clip) => stream.find_clip_msns(id, clip),
        None => stream.tracks[usize::from(id)].find_window(stream.definition.window_us()),
    }
}

fn intersect_ranges(first: Range<u64>, second: Range<u64>) -> Range<u64> {
    let start = first.start.max(second.start);
    start..first.end.min(second.end).max(start)
}

/// Limits `decode_time_us`, which a publisher chooses freely, so that sums cannot overflow.
fn get_decode_time_us(header: SegmentHeader) -> Option<i64> {
    header
        .decode_time_us
        .map(|time_us| time_us.min(1 << 60) as i64)
}

/// Ends each period but the last where its audio or its video ends, or where the next one starts: a
/// writer can state a date before the end of the earlier media.
fn trim_periods(periods: &mut Vec<Period>) {
    let (mut next_start_us, mut next_audio_delay_us) = (i64::MAX, 0);
    for period in periods.iter_mut().rev() {
        if next_start_us != i64::MAX {
            let playable_us = period.get_playable_duration_us() + MAX_END_DIFFERENCE_US;
            period.duration_us = period
                .duration_us
                .min(playable_us)
                .min(next_start_us - period.start_us);
            let outage_us = next_start_us + next_audio_delay_us - period.start_us - playable_us;
            if SKIPPABLE_OUTAGES_US.contains(&outage_us)
                && (period.iter_track_durations())
                    .all(|track_us| playable_us - track_us <= MAX_STALL_DISTANCE_US)
            {
                // A period that dash.js has buffered to its end would make it preload the next one.
                (period.duration_us, period.precedes_seek) = (playable_us, true);
            }
        }
        next_start_us = next_start_us.min(period.start_us);
        next_audio_delay_us = period.get_audio_delay_us();
    }
    periods.retain(|period| period.duration_us > 0);
}

/// Makes `periods` follow each other from time 0, beginning with the first video segment of the
/// window. Shaka would skip a segment whose key frame precedes its period.
fn join_periods(periods: &mut [Period]) {
    for index in 1..periods.len() {
        let (next, period) = (periods[index].first, &mut periods[index - 1]);
        if next.discontinuity_sequence == period.first.discontinuity_sequence {
            period.duration_us = (next.date_us - period.first.date_us).max(1);
        }
    }
    if let Some(period) = periods.first_mut() {
        let runs = period.tracks.iter();
        let first_entry = runs
            .min_by_key(|run| (run.definition.kind != TrackKind::Video, run.msns.start))
            .and_then(|run| Some((run, run.listing.get_entry(run.msns.start)?)));
        let elapsed_us = first_entry.map_or(0, |(run, entry)| {
            period.get_decode_range_us(run, entry).start - period.decode_time_us
        });
        period.omitted_us = elapsed_us.clamp(0, period.duration_us - 1);
        period.duration_us -= period.omitted_us;
    }
    let mut start_us = 0;
    for period in periods {
        period.start_us = start_us;
        start_us = period.end_us();
    }
}

impl Period<'_> {
    /// Creates a period without media that begins at `first`.
    fn new(presentation: Presentation, first: SegmentHeader) -> Self {
        Self {
            presentation,
            first,
            start_us: first.date_us.max(0) / 1000 * 1000,
            duration_us: 0,
            omitted_us: 0,
            decode_time_us: 0,
            precedes_seek: false,
            tracks: Vec::new(),
        }
    }

    fn has_kind(&self, kind: TrackKind) -> bool {
        self.tracks.iter().any(|run| run.definition.kind == kind)
    }

    pub fn end_us(&self) -> i64 {
        self.start_us + self.duration_us
    }

    /// Returns the millisecond that the audio and the video both reach, if they end close together. A Shaka
    /// that has played the stream live ends only if the last segment of each reaches the duration.
    pub fn get_common_end_us(&self) -> i64 {
        let playable_us = self.get_playable_duration_us();
        match self.duration_us - playable_us <= MAX_END_DIFFERENCE_US {
            true => self.start_us + playable_us / 1000 * 1000,
            false => self.end_us(),
        }
    }

    /// The time from `first` to the earliest end of an audio or video track that reaches the
    /// period's last segment.
    pub fn get_shortest_track_us(&self) -> i64 {
        let end_msn = self.tracks.iter().map(|run| run.msns.end).max();
        let runs = self
            .tracks
            .iter()
            .filter(|run| Some(run.msns.end) == end_msn);
        runs.filter_map(|run| self.get_duration_us(run))
            .min()
            .unwrap_or(0)
    }

    /// Whether `run` has its track's newest segment, and trails the others by at most the one that they
    /// have just begun.
    pub fn is_live_media(&self, run: &TrackRun) -> bool {
        run.listing.get_entry(run.msns.end).is_none()
            && self
                .tracks
                .iter()
                .all(|other| other.msns.end <= run.msns.end + 1)
    }

    /// Returns the decode times that `entry` of `run` is listed with.
    pub fn get_decode_range_us(&self, run: &TrackRun, entry: Entry) -> Range<i64> {
        let elapsed_us = entry.header.date_us - self.first.date_us;
        let start_us = get_decode_time_us(entry.header)
            .unwrap_or(self.decode_time_us + elapsed_us)
            .max(0);
        let duration_us = if entry.closed {
            entry.duration_us
        } else {
            run.expected_duration_us
        };
        start_us..start_us + i64::from(duration_us)
    }

    /// The time from `first` for which the period has media of each of its kinds.
    fn get_playable_duration_us(&self) -> i64 {
        let get_longest_us = |kind| {
            let runs = self.tracks.iter().filter(|run| run.definition.kind == kind);
            runs.filter_map(|run| self.get_duration_us(run)).max()
        };
        let durations_us = [TrackKind::Video, TrackKind::Audio]
            .into_iter()
            .filter_map(get_longest_us);
        durations_us.min().unwrap_or(0).max(0)
    }

    /// The time from `first` to the earliest audio, if that rejoins inside the period's first segment.
    fn get_audio_delay_us(&self) -> i64 {
        let runs = self.tracks.iter();
        let delays_us = runs
            .filter(|run| run.definition.kind == TrackKind::Audio)
            .filter_map(|run| {
                let previous = run.listing.get_entry(self.first.msn.checked_sub(1)?)?;
                let entry = run.listing.get_entry(self.first.msn)?;
                let sequence = previous.header.discontinuity_sequence;
                (sequence == self.first.discontinuity_sequence && !entry.is_gap)
                    .then(|| entry.header.date_us - self.first.date_us)
            });
        delays_us.min().unwrap_or(0).max(0)
    }

    fn iter_track_durations(&self) -> impl Iterator<Item = i64> {
        self.tracks
            .iter()
            .filter_map(|run| self.get_duration_us(run))
    }

    fn get_duration_us(&self, run: &TrackRun) -> Option<i64> {
        let last = run.listing.get_entry(run.msns.clone().next_back()?)?;
        Some(self.get_decode_range_us(run, last).end - self.decode_time_us)
    }
}
