//! Requests that could be delayed copies.

use livetier_sequencer::{Precondition, Predecessor, RuleVersion};
use livetier_timeline::Incarnation;

use super::*;

const NONE: Precondition = Precondition {
    revision: None,
    epoch: None,
};

impl Fixture {
    fn send_request(
        &mut self,
        precondition: Precondition,
        command: &Command,
    ) -> Result<Outcome, Rejection> {
        (self.sequencer).apply_request(precondition, std::slice::from_ref(command), &mut Vec::new())
    }

    fn read_revision(&self) -> Precondition {
        Precondition {
            revision: Some(self.sequencer.revision()),
            epoch: None,
        }
    }

    /// Sends `commands` as a client that has seen every reply.
    fn commit_requests(&mut self, commands: &[Command]) {
        for command in commands {
            self.send_request(self.read_revision(), command).unwrap();
        }
    }

    /// Asserts that each of `copies` is refused without a precondition and with `earlier`, and
    /// accepted with the current revision. The epoch suffices only if `predecessor` is a stream.
    /// The state is taken from a snapshot.
    fn assert_refusals(&self, copies: &[Command], earlier: Precondition, predecessor: Predecessor) {
        let snapshot = livetier_encoding::encode(&self.sequencer);
        let epoch = self
            .sequencer
            .timeline()
            .find_stream(STREAM)
            .map(|stream| stream.epoch);
        let required = Rejection::PreconditionRequired(predecessor);
        let mut cases = vec![
            (NONE, Some(required.clone())),
            (earlier, Some(Rejection::StaleRequest)),
            (self.read_revision(), None),
        ];
        let epoch_rejection = (predecessor != Predecessor::Stream).then_some(required);
        cases.extend(epoch.map(|_| (Precondition { epoch, ..NONE }, epoch_rejection)));
        for copy in copies {
            for (precondition, expected) in &cases {
                let sequencer = livetier_encoding::decode(&snapshot).unwrap();
                let mut fixture = Fixture {
                    sequencer,
                    ..Fixture::default()
                };
                let rejection = fixture.send_request(*precondition, copy).err();
                assert_eq!(&rejection, expected, "{precondition:?}, {copy:?}");
                assert!(rejection.is_none() || fixture.sequencer == self.sequencer);
            }
        }
    }
}

fn create_creation(name: &str) -> Command {
    Command::CreateStream {
        stream: name.into(),
        definition: (*Fixture::with_tracks(&["video"], 20).stream().definition).clone(),
        epoch: Epoch(7),
    }
}

fn create_init(bytes: &'static str) -> Command {
    Command::PutInit {
        stream: STREAM.into(),
        track: "v0".into(),
        writer: "".into(),
        bytes: bytes.into(),
    }
}

fn create_part(msn: u64, part: u32) -> Command {
    Command::PutPart {
        stream: STREAM.into(),
        track: "v0".into(),
        upload: create_upload(msn, part),
    }
}

fn create_discontinuity(request_id: Option<u64>, writer: Option<&str>) -> Command {
    Command::Discontinuity {
        stream: STREAM.into(),
        request_id,
        writer: writer.map(Into::into),
        explicit_gaps: false,
    }
}

fn create_end() -> Command {
    Command::EndStream {
        stream: STREAM.into(),
    }
}

fn create_deletion(name: &str) -> Command {
    Command::DeleteStream {
        stream: name.into(),
    }
}

/// Returns a stream with a section and the first `part_count` parts, and the revision after them.
fn start_stream(part_count: u32) -> (Fixture, Precondition) {
    let mut fixture = Fixture::default();
    fixture.commit_requests(&[create_creation(STREAM), create_init("first")]);
    fixture.commit_requests(&Vec::from_iter(
        (0..part_count).map(|part| create_part(0, part)),
    ));
    let revision = fixture.read_revision();
    (fixture, revision)
}

#[test]
fn first_stream_with_one_writer_and_one_section_needs_no_precondition() {
    let mut fixture = Fixture::default();
    let (creation, discontinuity) = (
        create_creation(STREAM),
        create_discontinuity(None, Some("a")),
    );
    for command in [
        creation,
        discontinuity,
        create_init("first"),
        create_part(0, 0),
        create_part(0, 1),
        create_part(1, 0),
        create_end(),
    ] {
        for _repetition in 0..2 {
            fixture.send_request(NONE, &command).unwrap();
        }
    }
    fixture
        .send_request(NONE, &create_deletion(STREAM))
        .unwrap();
}

#[test]
fn copy_neither_revives_a_deleted_stream_nor_reaches_the_next_one() {
    let (mut fixture, earlier) = start_stream(1);
    fixture.commit_requests(&[create_deletion(STREAM)]);
    fixture.assert_refusals(&[create_creation(STREAM)], earlier, Predecessor::Stream);
    fixture.commit_requests(&[create_creation(STREAM), create_init("second")]);
    let copies = [
        create_deletion(STREAM),
        create_end(),
        create_part(0, 0),
        create_discontinuity(None, None),
    ];
    fixture.assert_refusals(&copies, earlier, Predecessor::Stream);
    let required = Rejection::PreconditionRequired(Predecessor::Stream);
    for (precondition, expected) in [(NONE, required), (earlier, Rejection::StaleRequest)] {
        let result = fixture.send_request(precondition, &create_init("first"));
        assert_eq!(result, Err(expected));
    }
}

#[test]
fn copy_does_not_reach_the_successor_of_an_expired_stream() {
    let (mut fixture, _) = start_stream(1);
    fixture.commit_requests(&[create_end()]);
    let earlier = fixture.read_revision();
    let tick = Command::Tick { elapsed_ms: 1000 };
    for command in vec![tick; 60].iter().chain([&create_creation(STREAM)]) {
        fixture
            .sequencer
            .apply_command(command, &mut Vec::new())
            .unwrap();
    }
    fixture.assert_refusals(&[create_end()], earlier, Predecessor::Stream);
}

#[test]
fn removal_of_an_unused_name_does_not_reach_its_first_stream() {
    let mut fixture = Fixture::default();
    let earlier = fixture.read_revision();
    fixture
        .send_request(NONE, &create_deletion(STREAM))
        .unwrap_err();
    for command in [
        create_creation(STREAM),
        create_init("first"),
        create_part(0, 0),
    ] {
        fixture.send_request(NONE, &command).unwrap();
    }
    fixture.assert_refusals(
        &[create_deletion(STREAM), create_end()],
        earlier,
        Predecessor::Stream,
    );
}

#[test]
fn tombstone_outlasts_any_number_of_other_names() {
    let (mut fixture, earlier) = start_stream(0);
    fixture.commit_requests(&[create_deletion(STREAM)]);
    for name in (0..6000).map(|index| index.to_string()) {
        fixture.commit_requests(&[create_creation(&name), create_deletion(&name)]);
    }
    fixture.assert_refusals(&[create_creation(STREAM)], earlier, Predecessor::Stream);
}

#[test]
fn request_of_the_previous_writer_does_not_cross_a_discontinuity() {
    for (part_count, next_msn) in [(0, 0), (2, 1)] {
        let (mut fixture, earlier) = start_stream(part_count);
        fixture
            .send_request(NONE, &create_discontinuity(Some(2), None))
            .unwrap();
        let copies = [
            create_part(next_msn, 0),
            create_init("other"),
            create_end(),
            create_discontinuity(Some(1), Some("old")),
        ];
        fixture.assert_refusals(&copies, earlier, Predecessor::Writer);
    }
}

#[test]
fn repeated_discontinuity_is_harmless_only_until_the_next_part() {
    let (mut fixture, earlier) = start_stream(2);
    let discontinuity = create_discontinuity(None, None);
    for precondition in [NONE, NONE, earlier] {
        let outcome = fixture.send_request(precondition, &discontinuity);
        assert_eq!(outcome, Ok(Outcome::Discontinuity { next_msn: 1 }));
    }
    fixture.commit_requests(&[create_part(1, 0)]);
    fixture.assert_refusals(&[discontinuity], earlier, Predecessor::Writer);
}

#[test]
fn request_that_changes_nothing_gets_its_usual_reply() {
    let (mut fixture, earlier) = start_stream(1);
    let discontinuity = create_discontinuity(Some(2), None);
    fixture.commit_requests(&[discontinuity.clone(), create_part(1, 0)]);
    for precondition in [NONE, earlier] {
        for command in [
            &discontinuity,
            &create_part(0, 0),
            &create_init("first"),
            &create_creation(STREAM),
        ] {
            fixture.send_request(precondition, command).unwrap();
        }
        assert_eq!(
            fixture.send_request(precondition, &create_part(0, 1)),
            create_conflict(Conflict::PositionPassed, 1, 1)
        );
    }
}

#[test]
fn copy_neither_restores_an_earlier_section_nor_gets_a_later_one() {
    let (mut fixture, earlier) = start_stream(2);
    let required = Rejection::PreconditionRequired(Predecessor::Section);
    assert_eq!(
        fixture.send_request(NONE, &create_init("second")),
        Err(required)
    );
    fixture.commit_requests(&[create_init("second")]);
    fixture.assert_refusals(
        &[create_init("first"), create_part(1, 0)],
        earlier,
        Predecessor::Section,
    );
}

#[test]
fn request_without_an_effect_overrides_an_older_one_in_flight() {
    let (mut fixture, earlier) = start_stream(0);
    assert_eq!(
        fixture.send_request(earlier, &create_init("first")),
        Ok(Outcome::Unchanged)
    );
    assert_eq!(
        fixture.send_request(earlier, &create_init("delayed")),
        Err(Rejection::StaleRequest)
    );
}

#[test]
fn copy_does_not_restore_an_earlier_description() {
    let (mut fixture, earlier) = start_stream(1);
    let stream = fixture.sequencer.timeline().find_stream(STREAM).unwrap();
    let [first, second] = [1000, 2000].map(|bandwidth| {
        let mut description = Box::new(stream.definition.tracks[0].clone());
        description.bandwidth = bandwidth;
        Command::PutTrack {
            stream: STREAM.into(),
            description,
            from_msn: None,
            writer: "".into(),
        }
    });
    for _repetition in 0..2 {
        fixture.send_request(NONE, &first).unwrap();
    }
    fixture.commit_requests(&[second]);
    fixture.assert_refusals(&[first], earlier, Predecessor::Description);
}

#[test]
fn copy_does_not_restore_an_earlier_steering_policy() {
    let (mut fixture, earlier) = start_stream(0);
    let [first, second] = ["a", "b"].map(|provider| Command::Steer {
        update: SteeringUpdate {
            weights: Some([(provider.into(), 1)].into()),
            ..SteeringUpdate::default()
        },
        providers: Default::default(),
    });
    fixture.send_request(NONE, &first).unwrap();
    fixture.commit_requests(&[second]);
    fixture.assert_refusals(&[first], earlier, Predecessor::SteeringPolicy);
}

#[test]
fn copy_of_the_discontinuity_before_the_first_part_does_not_cut_the_stream() {
    let mut fixture = Fixture::default();
    fixture.commit_requests(&[create_creation(STREAM)]);
    let (earlier, discontinuity) = (
        fixture.read_revision(),
        create_discontinuity(None, Some("a")),
    );
    for command in [&discontinuity, &create_init("first"), &create_part(0, 0)] {
        fixture.send_request(NONE, command).unwrap();
    }
    fixture.assert_refusals(&[discontinuity], earlier, Predecessor::Writer);
    let restart = create_discontinuity(Some(1), Some("a"));
    fixture.send_request(NONE, &restart).unwrap();
}

#[test]
fn repeated_discontinuity_keeps_the_term_of_its_writer() {
    for (rule_version, expected_term) in [(RuleVersion::V3, 2), (RuleVersion::V4, 1)] {
        let mut fixture = Fixture {
            sequencer: Sequencer::with_rule_version(rule_version),
            ..Fixture::default()
        };
        fixture.commit_requests(&[create_creation(STREAM), create_init("first")]);
        fixture.commit_requests(&[create_part(0, 0)]);
        let (earlier, discontinuity) = (fixture.read_revision(), create_discontinuity(None, None));
        for _repetition in 0..2 {
            let outcome = fixture.send_request(earlier, &discontinuity);
            assert_eq!(outcome, Ok(Outcome::Discontinuity { next_msn: 1 }));
        }
        let stream = fixture.sequencer.timeline().find_stream(STREAM).unwrap();
        let lease = fixture.sequencer.get_writer_lease(stream.epoch).unwrap();
        assert_eq!(lease.writer_term, expected_term);
    }
}

#[test]
fn batch_that_fails_its_precondition_commits_no_part() {
    let (mut fixture, earlier) = start_stream(1);
    fixture.commit_requests(&[create_init("second")]);
    let (batch, previous) = (
        [create_part(0, 1), create_part(1, 0)],
        fixture.sequencer.clone(),
    );
    let required = Rejection::PreconditionRequired(Predecessor::Section);
    for (precondition, expected) in [(NONE, required), (earlier, Rejection::StaleRequest)] {
        let result = (fixture.sequencer).apply_request(precondition, &batch, &mut Vec::new());
        assert_eq!(result, Err(expected));
        assert!(fixture.sequencer == previous);
    }
    let current = fixture.read_revision();
    let result = (fixture.sequencer).apply_request(current, &batch, &mut Vec::new());
    assert!(matches!(result, Ok(Outcome::PartCommitted(_))));
}

/// Returns a copy of `backup` after a recovery for each of `seeds`.
fn restore_backup(backup: &Fixture, seeds: std::ops::Range<u64>) -> Fixture {
    let mut sequencer = backup.sequencer.clone();
    for seed in seeds {
        match seed % 2 {
            0 => sequencer.renew_epochs(seed),
            _ => sequencer.begin_incarnation(Incarnation(seed), 1, true),
        }
    }
    Fixture {
        sequencer,
        ..Fixture::default()
    }
}

#[test]
fn revision_of_an_abandoned_history_is_stale_and_its_client_continues() {
    let (backup, _) = start_stream(1);
    for seed in 0..30 {
        let mut abandoned = restore_backup(&backup, seed..seed + 1 + seed % 3);
        abandoned.commit_requests(&vec![create_init("first"); 10]);
        let delayed = abandoned.read_revision();
        let mut fixture = restore_backup(&backup, seed + 100..seed + 101);
        fixture.commit_requests(&[create_deletion(STREAM), create_creation(STREAM)]);
        // The new history issues more revisions than the abandoned one.
        fixture.commit_requests(&vec![create_init("second"); 20]);
        for _repetition in 0..2 {
            let result = fixture.send_request(delayed, &create_deletion(STREAM));
            assert_eq!(result, Err(Rejection::StaleRequest), "seed {seed}");
            fixture.commit_requests(&[create_init("second")]);
        }
        // Replaced origins must not reach the generation of their successors.
        assert_eq!(fixture.sequencer.revision() >> 40, 1);
        let has_same_generation = seed % 3 == 0;
        assert_eq!(
            fixture.read_revision().revision > delayed.revision,
            has_same_generation
        );
    }
}

#[test]
fn invalid_revisions_make_other_requests_stale_only_a_few_times() {
    let (mut fixture, _) = start_stream(1);
    let mut count_interruptions = |lead: u64| {
        let is_interrupted = |_: &u32| {
            let current = fixture.read_revision();
            let revision = current.revision.map(|value| value.saturating_add(lead));
            let result = fixture.send_request(Precondition { revision, ..NONE }, &create_end());
            assert_eq!(result, Err(Rejection::StaleRequest));
            fixture.send_request(current, &create_part(0, 0)).is_err()
        };
        (0..100).filter(is_interrupted).count()
    };
    assert_eq!([u64::MAX, 1].map(&mut count_interruptions), [0, 8]);
}
