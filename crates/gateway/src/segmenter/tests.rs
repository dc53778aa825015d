use std::ops::Range;

use livetier_cmaf::{Item, Splitter};
use proptest::{prelude::*, test_runner::RngSeed};

use super::*;

const SECOND_US: i64 = 1_000_000;
/// 16 AAC frames at 48 kHz.
const AUDIO_PART_US: i64 = 341_333;

/// An encoder with the video tracks `v0` and `v1` and the audio track `a0`.
struct Encoder {
    segmenter: Segmenter,
    segment_duration_us: i64,
    /// The wall clock at media time 0.
    start_time_us: i64,
    parts: Vec<PartInfo>,
}

impl Encoder {
    fn new(segment_duration_us: i64) -> Self {
        let mut encoder = Self {
            segmenter: Segmenter::new(0),
            segment_duration_us,
            start_time_us: 0,
            parts: Vec::new(),
        };
        encoder.send_inits(&["v0", "v1", "a0"]);
        encoder
    }

    fn send_inits(&mut self, tracks: &[&str]) {
        for track in tracks {
            let file: &[u8] = match *track {
                "a0" => include_bytes!("../../../publisher/demo/audio.mp4"),
                _ => include_bytes!("../../../publisher/demo/video-180p.mp4"),
            };
            let Item::Init(bytes) = Splitter::split_bytes(file).unwrap().remove(0) else {
                panic!("the file does not start with an initialization section");
            };
            self.segmenter.handle_init(
                track,
                InitSection::parse(&bytes).unwrap(),
                self.start_time_us,
            );
        }
    }

    /// Sends the fragments that start within `seconds`, in the order of their end times.
    fn send_media(&mut self, tracks: &[&str], seconds: Range<i64>) {
        let mut fragments = Vec::new();
        for &track in tracks {
            let is_audio = track == "a0";
            let get_start_us = |index: i64| {
                if is_audio {
                    index * AUDIO_PART_US
                } else {
                    index * self.segment_duration_us / 6
                }
            };
            let indices =
                (0..).skip_while(|&index| get_start_us(index) < seconds.start * SECOND_US);
            for index in indices.take_while(|&index| get_start_us(index) < seconds.end * SECOND_US)
            {
                let fragment = Fragment {
                    bytes: create_fragment_bytes(index),
                    start_us: get_start_us(index),
                    end_us: get_start_us(index + 1),
                    independent: is_audio || index % 6 == 0,
                    ..Fragment::default()
                };
                fragments.push((track, fragment));
            }
        }
        fragments.sort_by_key(|(_, fragment)| fragment.end_us);
        for (track, fragment) in fragments {
            let now_us = self.start_time_us + fragment.end_us;
            self.parts.extend(
                self.segmenter
                    .handle_fragment(track, fragment, now_us)
                    .into_iter()
                    .map(|(info, _)| info),
            );
        }
    }

    /// Returns the track's segment numbers, grouped by period.
    fn list_segments(&self, track: &str) -> Vec<Vec<i64>> {
        let starts: Vec<_> = self
            .parts
            .iter()
            .filter(|part| part.track == track && part.part == 0)
            .collect();
        let periods = starts.chunk_by(|first, second| first.period == second.period);
        periods
            .map(|parts| parts.iter().map(|part| part.segment).collect())
            .collect()
    }

    fn count_periods(&self) -> usize {
        self.parts
            .iter()
            .map(|part| part.period)
            .collect::<std::collections::BTreeSet<_>>()
            .len()
    }
}

/// Returns a `moof` box that has only a decode time.
fn create_fragment_bytes(decode_time: i64) -> Bytes {
    let headers = b"\0\0\0\x24moof\0\0\0\x1ctraf\0\0\0\x14tfdt\x01\0\0\0";
    [&headers[..], &decode_time.to_be_bytes()].concat().into()
}

#[test]
fn audio_segments_follow_the_video_for_an_hour() {
    for segment_duration_us in [2_000_000, 2_002_000, 1_920_000, 6_000_000] {
        let mut encoder = Encoder::new(segment_duration_us);
        encoder.send_media(&["a0", "v0"], 0..3600);
        let audio: Vec<_> = encoder
            .parts
            .iter()
            .filter(|part| part.track == "a0")
            .collect();
        assert_eq!((audio.len(), encoder.count_periods()), (10_547, 1));
        for part in audio.iter().filter(|part| part.part == 0) {
            assert!(
                (part.start_us - part.segment * segment_duration_us).abs() <= AUDIO_PART_US / 2 + 1,
                "{part:?}"
            );
        }
    }
}

#[test]
fn audio_requests_shorter_than_the_first_video_segment_do_not_cut_it() {
    let mut encoder = Encoder::new(8 * SECOND_US);
    for start_s in (0..20).step_by(2) {
        encoder.send_media(&["v0", "a0"], start_s..start_s + 2);
        let released = encoder.segmenter.release_fragments("a0").into_iter();
        encoder.parts.extend(released.map(|(info, _)| info));
    }
    assert_eq!(encoder.list_segments("a0"), [vec![0, 1, 2]]);
}

#[test]
fn restart_with_identical_bytes_begins_one_period() {
    let mut encoder = Encoder::new(2 * SECOND_US);
    encoder.send_media(&["v0", "v1"], 0..5);
    encoder.start_time_us = 6 * SECOND_US;
    encoder.send_inits(&["v0", "v1"]);
    encoder.send_media(&["v1", "v0"], 0..4);
    assert_eq!(encoder.list_segments("v0"), [vec![0, 1, 2], vec![0, 1]]);
    assert_eq!(encoder.count_periods(), 2);
}

#[test]
fn retransmission_after_a_reconnection_is_ignored() {
    let mut encoder = Encoder::new(2 * SECOND_US);
    encoder.send_media(&["v0"], 0..5);
    encoder.send_inits(&["v0"]);
    encoder.send_media(&["v0"], 4..8);
    assert_eq!((encoder.parts.len(), encoder.count_periods()), (24, 1));
}

#[test]
fn tracks_that_resume_at_different_segments_share_one_period() {
    let mut encoder = Encoder::new(2 * SECOND_US);
    encoder.send_media(&["v0", "v1", "a0"], 0..3);
    encoder.send_media(&["v0"], 20..22);
    encoder.send_media(&["v0", "v1", "a0"], 22..26);
    assert_eq!(encoder.list_segments("v0"), [vec![0, 1], vec![10, 11, 12]]);
    assert_eq!(encoder.list_segments("v1"), [vec![0, 1], vec![11, 12]]);
    assert_eq!(encoder.count_periods(), 2);
}

#[test]
fn hole_in_one_track_costs_the_others_no_media() {
    let mut encoder = Encoder::new(2 * SECOND_US);
    encoder.send_media(&["v0", "v1"], 0..3);
    encoder.send_media(&["v0"], 3..4);
    encoder.send_media(&["v0", "v1"], 4..10);
    assert_eq!(encoder.list_segments("v0"), [vec![0, 1, 2], vec![3, 4]]);
    assert_eq!(encoder.list_segments("v1"), [vec![0, 1], vec![3, 4]]);
}

#[test]
fn padded_track_rejoins_without_a_new_period() {
    let mut encoder = Encoder::new(2 * SECOND_US);
    encoder.send_media(&["v0", "v1"], 0..4);
    encoder.send_media(&["v0"], 4..13);
    encoder.send_media(&["v0", "v1"], 13..18);
    assert_eq!(encoder.list_segments("v1"), [vec![0, 1, 7, 8]]);
    assert_eq!(encoder.count_periods(), 1);
}

/// Runs all tracks for 40 s, during which `track` restarts from time 0 at `restart_s`.
fn restart_one_track(track: &str, restart_s: i64) -> Encoder {
    let mut encoder = Encoder::new(2 * SECOND_US);
    let mut others = vec!["v0", "v1", "a0"];
    encoder.send_media(&others, 0..restart_s);
    others.retain(|other| *other != track);
    encoder.send_inits(&[track]);
    for second in restart_s..40 {
        encoder.start_time_us = 0;
        encoder.send_media(&others, second..second + 1);
        encoder.start_time_us = restart_s * SECOND_US;
        encoder.send_media(&[track], second - restart_s..second - restart_s + 1);
    }
    encoder
}

#[test]
fn track_that_restarts_alone_rejoins_in_sync_with_the_others() {
    for (track, restart_s) in [("v1", 20), ("v1", 21), ("a0", 20), ("a0", 21)] {
        let mut encoder = restart_one_track(track, restart_s);
        assert_eq!(encoder.segmenter.take_merged_tracks().len(), 1);
        let continuous = encoder.list_segments("v0");
        assert_eq!(
            (continuous.len(), continuous.concat()),
            (2, Vec::from_iter(0..20))
        );
        assert!(encoder.list_segments(track)[2].starts_with(&continuous[1]));
        let period = encoder.parts.last().unwrap().period;
        for part in encoder.parts.iter().filter(|part| part.period == period) {
            assert_eq!(part.start_us + part.duration_us, part.received_at_us);
        }
    }
}

#[test]
fn restart_of_all_tracks_ends_the_shift_of_a_merged_track() {
    let mut encoder = restart_one_track("v1", 21);
    encoder.parts.clear();
    encoder.start_time_us = 41 * SECOND_US;
    encoder.send_inits(&["v0", "v1", "a0"]);
    encoder.send_media(&["v1", "v0", "a0"], 0..4);
    assert_eq!(encoder.list_segments("v1"), [vec![0, 1]]);
    assert_eq!((encoder.parts[0].start_us, encoder.count_periods()), (0, 1));
}

#[test]
fn tracks_that_start_with_unrelated_timestamps_are_merged() {
    let mut encoder = Encoder::new(2 * SECOND_US);
    for second in 0..20 {
        for (track, first_s) in [("v0", 0), ("v1", 1000)] {
            encoder.start_time_us = -first_s * SECOND_US;
            encoder.send_media(&[track], first_s + second..first_s + second + 1);
        }
    }
    assert_eq!(
        encoder.list_segments("v0")[1],
        encoder.list_segments("v1")[1]
    );
}

#[test]
fn segment_is_cut_before_it_exceeds_the_target_duration() {
    let mut encoder = Encoder::new(3 * SECOND_US);
    encoder.segmenter.set_durations(Some(SegmentDurations {
        nominal_us: 2 * SECOND_US,
        target_us: 2 * SECOND_US,
    }));
    encoder.send_media(&["v0"], 0..12);
    assert_eq!(encoder.parts.len(), 24);
    assert_eq!(encoder.parts.iter().map(|part| part.part).max(), Some(3));
}

#[test]
fn segments_are_closed_early_only_while_key_frames_are_regular() {
    for (key_frame_interval_s, expected) in [(2, vec![2, 3, 4, 5]), (3, vec![])] {
        let mut encoder = Encoder::new(key_frame_interval_s * SECOND_US);
        encoder.segmenter.set_durations(Some(SegmentDurations {
            nominal_us: 2 * SECOND_US,
            target_us: 3 * SECOND_US,
        }));
        encoder.send_media(&["v0"], 0..12);
        let closed = encoder.parts.iter().filter(|part| part.last);
        assert_eq!(
            closed.map(|part| part.segment).collect::<Vec<_>>(),
            expected
        );
        assert!(
            encoder
                .parts
                .iter()
                .all(|part| part.independent == (part.part == 0))
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn positions_increase_and_segments_have_no_holes(
        steps in prop::collection::vec((prop::sample::subsequence(vec!["v0", "v1", "a0"], 1..=3), any::<bool>(), 0..30i64, 1..8i64), 1..12),
    ) {
        let mut encoder = Encoder::new(2 * SECOND_US);
        for (tracks, resends_init, start_s, duration_s) in steps {
            if resends_init {
                encoder.send_inits(&tracks);
            }
            encoder.send_media(&tracks, start_s..start_s + duration_s);
            encoder.start_time_us += 3 * SECOND_US;
        }
        for track in ["v0", "v1", "a0"] {
            let parts: Vec<_> = encoder.parts.iter().filter(|part| part.track == track).collect();
            for [previous, next] in parts.array_windows() {
                if next.part == 0 {
                    prop_assert!((next.period, next.segment) > (previous.period, previous.segment));
                } else {
prop_assert!(!previous.last);
                    prop_assert_eq!((next.period, next.segment, next.part), (previous.period, previous.segment, previous.part + 1));
                    prop_assert_eq!(next.start_us, previous.start_us + previous.duration_us);
                }
            }
        }
    }
}
