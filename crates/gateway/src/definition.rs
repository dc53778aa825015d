//! Derives a new stream's definition from its spooled parts, and checks parts against an existing one.

use anyhow::{Context, ensure};
use livetier_cmaf::InitSection;
use livetier_publisher::{
    api::{StreamDefinition, StreamStatus, TrackDefinition},
    derive::{TrackSample, derive_definition},
};

use crate::{
    clock::get_time_us,
    description::{TrackDescriber, choose_default_audio},
    segmenter::{PartInfo, SegmentDurations},
    stream::StreamState,
};

/// Players read the list of tracks once, so it is derived when no track has appeared for this long.
const TRACK_DISCOVERY_US: i64 = 1_000_000;
/// After this time without input, a track's first part or first segment is no longer awaited.
const INPUT_TIMEOUT_US: i64 = 5_000_000;
const REMEDY: &str = "delete the stream or use another name";
const MAX_SAMPLED_PARTS: usize = 2000;
/// A segment duration in microseconds, and a part target in seconds.
const DEFAULT_DURATIONS: (i64, f64) = (2_000_000, 0.342);

/// Returns the definition for the spooled parts, or `None` if more input is needed first. Each queue
/// must start with a part 0.
pub(crate) fn derive_from_spool(state: &StreamState, window_s: u32) -> Option<StreamDefinition> {
    let (mut tracks, mut longest_segment_us, now_us) = (Vec::new(), 0, get_time_us());
    let is_overdue = get_spool_age_us(state) >= 2 * INPUT_TIMEOUT_US;
    for (name, updated_at_us) in state.segmenter.list_tracks() {
        let is_active = now_us - updated_at_us < INPUT_TIMEOUT_US;
        let parts = Vec::from_iter(state.spool.list_parts(name).take(MAX_SAMPLED_PARTS));
        let Some(first) = parts.first().map(|part| part.info()) else {
            if is_active && !is_overdue {
                return None;
            }
            continue;
        };
        let segments = parts.chunk_by(|_, next| next.info().part > 0).map(|parts| {
            let durations_us = parts.iter().map(|part| part.info().duration_us);
            (parts[0].info().period, durations_us.sum::<i64>())
        });
        let segments = Vec::from_iter(segments);
        // The last segment of a period may be truncated.
        let complete_segment_us = segments
            .array_windows()
            .find_map(|[(period, duration_us), next]| (*period == next.0).then_some(*duration_us));
        if (is_active && complete_segment_us.is_none() && (segments.len() == 1 || !is_overdue))
            || now_us - first.received_at_us < TRACK_DISCOVERY_US
        {
            return None;
        }
        let durations_us = segments.iter().map(|(_, duration_us)| *duration_us);
        longest_segment_us = durations_us.fold(longest_segment_us, i64::max);
        let init = InitSection::parse(first.init.as_ref()?).ok()?;
        let sort_key = (!init.is_video(), name.len(), name);
        let mut sample = TrackSample::new(name, init);
        for part in &parts {
            sample.add_fragment(
                part.header.length,
                part.info().duration_us,
                part.info().sample_count,
            );
        }
        tracks.push((
            sort_key,
            (segments[0].1, complete_segment_us),
            (sample, describe_spooled_track(state, name)?),
        ));
    }
    tracks.sort_by_key(|(sort_key, ..)| *sort_key);
    let &((is_audio, ..), (first_segment_us, complete_segment_us), _) = tracks
        .iter()
        .min_by_key(|((is_audio, ..), (_, complete_us), _)| (*is_audio, complete_us.is_none()))?;
    let mut segment_duration_us = complete_segment_us.unwrap_or(first_segment_us);
    if is_audio {
        // Audio segments vary by a frame around the duration that the encoder aims for.
        segment_duration_us = (segment_duration_us + 50_000) / 100_000 * 100_000;
    }
    let (samples, descriptions): (Vec<_>, _) = tracks.into_iter().map(|(.., track)| track).unzip();
    // The few fragments of an aborted run must not set limits that the next run exceeds.
    let (min_segment_us, mut min_part_s) =
        complete_segment_us.map_or(DEFAULT_DURATIONS, |_| (0, 0.0));
    let has_single_parts = (state.spool.list_queues().flatten()).all(|part| part.info().part == 0);
    if has_single_parts && first_segment_us as f64 > 1.25e6 * min_part_s {
        // The encoder may upload whole segments, and have cut this one short.
        min_part_s = min_part_s.max(min_segment_us as f64 / 1e6);
    }
    let mut definition =
        derive_definition(&samples, segment_duration_us.max(min_segment_us), window_s);
    definition.part_target_s = definition.part_target_s.max(min_part_s);
    definition.tracks = descriptions;
    choose_default_audio(&mut definition.tracks);
    // Audio that was numbered before the first video segment ended can have a longer one.
    let required_s = ((longest_segment_us + 500_000) / 1_000_000).min(30) as u32;
    definition.target_duration_s = definition.target_duration_s.max(required_s);
    Some(definition)
}

/// Describes the track `name` from its first spooled part 0 to the end of that period.
pub(crate) fn describe_spooled_track(state: &StreamState, name: &str) -> Option<TrackDefinition> {
    let parts = state
        .spool
        .list_parts(name)
        .skip_while(|part| part.info().part > 0);
    let mut parts = parts.take(MAX_SAMPLED_PARTS).peekable();
    let first = parts.peek()?.info();
    let mut describer = TrackDescriber::new(name, InitSection::parse(first.init.as_ref()?).ok()?);
    for part in parts.take_while(|part| part.info().period == first.period) {
        describer.record_part(part.info(), part.header.length);
    }
    Some(describer.describe_track(&state.declarations, None))
}

pub(crate) fn get_durations(status: &StreamStatus) -> SegmentDurations {
    get_defined_durations(&status.definition)
}

pub(crate) fn get_defined_durations<Track>(
    definition: &StreamDefinition<Track>,
) -> SegmentDurations {
    let target_us = i64::from(definition.target_duration_s) * 1_000_000;
    let nominal_us = definition.segment_duration_us.map_or(target_us, i64::from);
    SegmentDurations {
        nominal_us: nominal_us.max(1),
        target_us,
        part_target_us: Some(definition.part_target_us()),
    }
}

/// Checks that the existing stream can take `part`.
pub(crate) fn check_part(status: &StreamStatus, part: &PartInfo) -> anyhow::Result<()> {
    let init = part.init.as_deref().map(InitSection::parse).transpose()?;
    check_media(status, &part.track, init.as_ref(), 0)
}

/// Checks that the existing stream can take a fragment of `duration_us` for the track `name`.
/// Profile, level and resolution may change.
pub(crate) fn check_media(
    status: &StreamStatus,
    name: &str,
    init: Option<&InitSection>,
    duration_us: i64,
) -> anyhow::Result<()> {
    ensure!(!status.ended, "the stream has ended; {REMEDY}");
    let track = find_track(status, name).with_context(|| {
        format!("the stream has no track {name:?}; only its active encoder can add one, at a key frame and with fragments that fit the part target")
    })?;
    if let Some(init) = init {
        check_codec(name, init, &track.codecs)?;
    }
    check_duration(status, name, duration_us)
}

/// Checks that `init` has the codec of the track `name`, whose codec string is `expected`.
pub(crate) fn check_codec(name: &str, init: &InitSection, expected: &str) -> anyhow::Result<()> {
    let found = &init.codecs;
    ensure!(
        found.split('.').next() == expected.split('.').next(),
        "track {name:?} has codec {found}, but the stream has {expected}; {REMEDY}"
    );
    Ok(())
}

pub(crate) fn find_track<'a>(status: &'a StreamStatus, name: &str) -> Option<&'a TrackDefinition> {
    let mut tracks = status
        .definition
        .tracks
        .iter()
        .map(|track| &track.definition);
    tracks.find(|track| track.name == name)
}

pub(crate) fn check_duration(
    status: &StreamStatus,
    name: &str,
    duration_us: i64,
) -> anyhow::Result<()> {
    let target_us = status.definition.part_target_us();
    ensure!(
        duration_us <= target_us * 5 / 4,
        "a fragment of track {name:?} lasts {duration_us} µs, but the stream's part target is {target_us} µs"
    );
    Ok(())
}

fn get_spool_age_us(state: &StreamState) -> i64 {
    state
        .spool
        .list_heads()
        .map(|part| get_time_us() - part.info().received_at_us)
        .max()
        .unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::{
        clock::Time,
        segmenter::{PartInfo, Segmenter},
        spool::Spool,
    };

    /// Returns the part target for an aborted run whose only segment has parts of `durations_us`.
    fn derive_part_target_s(durations_us: &[i64]) -> f64 {
        let file = Bytes::from_static(include_bytes!("../../publisher/demo/video-180p.mp4"));
        let items = livetier_cmaf::Splitter::split_bytes(&file).unwrap();
        let livetier_cmaf::Item::Init(init) = &items[0] else {
            panic!("the file must start with its initialization section");
        };
        let directory = tempfile::tempdir().unwrap();
        let mut spool = Spool::open(directory.path(), Default::default()).unwrap();
        for (&duration_us, part) in durations_us.iter().zip(0..) {
            let info = PartInfo {
                track: "video".into(),
                part,
                duration_us,
                sample_count: duration_us as u64 / 33_333,
                init: (part == 0).then(|| init.clone()),
                ..PartInfo::default()
            };
            spool.push_part(info, Bytes::from_static(b"media"));
        }
        let mut segmenter = Segmenter::new(0);
        let stored_init = (InitSection::parse(init).unwrap(), 1);
        segmenter.restore_track("video", stored_init, &[], 0, Time::default());
        let state = StreamState::new(segmenter, spool, Default::default());
        derive_from_spool(&state, 60).unwrap().part_target_s
    }

    #[test]
    fn aborted_run_with_one_long_fragment_leaves_room_for_whole_segments() {
        assert_eq!(derive_part_target_s(&[1_200_000]), 2.0);
        assert_eq!(derive_part_target_s(&[333_333]), DEFAULT_DURATIONS.1);
        assert!(derive_part_target_s(&[500_000, 500_000]) < 0.6);
    }
}
