//! Recognizes a source that is on the timeline of the published media.

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_timeline::{Segment, Stream, Track, TrackId, TrackKind};

use super::{
    Fingerprint, Recording, SegmentRules, Source, SourcePart, count_parts,
    publication::{Boundary, Cursor, Publication, get_start_us},
    recording::ROUNDING_TOLERANCE_US,
};
use crate::dates::DATE_RANGE_US;

/// A decode time from this one on, in the year 2001, counts from the Unix epoch.
pub(super) const MIN_EPOCH_TIME_US: i64 = 1_000_000_000_000_000;
/// Two runs are compared in this many of their newest parts.
const MAX_COMPARED_PARTS: usize = 256;

/// The evidence that two sources have one timeline.
pub(super) enum Overlap<'a> {
    /// Both count from the Unix epoch.
    Epoch,
    /// These parts end with the same sample.
    Sample(&'a SourcePart, &'a SourcePart),
}

impl Source {
    fn has_epoch_times(&self) -> bool {
        let mut newest =
            (self.tracks.values()).filter_map(|track| track.get_predecessor(track.parts.len()));
        newest.any(|part| part.end_us >= MIN_EPOCH_TIME_US)
    }
}

/// Audio is compared only without video, because silence is identical in unrelated runs.
pub(super) fn find_overlap<'a>(first: &'a Source, second: &'a Source) -> Option<Overlap<'a>> {
    if first.has_epoch_times() && second.has_epoch_times() {
        return Some(Overlap::Epoch);
    }
    let (name, recording) = first.find_leading_track()?;
    let (part, copy) = find_common_sample(recording, second.tracks.get(name)?)?;
    (part.last_sample == copy.last_sample).then_some(Overlap::Sample(part, copy))
}

/// Returns the newest parts of both recordings that end at the same decode time. Earlier ones prove
/// nothing, since two runs can begin with the same slate.
pub(super) fn find_common_sample<'a>(
    recording: &'a Recording,
    other: &'a Recording,
) -> Option<(&'a SourcePart, &'a SourcePart)> {
    let count = recording.find_index_after(other.parts.back()?.end_us);
    let parts = recording.parts.range(..count).rev();
    parts.take(MAX_COMPARED_PARTS).find_map(|part| {
        let copy = other.get_predecessor(other.find_index_after(part.last_sample.time_us))?;
        (copy.last_sample.time_us == part.last_sample.time_us).then_some((part, copy))
    })
}

/// Returns the publication with which `source` continues the segments that its run has published
/// through the parts API, or `None` if none of its tracks adjoins them.
pub(super) fn inherit_publication(
    stream: &Stream,
    id: &str,
    source: &Source,
    rules: SegmentRules,
) -> Option<Publication> {
    let (mut cursors, mut newest, mut has_evidence) = (BTreeMap::new(), Vec::new(), false);
    for (id, track) in stream.iter_media_tracks() {
        let definition = &stream.definition.tracks[usize::from(id)];
        let Some(segment) = track.segments().back() else {
            continue;
        };
        let recording = source.tracks.get(&definition.name);
        let Some((last, is_adjoining)) = find_last_part(segment, recording) else {
            continue;
        };
        has_evidence |= is_adjoining;
        newest.push((definition.kind == TrackKind::Video, segment));
        let cursor = Cursor {
            source_track: definition.name.clone(),
            last,
            is_attached: true,
            is_inherited: true,
            rotates_keys: false,
            needs_exact_start: false,
        };
        cursors.insert(id, cursor);
    }
    let (_, segment) = newest
        .into_iter()
        .max_by_key(|(is_video, segment)| (*is_video, segment.header.msn))?;
    let (header, time_us) = (segment.header, get_start_us(segment)?);
    let runs = stream.tracks.iter().flat_map(|track| track.period_starts());
    let runs = runs.filter(|start| start.discontinuity_sequence == header.discontinuity_sequence);
    (source.continues_stream && has_evidence).then(|| Publication {
        source: id.into(),

        is_active: true,
        rules,
        first_msn: runs.map(|start| start.msn).min().unwrap_or(header.msn),
        start_us: 0,
        anchor: Boundary {
            msn: header.msn,
            time_us,
        },
        date_offset_us: header.date_us - time_us,
        program_date_offset_us: header.program_date_offset_us,
        arrival_offset_us: None,
        cursors,
        published_at_us: 0,
        min_arrival_us: 0,
        part_count: count_parts(stream, u64::MAX),
        extent: None,
    })
}

/// Whether the segments that `writer` has published through the parts API can be of the run `source`.
///
/// Silence is identical in unrelated runs, and their decode times can adjoin by chance. So a source that the
/// writing gateway has not sent must have the last part of a video track, or of any without video.
pub(super) fn can_have_published(stream: &Stream, writer: Option<&str>, source: &Source) -> bool {
    // A gateway's writer name has at least this much of its own name, and then a dot.
    const MIN_WRITER_PREFIX_BYTES: usize = 16;
    let is_writer = |gateway: &String| {
        let prefix = writer
            .unwrap_or_default()
            .split('.')
            .next()
            .unwrap_or_default();
        gateway == prefix
            || (prefix.len() >= MIN_WRITER_PREFIX_BYTES && gateway.starts_with(prefix))
    };
    let has_video = (stream.definition.tracks.iter()).any(|track| track.kind == TrackKind::Video);
    let has_last_part = |(id, track): (TrackId, &Track)| {
        let definition = &stream.definition.tracks[usize::from(id)];
        let is_leading = !has_video || definition.kind == TrackKind::Video;
        let recording = source.tracks.get(&definition.name).filter(|_| is_leading);
        let last = track
            .segments()
            .back()
            .and_then(|segment| segment.parts.last());
        (recording.zip(last)).is_some_and(|(recording, last)| {
            recording
                .parts
                .iter()
                .any(|part| part.checksum == last.checksum)
        })
    };
    writer.is_none()
        || source.gateways.iter().any(is_writer)
        || stream.iter_media_tracks().any(has_last_part)
}

/// Returns the initialization sections of each track, by its name.
pub(super) fn list_stream_sections(stream: &Stream) -> BTreeMap<String, Vec<Bytes>> {
    let describe_track = |(id, track): (TrackId, &Track)| {
        let sections = track.inits().map(|(_, bytes)| bytes.clone());
        (
            stream.definition.tracks[usize::from(id)].name.clone(),
            sections.collect(),
        )
    };
    stream.iter_media_tracks().map(describe_track).collect()
}

/// Describes the last part of `segment`, and returns whether `recording` contains or adjoins it.
fn find_last_part(segment: &Segment, recording: Option<&Recording>) -> Option<(SourcePart, bool)> {
    let last = segment.parts.last()?;
    let mut parts = recording
        .into_iter()
        .flat_map(|recording| recording.parts.iter());
    if let Some(part) = parts.clone().find(|part| part.checksum == last.checksum) {
        return Some((*part, true));
    }
    let start_us = get_start_us(segment).filter(|time_us| DATE_RANGE_US.contains(time_us))?;
    let end_us = start_us + i64::from(segment.duration_us);
    let part = SourcePart {
        start_us: end_us - i64::from(last.duration_us),
        end_us,
        last_sample: Fingerprint {
            time_us: end_us - ROUNDING_TOLERANCE_US - 1,
            hash: 0,
        },
        length: last.length,
        checksum: last.checksum,
        section: segment.header.init?,
        arrived_at_us: 0,
        fragment_duration_us: last.duration_us,
        presentation_lead_us: 0,
        independent: last.independent,
        starts_segment: false,
        follows_hole: false,
    };
    // A run that has samples before that time, but not this part, is another run.
    let first = parts.next();
    let is_adjoining = first.is_some_and(|first| {
        (first.start_us - end_us).abs() <= ROUNDING_TOLERANCE_US && first.section == part.section
    });
    Some((part, is_adjoining))
}
