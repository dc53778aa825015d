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
const MAX_SAMPLED_PARTS: usize = 2000;
/// A segment duration in microseconds, and a part target in seconds.
const DEFAULT_DURATIONS: (i64, f64) = (2_000_000, 0.342);

/// Returns the definition for the parts of `period`, or `None` if more input is needed first. Each
/// queue must start with a part 0.
pub(crate) fn derive_from_spool(
    state: &StreamState,
    period: u64,
    window_s: u32,
) -> Option<StreamDefinition> {
    let (mut tracks, mut longest_segment_us, now_us) = (Vec::new(), 0, get_time_us());
    let mut has_complete_segment = false;
    for (name, updated_at_us) in state.segmenter.list_tracks() {
        let is_active = now_us - updated_at_us < INPUT_TIMEOUT_US;
        let queue = state
            .spool
            .list_queues()
            .find(|queue| queue[0].info().track == name);
        let parts = queue
            .into_iter()
            .flatten()
            .take(MAX_SAMPLED_PARTS)
            .take_while(|part| part.info().period == period);
        let Some(first) = parts.clone().next().map(|part| part.info()) else {
            if is_active && queue.is_none() && get_spool_age_us(state) < 2 * INPUT_TIMEOUT_US {
                return None;
            }
            continue;
        };
        let first_segment = parts
            .clone()
            .take_while(|part| part.info().segment == first.segment);
        let is_complete = queue.is_some_and(|queue| queue.len() > first_segment.clone().count());
        if (is_active && !is_complete) || now_us - first.received_at_us < TRACK_DISCOVERY_US {
            return None;
        }
        let init = InitSection::parse(first.init.as_ref()?).ok()?;
        let sort_key = (!init.is_video(), name.len(), name);
        let has_second_segment = parts
            .clone()
            .any(|part| part.info().segment > first.segment);
        let mut segment_us = 0;
        for info in parts.clone().map(|part| part.info()) {
            segment_us = info.duration_us + if info.part == 0 { 0 } else { segment_us };
            longest_segment_us = segment_us.max(longest_segment_us);
        }
        let mut describer = TrackDescriber::new(name, init.clone());
        let mut sample = TrackSample::new(name, init);
        parts.for_each(|part| {
            describer.record_part(part.info(), part.header.length);
            sample.add_fragment(
                part.header.length,
                part.info().duration_us,
                part.info().sample_count,
            )
        });
        tracks.push((
            sort_key,
            first_segment
                .map(|part| part.info().duration_us)
                .sum::<i64>(),
            (sample, describer.describe_track(&state.declarations, None)),
        ));
        has_complete_segment |= has_second_segment;
    }
    tracks.sort_by_key(|(sort_key, ..)| *sort_key);
    let segment_duration_us = match *tracks.first()? {
        // Audio segments vary by a frame around the duration that the encoder aims for.
        ((true, ..), duration_us, _) => (duration_us + 50_000) / 100_000 * 100_000,
        (_, duration_us, _) => duration_us,
    };
    let (samples, descriptions): (Vec<_>, _) = tracks.into_iter().map(|(.., track)| track).unzip();
    // The few fragments of an aborted run must not set limits that the next run exceeds.
    let (min_segment_us, min_part_s) = if has_complete_segment {
        (0, 0.0)
    } else {
        DEFAULT_DURATIONS
    };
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

pub(crate) fn get_durations(status: &StreamStatus) -> SegmentDurations {
    let target_us = i64::from(status.definition.target_duration_s) * 1_000_000;
    let nominal_us = status
        .definition
        .segment_duration_us
        .map_or(target_us, i64::from);
    SegmentDurations {
        nominal_us: nominal_us.max(1),
        target_us,
        part_target_us: Some(status.definition.part_target_us()),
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
    const REMEDY: &str = "delete the stream or use another name";
    ensure!(!status.ended, "the stream has ended; {REMEDY}");
    let track = find_track(status, name).with_context(|| {
        format!("the stream has no track {name:?}; only its active encoder can add one, at a key frame and with fragments that fit the part target")
    })?;
    if let Some(init) = init {
        let (found, expected) = (&init.codecs, &track.codecs);
        ensure!(
            found.split('.').next() == expected.split('.').next(),
            "track {name:?} has codec {found}, but the stream has {expected}; {REMEDY}"
        );
    }
    check_duration(status, name, duration_us)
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
