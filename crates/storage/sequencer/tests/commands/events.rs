//! Requests for timed events.

use livetier_sequencer::EventRequest;
use livetier_timeline::{Event, EventContent, Scte35Message, SpliceSignal};

use super::*;

impl Fixture {
    /// `offset_s` counts from the end of the stream's media.
    fn add_event(
        &mut self,
        id: &str,
        offset_s: Option<i64>,
        content: EventContent,
    ) -> Result<Outcome, Rejection> {
        let program_date_us =
            offset_s.map(|offset_s| self.get_end_date_us() + offset_s * 1_000_000);
        let request = EventRequest {
            id: id.into(),
            program_date_us,
            content,
        };
        self.apply_command(Command::AddEvent {
            stream: STREAM.into(),
            request: request.into(),
        })
    }

    fn get_end_date_us(&self) -> i64 {
        let segments = self.stream().tracks[0].segments();
        segments.back().unwrap().end_date_us()
    }

    fn list_events(&self) -> Vec<&Event> {
        Vec::from_iter(self.stream().events.iter().map(|listed| &*listed.event))
    }
}

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..2);
    fixture
}

fn create_content(duration_s: u64) -> EventContent {
    EventContent {
        duration_us: Some(duration_s * 1_000_000),
        ..EventContent::default()
    }
}

#[test]
fn repeated_request_keeps_the_first_date_and_other_fields_conflict() {
    let mut fixture = create_fixture();
    let date_us = fixture.get_end_date_us();
    let result = fixture.add_event("break", None, create_content(30));
    assert_eq!(result, Ok(Outcome::Applied));
    fixture.publish_segments(&[0, 1], 2..3);
    let conflict = Err(Rejection::EventConflict("break".into()));
    for (offset_s, duration_s, expected) in [
        (None, 30, Ok(Outcome::Unchanged)),
        (Some(-2), 30, Ok(Outcome::Unchanged)),
        (Some(0), 30, conflict.clone()),
        (None, 31, conflict),
    ] {
        let result = fixture.add_event("break", offset_s, create_content(duration_s));
        assert_eq!(result, expected);
    }
    assert!(matches!(fixture.list_events()[..], [event] if event.date_us == date_us));
}

#[test]
fn event_expires_with_the_last_segment_that_it_overlaps() {
    let mut fixture = create_fixture();
    fixture.add_event("long", None, create_content(21)).unwrap();
    fixture.add_event("short", None, create_content(1)).unwrap();
    for msn in 2..60 {
        fixture.publish_segments(&[0, 1], msn..msn + 1);
        let first_msn = fixture.stream().tracks[0].first_msn().unwrap();
        let expected_count = usize::from(first_msn <= 2) + usize::from(first_msn <= 12);
        assert_eq!(fixture.list_events().len(), expected_count, "{first_msn}");
        let tail = fixture.follower.to_tail();
        assert_eq!(
            tail.find_stream(STREAM).unwrap().events,
            fixture.stream().events
        );
    }
    assert!(fixture.list_events().is_empty());
}

#[test]
fn only_the_first_end_with_its_identifier_ends_a_break() {
    let mut fixture = create_fixture();
    let signals = [
        SpliceSignal::Out(1),
        SpliceSignal::In(2),
        SpliceSignal::In(1),
        SpliceSignal::In(1),
    ];
    for (index, signal) in signals.into_iter().enumerate() {
        let section = "section".into();
        let content = EventContent {
            scte35: Some(Scte35Message { signal, section }),
            ..EventContent::default()
        };
        (fixture.add_event(&index.to_string(), Some(index as i64), content)).unwrap();
    }
    let starts = (fixture.list_events().into_iter())
        .map(|event| Some(event.break_start.as_ref()?.id.as_str()));
    assert_eq!(Vec::from_iter(starts), [None, None, Some("0"), None]);
}

#[test]
fn rejection_names_the_invalid_field() {
    let result = Fixture::new().add_event("early", None, create_content(1));
    assert!(result.unwrap_err().to_string().contains("no media yet"));
    let mut fixture = create_fixture();
    let injection = EventContent {
        asset_list: Some("https://ads.example/\"\n#EXT-X-ENDLIST".into()),
        ..EventContent::default()
    };
    for (id, offset_s, content, expected) in [
        ("a\"b", 0, create_content(1), "id"),
        ("a", 0, injection, "asset_list"),
        ("a", 0, create_content(86_401), "duration_s"),
        ("a", -6, create_content(1), "before the stream's window"),
        ("a", 86_401, create_content(1), "over 24 hours"),
    ] {
        let error = fixture.add_event(id, Some(offset_s), content).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let mut results =
        (0..=4096).map(|id| fixture.add_event(&id.to_string(), None, create_content(1)));
    assert_eq!(results.position(|result| result.is_err()), Some(4096));
}
