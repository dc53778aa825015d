//! Proposes arbitrary plans, whose conditions hold, to show that the log alone enforces safety.

use livetier_sequencer::{
    Sequencer,
    sources::{Action, PeriodStart, Plan, SegmentRules},
};
use rand::{
    RngExt,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{encoder::START_UNIX_TIME_US, origins::STREAM_NAME};

pub fn create_random_plan(sequencer: &Sequencer, random: &mut SmallRng) -> Plan {
    let action_count = random.random_range(1..4);
    let actions = (0..action_count).flat_map(|_| create_random_action(sequencer, random));
    Plan {
        stream: STREAM_NAME.into(),
        actions: actions.collect(),
        condition: sequencer.get_plan_condition(STREAM_NAME),
    }
}

fn create_random_action(sequencer: &Sequencer, random: &mut SmallRng) -> Option<Action> {
    let stream = sequencer.timeline().find_stream(STREAM_NAME)?;
    let (id, source) = sequencer.list_sources(STREAM_NAME).choose(random)?;
    let (source_track, recording) = source.tracks.iter().choose(random)?;
    let recent_count = *[3, 12, usize::MAX].choose(random)?;
    let part = (recording.parts.iter().rev().take(recent_count)).choose(random)?;
    let track = match random.random_bool(0.8) {
        true => source_track.clone(),
        false => stream.definition.tracks.choose(random)?.name.clone(),
    };
    let segments = stream.tracks.choose(random)?.segments();
    let newest_msn = segments.back().map_or(0, |segment| segment.header.msn);
    let msn = newest_msn + random.random_range(0..3);
    let rules = SegmentRules {
        duration_us: random.random_range(1..3_000_000),
        min_duration_us: random.random_range(0..3_000_000),
        min_marked_duration_us: random.random_range(0..3_000_000),
        splits_long_segments: random.random(),
        awaits_video: random.random(),
        follows_scene_cuts: random.random(),
        aligns_renditions: msn % 2 == 0,
        ends_split_segments: msn % 3 == 0,
        tolerates_overlaps: msn % 3 == 0,
    };
    Some(match random.random_range(0..13) {
        0 | 1 => Action::Select {
            source: id.into(),
            start: PeriodStart {
                is_same_timeline: random.random(),
                start_us: part.start_us,
                boundary_us: part.start_us,
                date_us: START_UNIX_TIME_US + random.random_range(0..40_000_000),
                stated_date_us: None,
                captured_at_us: None,
            },
            rules,
        },
        2 | 3 => Action::Continue {
            source: id.into(),
            rules,
        },
        4 => Action::Deselect,
        5 => Action::Detach {
            track,
            has_discontinuity: random.random(),
        },
        6 => Action::InsertGaps {
            track,
            next_msn: msn,
        },
        7 => Action::SetRules(rules),
        8 => Action::AppendGap {
            track,
            start_us: part.start_us,
            duration_us: rules.duration_us,
        },
        _ => Action::Attach {
            track,
            source_track: source_track.clone(),
            start_us: part.start_us,
            msn,
        },
    })
}
