//! Random encoders with the real planner, and with one whose plans are random.

use std::{
    collections::BTreeSet,
    panic::{RefUnwindSafe, catch_unwind},
    sync::atomic::{AtomicUsize, Ordering},
};

use livetier_sequencer::{
    Sequencer,
    sources::{Action, PeriodStart, Plan, SegmentRules},
};
use proptest::{
    prelude::RngExt,
    test_runner::{RngAlgorithm, TestRng},
};

use crate::{
    encoder::{Encoder, SECOND, create_encoder},
    fixture::{Fixture, ORIGIN_US, STREAM},
};

const SOURCES: [&str; 3] = ["A", "B", "C"];
const TRACKS: [&str; 3] = ["v0", "v1", "a0"];

/// Runs `check` for `SOURCE_SEEDS` seeds from `SOURCE_SEED` on. The latter alone selects one seed.
pub fn check_seeds(check: impl Fn(&mut TestRng) + RefUnwindSafe) {
    let read_number = |name| Some(std::env::var(name).ok()?.parse::<u64>().unwrap());
    let first_seed = read_number("SOURCE_SEED");
    let seed_count = read_number("SOURCE_SEEDS").unwrap_or(first_seed.map_or(100, |_| 1));
    let seeds = first_seed.unwrap_or(0)..first_seed.unwrap_or(0) + seed_count;
    let failed_seeds = Vec::from_iter(
        seeds.filter(|&seed| catch_unwind(|| check(&mut create_generator(seed))).is_err()),
    );
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
}

fn create_generator(seed: u64) -> TestRng {
    TestRng::from_seed(RngAlgorithm::ChaCha, [seed.to_le_bytes(); 4].as_flattened())
}

/// All faults end within 30 s. Encoder `C` runs until 50 s.
fn create_fixture(random: &mut TestRng) -> Fixture {
    let is_locked = random.random_bool(0.2);
    let encoders = SOURCES.map(|id| {
        let start_ms = random.random_range(0..200) * 100;
        let end_ms = if id == "C" {
            50_000
        } else {
            start_ms + random.random_range(500..10_000)
        };
        let gateway = ["g1", "g2"][random.random_range(0..2)];
        let mut encoder = Encoder {
            first_decode_time_us: if is_locked {
                ORIGIN_US + start_ms * 1000
            } else {
                0
            },
            ..create_encoder(id, gateway, start_ms..end_ms)
        };
        let draw_range = |random: &mut TestRng| {
            let start_us = random.random_range(0..5 * SECOND);
            random
                .random_bool(0.3)
                .then(|| start_us..start_us + random.random_range(0..5 * SECOND))
        };
        let common_hole = draw_range(random);
        for track in &mut encoder.tracks {
            track
                .holes
                .extend(common_hole.clone().into_iter().chain(draw_range(random)));
            track.dropouts.extend(draw_range(random));
            track.delay_us = random.random_range(0..400_000);
        }
        encoder
    });
    let mut fixture = Fixture::new(&encoders);
    for gateway in ["g1", "g2"] {
        let start_us = random.random_range(0..20 * SECOND);
        fixture.outages.push((
            gateway,
            start_us..start_us + random.random_range(0..10 * SECOND),
        ));
    }
    fixture
}

#[test]
fn publication_resumes_in_all_tracks_after_random_faults() {
    check_seeds(|random| {
        let mut fixture = create_fixture(random);
        fixture.run_until(50 * SECOND);
        for track in TRACKS {
            let published = fixture.list_published(track);
            let recent = published
                .iter()
                .filter(|upload| upload.captured_at_us >= 36 * SECOND);
            let duration_us: i64 = recent.map(|upload| upload.part.duration_us()).sum();
            assert!(
                duration_us > 12_500_000,
                "{track}: {}",
                fixture.describe_track(track)
            );
        }
    });
}

fn create_action(random: &mut TestRng, sequencer: &Sequencer) -> Option<Action> {
    let source = SOURCES[random.random_range(0..3)];
    let [track, source_track] = [(); 2].map(|()| TRACKS[random.random_range(0..3)].to_string());
    let parts = &sequencer
        .get_source(STREAM, source)?
        .tracks
        .get(&source_track)?
        .parts;
    let start_us = parts
        .get(parts.len().saturating_sub(random.random_range(1..8)))?
        .start_us;
    let tracks = sequencer.timeline().find_stream(STREAM)?.tracks.iter();
    let next_msn = tracks
        .filter_map(|track| track.next_segment_msn())
        .max()
        .unwrap_or(0);
    let msn = (next_msn + 1).saturating_sub(random.random_range(0..4));
    let rules = SegmentRules {
        duration_us: random.random_range(0..4_000_000),
        min_duration_us: random.random_range(0..4_000_000),
        min_marked_duration_us: random.random_range(0..4_000_000),
        splits_long_segments: random.random(),
        awaits_video: random.random(),
        follows_scene_cuts: random.random(),
        aligns_renditions: msn % 2 == 0,
        ends_split_segments: msn % 3 == 0,
        tolerates_overlaps: msn % 3 == 0,
    };
    let start = PeriodStart {
        start_us,
        boundary_us: start_us,
        date_us: ORIGIN_US,
        stated_date_us: None,
        captured_at_us: None,
        is_same_timeline: random.random(),
    };
    Some(match random.random_range(0..20) {
        0 => Action::Select {
            source: source.into(),
            start,
            rules,
        },
        1 | 2 => Action::Continue {
            source: source.into(),
            rules,
        },
        3 => Action::Deselect,
        4 => Action::Detach {
            track,
            has_discontinuity: random.random(),
        },
        5 => Action::InsertGaps {
            track,
            next_msn: msn,
        },
        6 => Action::SetRules(rules),
        _ => Action::Attach {
            track,
            source_track,
            start_us,
            msn,
        },
    })
}

#[test]
fn random_plans_are_safe() {
    let max_part_count = AtomicUsize::new(0);
    check_seeds(|random| {
        let mut fixture = create_fixture(random);
        let mut random = create_generator(random.random());
        fixture.plan_editor = Some(Box::new(move |sequencer, plan| {
            match random.random_bool(0.05) {
                true => Some(Plan {
                    stream: STREAM.into(),
                    condition: sequencer.get_plan_condition(STREAM),
                    actions: (0..3)
                        .filter_map(|_| create_action(&mut random, sequencer))
                        .collect(),
                }),
                false => plan,
            }
        }));
        fixture.run_until(35 * SECOND);
        max_part_count.fetch_max(fixture.get_stream().iter_parts().count(), Ordering::Relaxed);
    });
    assert!(
        max_part_count.into_inner() > 100,
        "too few parts were published to be checked"
    );
}

/// Returns three consecutive runs on one gateway, which lose and delay parts, and end within 45 s.
fn create_restarting_encoder(random: &mut TestRng) -> Vec<Encoder> {
    let interval_us = [1, 2, 2, 4][random.random_range(0..4)] * SECOND;
    let (is_whole, has_marks) = (random.random_bool(0.3), random.random_bool(0.7));
    let mut end_ms = 0;
    let encoders = SOURCES.map(|id| {
        let start_ms = end_ms + 400 + random.random_range(0..2000);
        end_ms = start_ms + random.random_range(500..12_000);
        let mut encoder = create_encoder(id, "g1", start_ms..end_ms);
        let draw_range = |random: &mut TestRng| {
            let start_us = random.random_range(-SECOND..9 * SECOND);
            (random.random_bool(0.2))
                .then(|| start_us..start_us + random.random_range(0..5 * SECOND))
        };
        let common_hole = draw_range(random);
        for track in &mut encoder.tracks {
            track
                .holes
                .extend(common_hole.clone().into_iter().chain(draw_range(random)));
            track.delay_us = random.random_range(0..400_000);
            track.key_frame_intervals_us = vec![interval_us];
            track.has_marks = has_marks || is_whole;
            track.fragment_us = if is_whole {
                interval_us
            } else {
                track.fragment_us
            };
        }
        encoder
    });
    encoders.into()
}

#[test]
fn every_decodable_part_of_the_only_encoder_is_published() {
    check_seeds(|random| {
        let encoders = create_restarting_encoder(random);
        let mut fixture = Fixture::new(&encoders);
        let start_us = random.random_range(0..30 * SECOND);
        (fixture.outages).push((
            "g1",
            start_us..start_us + random.random_range(0..15 * SECOND),
        ));
        fixture.run_until(60 * SECOND);
        let streams = fixture.sequencer.timeline().streams();
        let parts = streams.flat_map(|stream| stream.iter_parts());
        let published = BTreeSet::from_iter(parts.map(|(_, part)| part.checksum));
        let mut is_decodable = false;
        for upload in encoders
            .iter()
            .flat_map(|encoder| encoder.list_uploads(ORIGIN_US))
        {
            // A rendition cannot resume inside the segment of another, which lasts 2 s or one interval.
            let can_resume =
                upload.description.name == "a0" || upload.part.start_us % (2 * SECOND) == 0;
            is_decodable = (upload.part.independent && can_resume)
                || (is_decodable && !upload.part.follows_hole);
            assert!(
                !is_decodable || published.contains(&upload.part.checksum),
                "{} {} at {}: {:#?}",
                upload.encoder.id,
                upload.description.name,
                upload.part.start_us,
                Vec::from_iter(
                    (fixture.get_stream().definition.tracks.iter())
                        .map(|track| fixture.describe_track(&track.name))
                )
            );
        }
    });
}
