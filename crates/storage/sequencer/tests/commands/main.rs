//! The ingest rules, as seen through commands.

mod definitions;
mod events;
mod expiry;
mod limits;
mod preconditions;
mod requests;
mod times;
mod window;

use livetier_sequencer::{
    Command, Conflict, Outcome, PartUpload, Rejection, Sequencer, get_next_position,
};
use livetier_timeline::{
    Checksum, Epoch, Part, PartLookup, Position, SteeringUpdate, Stream, Timeline, TrackId,
};
use proptest::{prelude::*, test_runner::RngSeed};

const STREAM: &str = "final";

/// A stream of two video tracks with 1 s parts and a 20 s window, and a node that follows its feed.
#[derive(Default)]
struct Fixture {
    sequencer: Sequencer,
    follower: Timeline,
}

impl Fixture {
    fn new() -> Self {
        Self::with_tracks(&["video"; 2], 20)
    }

    /// Track `index` is called `v{index}`, whatever its kind.
    fn with_tracks(kinds: &[&str], window_s: u32) -> Self {
        let tracks = Vec::from_iter(kinds.iter().enumerate().map(|(index, kind)| {
            serde_json::json!({"name": format!("v{index}"), "kind": kind, "bandwidth": 1, "codecs": "avc1"})
        }));
        let definition = serde_json::json!({"target_duration_s": 2, "part_target_s": 1, "window_s": window_s, "tracks": tracks});
        let definition = serde_json::from_value(definition).unwrap();
        let mut fixture = Self::default();
        fixture
            .apply_command(Command::CreateStream {
                stream: STREAM.into(),
                definition,
                epoch: Epoch(1),
            })
            .unwrap();
        for (track, writer) in (0..kinds.len()).map(|track| (track, "a")).chain([(0, "b")]) {
            let command = Command::PutInit {
                stream: STREAM.into(),
                track: format!("v{track}"),
                writer: writer.into(),
                bytes: writer.into(),
            };
            fixture.apply_command(command).unwrap();
        }
        fixture
    }

    fn apply_command(&mut self, command: Command) -> Result<Outcome, Rejection> {
        let (previous, mut records) = (self.sequencer.clone(), Vec::new());
        let result = self.sequencer.apply_command(&command, &mut records);
        assert!(
            result.is_ok() || self.sequencer == previous,
            "rejected {command:?} changed the state"
        );
        for record in &records {
            self.follower.apply_record(record).unwrap();
        }
        assert_eq!(&self.follower, self.sequencer.timeline());
        result
    }

    fn put_upload(&mut self, track: u8, upload: PartUpload) -> Result<Outcome, Rejection> {
        self.apply_command(Command::PutPart {
            stream: STREAM.into(),
            track: format!("v{track}"),
            upload,
        })
    }

    fn put_part(&mut self, track: u8, msn: u64, part: u32) -> Result<Outcome, Rejection> {
        self.put_upload(track, create_upload(msn, part))
    }

    /// Publishes whole segments in real time.
    fn publish_segments(&mut self, tracks: &[u8], numbers: std::ops::Range<u64>) {
        for (msn, part) in numbers.flat_map(|msn| [(msn, 0), (msn, 1)]) {
            for &track in tracks {
                self.put_part(track, msn, part).unwrap();
            }
            self.advance_clock(1);
        }
    }

    fn advance_clock(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.apply_command(Command::Tick { elapsed_ms: 1000 })
                .unwrap();
        }
    }

    fn insert_discontinuity(&mut self, request_id: Option<u64>) -> Outcome {
        self.apply_command(Command::Discontinuity {
            stream: STREAM.into(),
            request_id,
            writer: None,
            explicit_gaps: false,
        })
        .unwrap()
    }

    fn stream(&self) -> &Stream {
        self.follower.find_stream(STREAM).unwrap()
    }

    fn count_gaps(&self, track: usize) -> usize {
        self.stream().tracks[track]
            .segments()
            .iter()
            .filter(|segment| segment.is_gap())
            .count()
    }
}

fn create_upload(msn: u64, part: u32) -> PartUpload {
    let position = Position { msn, part };
    let checksum = Checksum::compute(position.to_string().as_bytes());
    let part = Part {
        duration_us: 1_000_000,
        length: 10,
        checksum,
        independent: part == 0,
        last: part == 1,
    };
    PartUpload {
        position,
        part,
        writer: "a".into(),
        date_us: None,
        decode_time_us: None,
        received_at_us: 5,
    }
}

fn create_conflict(conflict: Conflict, msn: u64, part: u32) -> Result<Outcome, Rejection> {
    Err(Rejection::Conflict {
        conflict,
        next: Position { msn, part },
    })
}

#[test]
fn first_contender_takes_the_lease_and_fences_other_writers() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..1);
    for writer in ["b", "a"] {
        let command = Command::Discontinuity {
            stream: STREAM.into(),
            request_id: Some(7),
            writer: Some(writer.into()),
            explicit_gaps: false,
        };
        assert_eq!(
            fixture.apply_command(command),
            Ok(Outcome::Discontinuity { next_msn: 1 })
        );
    }
    let result = fixture.put_part(0, 1, 0);
    assert!(matches!(
        result,
        Err(Rejection::Conflict {
            conflict: Conflict::OtherWriter,
            ..
        })
    ));
    let upload = PartUpload {
        writer: "b".into(),
        ..create_upload(1, 0)
    };
    fixture.put_upload(0, upload).unwrap();

    fixture.insert_discontinuity(None);
    fixture.put_part(0, 2, 0).unwrap();
}

#[test]
fn position_keeps_its_first_value() {
    let mut fixture = Fixture::new();
    let Ok(Outcome::PartCommitted(key)) = fixture.put_part(0, 1 << 63, 0) else {
        panic!("the first part was not committed")
    };
    let mut other = create_upload(1 << 63, 0);
    other.part.independent = false;
    assert_eq!(
        fixture.put_upload(0, other),
        create_conflict(Conflict::OtherValue, 1 << 63, 1)
    );
    fixture
        .apply_command(Command::EndStream {
            stream: STREAM.into(),
        })
        .unwrap();
    assert_eq!(
        fixture.put_part(0, 1 << 63, 0),
        Ok(Outcome::PartDuplicate(key))
    );
    assert_eq!(
        fixture.put_part(1, 1 << 63, 0),
        create_conflict(Conflict::StreamEnded, 1 << 63, 0)
    );
}

#[test]
fn positions_are_contiguous_and_tracks_start_together() {
    let mut fixture = Fixture::new();
    assert_eq!(
        fixture.put_part(0, 9, 1),
        create_conflict(Conflict::PositionAhead, 0, 0)
    );
    fixture.put_part(0, 9, 0).unwrap();
    assert_eq!(
        fixture.put_part(0, 11, 0),
        create_conflict(Conflict::PositionAhead, 9, 1)
    );
    assert_eq!(
        fixture.put_part(1, 10, 0),
        create_conflict(Conflict::PositionAhead, 9, 0)
    );
    fixture.put_part(0, 10, 0).unwrap();
    assert_eq!(
        fixture.put_part(0, 9, 1),
        create_conflict(Conflict::PositionPassed, 10, 1)
    );
}

#[test]
fn standby_writer_takes_over_at_the_next_segment_with_its_own_init() {
    let mut fixture = Fixture::new();
    let create_standby_upload = |msn, part| PartUpload {
        writer: "b".into(),
        ..create_upload(msn, part)
    };
    fixture.put_part(0, 0, 0).unwrap();
    assert_eq!(
        fixture.put_upload(0, create_standby_upload(0, 1)),
        create_conflict(Conflict::OtherWriter, 0, 1)
    );
    assert_eq!(
        fixture.put_upload(1, create_standby_upload(0, 0)),
        create_conflict(Conflict::MissingInit, 0, 0)
    );
    fixture.put_upload(0, create_standby_upload(1, 0)).unwrap();
    let track = &fixture.stream().tracks[0];
    let inits: Vec<_> = track
        .segments()
        .iter()
        .map(|segment| track.get_init(segment.header.init.unwrap()).unwrap())
        .collect();
    assert_eq!(inits, ["a", "b"]);
}

#[test]
fn discontinuity_aligns_tracks_and_ignores_a_delayed_repetition() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0], 0..1);
    fixture.put_part(0, 1, 0).unwrap();
    let expected = Outcome::Discontinuity { next_msn: 2 };
    assert_eq!(fixture.insert_discontinuity(Some(77)), expected);
    assert_eq!(fixture.insert_discontinuity(None), expected);
    assert_eq!(fixture.count_gaps(1), 2);
    fixture.put_part(1, 2, 0).unwrap();
    assert_eq!(fixture.insert_discontinuity(Some(77)), expected);
    fixture.put_part(0, 2, 0).unwrap();
    for track in &fixture.stream().tracks {
        let header = track.get_segment(2).unwrap().header;
        assert_eq!(
            (header.discontinuity_sequence, header.date_us),
            (1, 3_000_005)
        );
    }
}

#[test]
fn silent_track_is_padded_and_rejoins_at_the_live_date() {
    let mut fixture = Fixture::new();
    fixture.put_part(1, 0, 0).unwrap();
    fixture.publish_segments(&[0], 0..3);
    assert_eq!(fixture.count_gaps(1), 0);
    fixture.publish_segments(&[0], 3..5);
    assert_eq!(fixture.count_gaps(1), 4);
    fixture.publish_segments(&[1, 0], 5..6);
    assert_eq!(
        fixture.stream().tracks[1]
            .get_segment(5)
            .unwrap()
            .header
            .date_us,
        10_000_005
    );
}

#[test]
fn resumed_track_is_padded_again_only_after_further_silence() {
    let mut fixture = Fixture::new();
    let create_command = |msn| Command::ResumeTrack {
        stream: STREAM.into(),
        track: "v1".into(),
        msn,
    };
    fixture.publish_segments(&[0, 1], 0..1);
    fixture.publish_segments(&[0], 1..6);
    for (msn, expected) in [
        (0, Outcome::Unchanged),
        (6, Outcome::Unchanged),
        (3, Outcome::Applied),
    ] {
        assert_eq!(fixture.apply_command(create_command(msn)), Ok(expected));
    }
    fixture.publish_segments(&[0], 6..8);
    assert_eq!(fixture.count_gaps(1), 5);
    fixture.publish_segments(&[0], 8..10);
    assert_eq!(fixture.count_gaps(1), 9);
}

#[test]
fn repeated_late_upload_postpones_the_padding_once() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..1);
    fixture.publish_segments(&[0], 1..6);
    for msn in 6..12 {
        let command = Command::ResumeTrack {
            stream: STREAM.into(),
            track: "v1".into(),
            msn: 1,
        };
        fixture.apply_command(command).unwrap();
        fixture.publish_segments(&[0], msn..msn + 1);
    }
    assert_eq!(fixture.count_gaps(1), 11);
}

#[test]
fn gap_of_dead_audio_waits_for_its_trailing_substitute() {
    let mut fixture = Fixture::with_tracks(&["video", "audio", "audio"], 60);
    fixture.publish_segments(&[0, 1, 2], 0..1);
    for msn in 1..10 {
        fixture.publish_segments(&[0], msn..msn + 1);
        fixture.put_part(2, msn, 0).unwrap();
        fixture.put_part(2, msn, 1).unwrap();
    }
    fixture.advance_clock(1);
    let segments = fixture.stream().tracks[1].segments().iter();
    let substituted = segments.filter(|segment| segment.substitute.is_some());
    let msns = Vec::from_iter(substituted.map(|segment| segment.header.msn));
    assert_eq!(msns, Vec::from_iter(3..10));
}

#[test]
fn gap_of_dead_audio_waits_for_no_track_that_ranks_below_its_substitute() {
    let mut fixture = Fixture::with_tracks(&["video", "audio", "audio", "audio"], 60);
    fixture.publish_segments(&[0, 1, 2, 3], 0..1);
    fixture.publish_segments(&[0, 1, 3], 1..8);
    for msn in 8..14 {
        fixture.publish_segments(&[0, 1], msn..msn + 1);
        fixture.advance_clock(1);
        let gap = fixture.stream().tracks[2].get_segment(msn);
        assert!(gap.is_some_and(|gap| gap.substitute.is_some()), "{msn}");
    }
}

#[test]
fn substitute_that_stalls_is_named_only_when_closed_and_with_its_duration() {
    let mut fixture = Fixture::with_tracks(&["video", "audio", "audio"], 60);
    fixture.publish_segments(&[0, 1, 2], 0..1);
    fixture.publish_segments(&[0, 2], 1..6);
    fixture.put_part(2, 6, 0).unwrap();
    for msn in 6..12 {
        fixture.publish_segments(&[0], msn..msn + 1);
        let [gap, media] = [1, 2].map(|track| fixture.stream().tracks[track].get_segment(6));
        if let Some((gap, media)) = gap.zip(media) {
            assert!(gap.substitute.is_some() && media.closed);
            assert_eq!(gap.duration_us, media.duration_us);
        }
    }
    assert_eq!([1, 2].map(|track| fixture.count_gaps(track)), [11, 5]);
}

#[test]
fn backlog_after_a_stall_of_all_tracks_is_not_padded() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..1);
    fixture.advance_clock(20);
    for msn in 1..10 {
        fixture.put_part(0, msn, 0).unwrap();
    }
    fixture.advance_clock(2);
    assert_eq!(fixture.count_gaps(1), 0);
}

#[test]
fn parts_outlive_the_window_by_clock_and_by_media_time() {
    let mut fixture = Fixture::new();
    for msn in 0..100 {
        fixture.put_part(0, msn, 0).unwrap();
    }
    fixture
        .apply_command(Command::Tick {
            elapsed_ms: u32::MAX,
        })
        .unwrap();
    fixture.publish_segments(&[0], 100..110);
    assert!(matches!(
        fixture.stream().tracks[0].find_part(0),
        PartLookup::Found { .. }
    ));
    fixture.publish_segments(&[0], 110..150);
    assert_eq!(fixture.stream().tracks[0].first_msn(), Some(127));
}

#[test]
fn ended_stream_is_deleted_after_the_window() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..2);
    fixture
        .apply_command(Command::EndStream {
            stream: STREAM.into(),
        })
        .unwrap();
    fixture.advance_clock(30);
    assert_eq!(fixture.stream().iter_parts().count(), 8);
    fixture.advance_clock(1);
    assert_eq!(fixture.follower.find_stream(STREAM), None);
}

#[test]
fn gradual_steering_moves_shares_linearly() {
    for weights in [
        vec![("a".into(), 0), ("b".into(), 100)],
        vec![("b".into(), 100)],
    ] {
        let mut fixture = Fixture::new();
        let update = SteeringUpdate {
            weights: Some(weights.into_iter().collect()),
            duration_s: 10,
            ..Default::default()
        };
        let providers = ["a".into(), "b".into()].into();
        fixture
            .apply_command(Command::Steer { update, providers })
            .unwrap();
        for expected in [5000, 3000, 1000, 0] {
            assert_eq!(
                fixture.follower.steering().shares.get("a").unwrap_or(&0),
                &expected
            );
            fixture.advance_clock(4);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn random_commands_keep_tracks_aligned(steps in prop::collection::vec((0..40u8, 0..8u8, 0..3u64), 1..400)) {
        let mut fixture = Fixture::new();
        for (action, track, offset) in steps {
            let track = u8::from(track == 0);
            let next = get_next_position(fixture.stream(), TrackId(track)).unwrap_or_default();
            match action {
                0 => _ = fixture.insert_discontinuity(None),
                1 => fixture.advance_clock(20),
                2..12 => fixture.advance_clock(2),
                12..18 => _ = fixture.put_part(track, next.msn + offset, 0),
                _ => prop_assert!(matches!(fixture.put_part(track, next.msn, next.part), Ok(Outcome::PartCommitted(_)))),
            }
            let tracks = &fixture.stream().tracks;
            for segment in tracks[0].segments().iter() {
                let other = tracks[1].get_segment(segment.header.msn).unwrap_or(segment);
                prop_assert_eq!(segment.header.discontinuity_sequence, other.header.discontinuity_sequence);
            }
        }
    }
}
