//! The SCTE-35 messages of event tracks.

use livetier_sequencer::{
    parse_scte35,
    sources::{EventUpload, SourceEvent},
};
use livetier_timeline::SpliceSignal;

use super::*;

const START: u8 = 0x30;
const END: u8 = 0x31;
const IDENTIFICATION: u8 = 0x01;
/// Stands for the cancellation flag.
const CANCELLATION: u8 = 0xff;

/// Returns a `time_signal`. Each descriptor has its identifier, its type and its duration in seconds.
pub fn create_event(times_ms: (i64, i64), descriptors: &[(u32, u8, u64)]) -> SourceEvent {
    let descriptors = descriptors.iter().flat_map(|&(id, kind, duration_s)| {
        let ticks = &(duration_s * 90_000).to_be_bytes()[3..];
        let fields = match (kind, duration_s) {
            (CANCELLATION, _) => vec![0xff],
            (_, 0) => vec![0x7f, 0xbf, 0, 0, kind, 0, 0],
            _ => [&[0x7f, 0xff], ticks, &[0, 0, kind, 0, 0]].concat(),
        };
        [
            &[2, 8 + fields.len() as u8][..],
            b"CUEI",
            &id.to_be_bytes(),
            &fields,
        ]
        .concat()
    });
    let descriptors = Vec::from_iter(descriptors);
    let length = descriptors.len() as u8;
    let header = [
        0xfc,
        0x30,
        18 + length,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0xff,
        0xf0,
        1,
        6,
        0x7f,
        0,
        length,
    ];
    let mut section = [&header[..], &descriptors].concat();
    let crc = section.iter().fold(u32::MAX, |crc, &byte| {
        (0..8).fold(crc ^ u32::from(byte) << 24, |crc, _| {
            crc << 1 ^ ((crc >> 31) * 0x04c1_1db7)
        })
    });
    section.extend(crc.to_be_bytes());
    SourceEvent {
        announced_us: times_ms.0 * 1000,
        time_us: times_ms.1 * 1000,
        content: parse_scte35(section.into()).unwrap().unwrap(),
    }
}

pub fn send_events(fixture: &mut Fixture, upload: EventUpload) -> Result<Outcome, Rejection> {
    let received_at_us = ORIGIN_US + fixture.time_us;
    fixture.apply_source_command(SourceCommand::AddEvents {
        upload,
        received_at_us,
    })
}

pub fn create_event_upload(run: &str, events: Vec<SourceEvent>) -> EventUpload {
    EventUpload {
        stream: STREAM.into(),
        gateway: "g1".into(),
        run: Some(run.into()),
        events,
        age_us: 0,
        arrived_at_us: None,
        section: None,
    }
}

/// Run `A` sends each event at its time in milliseconds. Describes the events by their signal, their
/// second in the stream, and the number of the start that they end.
fn run_with_events(encoders: &[Encoder], events: Vec<(i64, SourceEvent)>) -> String {
    let mut fixture = Fixture::new(encoders);
    for (time_ms, event) in events {
        fixture.run_until(time_ms * 1000);
        send_events(&mut fixture, create_event_upload("A", vec![event])).unwrap();
    }
    fixture.run_until(30 * SECOND);
    fixture.apply_request(Command::EndStream {
        stream: STREAM.into(),
    });
    let first_date_us = fixture.get_track("v0").segments()[0].header.date_us;
    let events = fixture.get_stream().events.iter().map(|listed| {
        let event = &listed.event;
        let signal = match event.content.get_signal() {
            _ if event.is_cancellation() => "Cancel".into(),
            signal => format!("{:?}", signal.unwrap()),
        };
        let start = (event.break_start.as_ref())
            .map_or(String::new(), |start| format!("#{}", start.number));
        format!(
            "{signal}@{}{start}",
            (event.date_us - first_date_us + SECOND / 2) / SECOND
        )
    });
    Vec::from_iter(events).join(" ")
}

#[test]
fn event_is_signalled_before_during_and_after_the_media_of_its_run() {
    let encoder = create_encoder("A", "g1", 2000..28_000);
    let with_hole =
        (encoder.clone()).edit_tracks("", |track| track.holes.push(8 * SECOND..20 * SECOND));
    let (stopped, successor) = (
        create_encoder("A", "g1", 2000..14_000),
        create_encoder("B", "g1", 15_000..28_000),
    );
    for (encoders, end_ms) in [
        (vec![with_hole], 14_000),
        (vec![stopped.clone()], 14_100),
        (vec![stopped.clone()], 25_000),
        (vec![stopped, successor], 20_000),
    ] {
        let events = vec![
            (0, create_event((0, 5000), &[(7, START, 0)])),
            (end_ms, create_event((10_000, 11_000), &[(7, END, 0)])),
        ];
        assert_eq!(
            run_with_events(&encoders, events),
            "Out(7)@5 In(7)@11#1",
            "{end_ms}"
        );
    }
}

#[test]
fn every_descriptor_of_a_message_starts_or_ends_its_break_once() {
    let messages = [
        (2000, &[(1, 0x22, 0), (2, 0x34, 0)][..]),
        (6000, &[(2, 0x35, 0), (1, 0x23, 0)]),
        (10_000, &[(10, START, 0)]),
        (14_000, &[(10, END, 0), (11, START, 0)]),
        (18_000, &[(11, END, 0)]),
    ];
    let events = messages.iter().flat_map(|&(time_ms, descriptors)| {
        [0, 100].map(|delay_ms| {
            (
                time_ms + delay_ms,
                create_event((time_ms, time_ms + 1000), descriptors),
            )
        })
    });
    assert_eq!(
        run_with_events(&[create_encoder("A", "g1", 0..28_000)], events.collect()),
        "Out(1)@3 Out(2)@3 In(1)@7#1 In(2)@7#2 Out(10)@11 In(10)@15#5 Out(11)@15 In(11)@19#7"
    );
}

#[test]
fn announced_break_can_be_cancelled_moved_or_corrected() {
    for (time_ms, descriptor, expected) in [
        (4000, (1, CANCELLATION, 0), "Out(1)@20 Cancel@4#1"),
        (25_000, (1, START, 30), "Out(1)@20 Cancel@20#1 Out(1)@25"),
        (20_000, (1, START, 15), "Out(1)@20 Cancel@20#1 Out(1)@20"),
        (20_000, (1, START, 30), "Out(1)@20"),
        (60_000, (1, START, 30), "Out(1)@20 Out(1)@60"),
    ] {
        let (first, second) = (
            create_event((2000, 20_000), &[(1, START, 30)]),
            create_event((4000, time_ms), &[descriptor]),
        );
        let events = vec![
            (2000, first.clone()),
            (4000, second.clone()),
            (4100, first),
            (4200, second),
        ];
        assert_eq!(
            run_with_events(&[create_encoder("A", "g1", 0..28_000)], events),
            expected
        );
    }
}

#[test]
fn other_messages_are_refused_at_their_limit_and_leave_room_for_breaks() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..8000)]);
    fixture.run_until(4 * SECOND);
    let name = fixture.get_stream().name.clone();
    assert_eq!(fixture.sequencer.describe_event_limit(&name), None);
    let mut send_event = |id, kind| {
        let event = create_event((4000, 5000), &[(id, kind, 0)]);
        send_events(&mut fixture, create_event_upload("A", vec![event]))
    };
    assert_eq!(
        (0..5000).find(|&id| send_event(id, IDENTIFICATION).is_err()),
        Some(4096)
    );
    send_event(7, START).unwrap();
    fixture.run_until(4400 * 1000);
    let newest = fixture.get_stream().events.last().unwrap();
    assert_eq!(
        newest.event.content.get_signal(),
        Some(SpliceSignal::Out(7))
    );
    let limit = fixture.sequencer.describe_event_limit(&name).unwrap();
    assert!(limit.contains("neither start nor end"), "{limit}");
}

#[test]
fn breaks_of_two_types_may_have_one_identifier() {
    let messages = [
        (4000, &[(1, 0x22, 30)][..]),
        (4000, &[(1, 0x34, 20)]),
        (4000, &[(1, START, 10)]),
        (8000, &[(1, 0x35, 0)]),
        (12_000, &[(1, END, 0), (1, 0x23, 0)]),
    ];
    let events = messages.map(|(time_ms, descriptors)| {
        (
            time_ms,
            create_event((time_ms, time_ms + 1000), descriptors),
        )
    });
    assert_eq!(
        run_with_events(&[create_encoder("A", "g1", 0..28_000)], events.into()),
        "Out(1)@5 Out(1)@5 Out(1)@5 In(1)@9#2 In(1)@13#3 In(1)@13#1"
    );
}

#[test]
fn event_beside_a_step_back_has_the_date_of_its_own_side() {
    for (step_s, lead_ms) in [(2, 0), (2, 400), (2, -500), (4, 0), (12, 0), (12, -3000)] {
        let encoders = [
            create_encoder("A", "g1", 0..12_000),
            Encoder {
                first_decode_time_us: (12 - step_s) * SECOND,
                ..create_encoder("A.1", "g1", 12_000..24_000)
            },
        ];
        let events = [(10, 10), (12, 12 - step_s), (14, 14 - step_s)].map(|(date_s, time_s)| {
            let descriptor = (date_s as u32, IDENTIFICATION, 0);
            let event = create_event((time_s * 1000, time_s * 1000), &[descriptor]);
            (date_s * 1000 + 390 - lead_ms, event)
        });
        assert_eq!(
            run_with_events(&encoders, events.into()),
            "Other@10 Other@12 Other@14",
            "step_s={step_s}, lead_ms={lead_ms}"
        );
    }
}

#[test]
fn standby_lists_no_event_for_media_that_another_run_has_published() {
    let encoders = [
        create_encoder("B", "g2", 0..12_000),
        create_encoder("A", "g1", 1000..28_000),
    ];
    let descriptors = [
        (8, (1, IDENTIFICATION, 0)),
        (8, (2, START, 1)),
        (9, (3, START, 20)),
        (10, (4, END, 0)),
        (11, (5, IDENTIFICATION, 0)),
        (14, (6, IDENTIFICATION, 0)),
    ];
    let events = descriptors.map(|(time_s, descriptor)| {
        let event = create_event((time_s * 1000, time_s * 1000), &[descriptor]);
        (time_s * 1000 + 1000, event)
    });
    assert_eq!(
        run_with_events(&encoders, events.into()),
        "Out(3)@10 In(4)@11 Other@12 Other@15"
    );
}

#[test]
fn early_event_is_listed_before_its_media() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..20_000)]);
    fixture.run_until(4 * SECOND);
    let event = create_event((16_000, 16_000), &[(1, START, 2)]);
    send_events(&mut fixture, create_event_upload("A", vec![event])).unwrap();
    fixture.run_until(9 * SECOND);
    assert_eq!(fixture.get_stream().events.len(), 1);
}

#[test]
fn late_event_is_listed_without_further_media() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..8000)]);
    fixture.run_until(9 * SECOND);
    let event = create_event((6000, 6000), &[(1, START, 2)]);
    send_events(&mut fixture, create_event_upload("A", vec![event])).unwrap();
    fixture.run_until(15 * SECOND);
    assert_eq!(fixture.get_stream().events.len(), 1);
}

#[test]
fn identifier_of_an_ended_break_can_be_used_again_at_once() {
    let messages = [(4000, START), (5000, END), (5600, START), (7000, END)];
    // Each message is repeated after all others.
    let events = [0, 4000].into_iter().flat_map(|delay_ms| {
        messages.map(|(time_ms, kind)| {
            let event = create_event((time_ms, time_ms), &[(7, kind, 0)]);
            (time_ms + delay_ms, event)
        })
    });
    assert_eq!(
        run_with_events(&[create_encoder("A", "g1", 0..16_000)], events.collect()),
        "Out(7)@4 In(7)@5#1 Out(7)@6 In(7)@7#3"
    );
}

#[test]
fn event_is_listed_with_the_audio_while_video_is_interrupted() {
    for prefix in ["v", "v0"] {
        let encoder = create_encoder("A", "g1", 0..20_000)
            .edit_tracks(prefix, |track| track.holes.push(6 * SECOND..i64::MAX));
        let mut fixture = Fixture::new(&[encoder]);
        fixture.run_until(7 * SECOND);
        let event = create_event((7000, 7000), &[(1, START, 2)]);
        send_events(&mut fixture, create_event_upload("A", vec![event])).unwrap();
        fixture.run_until(7500 * 1000);
        assert_eq!(fixture.get_stream().events.len(), 1, "{prefix}");
    }
}

#[test]
fn early_event_is_listed_although_a_standby_takes_over_before_its_time() {
    let encoders = [
        create_encoder("A", "g1", 0..8000),
        create_encoder("B", "g2", 1000..28_000),
    ];
    let event = create_event((10_000, 10_000), &[(1, IDENTIFICATION, 0)]);
    assert_eq!(run_with_events(&encoders, vec![(7000, event)]), "Other@10");
}
