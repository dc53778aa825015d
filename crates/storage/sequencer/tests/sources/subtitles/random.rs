//! Random runs with cues and events, through gateways that spool and repeat their uploads.

use std::{collections::BTreeMap, ops::Range};

use livetier_sequencer::sources::EventUpload;
use livetier_timeline::SpliceSignal;
use proptest::{prelude::RngExt, test_runner::TestRng};

use super::{
    events::{create_event, create_event_upload, send_events},
    *,
};
use crate::random::check_seeds;

const RUNS: [&str; 3] = ["A", "B", "C"];
const CUE_MS: i64 = 700;
/// A late cue can be displayed only if its run has this much video left, which covers any inherited delay.
const LATE_MARGIN_US: i64 = 6 * SECOND;

/// A cue and an event for the decode time `time_ms` of a run.
struct Item {
    run: &'static str,
    gateway: &'static str,
    time_ms: i64,
    /// From the start of the test.
    arrived_at_us: i64,
    is_late: bool,
}

/// Each run is a restart of the previous one on its gateway, or a standby on another.
fn create_encoders(random: &mut TestRng) -> Vec<Encoder> {
    let (mut end_ms, mut gateway, mut free_at_ms) = (0, 0, [0, 0]);
    let encoders = RUNS[..random.random_range(1..=3)].iter().map(|&id| {
        let is_standby = end_ms > 0 && random.random_bool(0.4);
        gateway ^= usize::from(is_standby);
        let start_ms = match is_standby {
            true => (end_ms - random.random_range(10..60) * 100).max(free_at_ms[gateway]),
            false => end_ms + random.random_range(3..40) * 100,
        };
        let duration_ms = random.random_range(5..11) * 2000;
        end_ms = start_ms + duration_ms;
        free_at_ms[gateway] = end_ms + 300;
        let mut encoder = create_encoder(id, ["g1", "g2"][gateway], start_ms..end_ms);
        encoder.tracks.remove(1);
        let hole_us = random.random_range(2..4) * 2 * SECOND;
        match duration_ms >= 16_000 && random.random_bool(0.4) {
            true => {
                encoder.edit_tracks("", |track| track.holes.push(hole_us..hole_us + 4 * SECOND))
            }
            false => encoder,
        }
    });
    encoders.collect()
}

/// Without a run name, an upload's arrival must show its run.
fn list_items(encoder: &Encoder, has_run_name: bool, random: &mut TestRng) -> Vec<Item> {
    let delay_ms = [-30_000, -2000, -100, 1000, 3000][random.random_range(0..5)];
    let items = (0..encoder.duration_us / (2 * SECOND)).filter_map(|index| {
        let time_ms = 2000 * index + random.random_range(1..12) * 100;
        let earliest_us = if has_run_name { 0 } else { encoder.start_us };
        let arrived_at_us = (encoder.start_us + (time_ms + delay_ms) * 1000).max(earliest_us);
        (has_run_name || arrived_at_us <= encoder.start_us + encoder.duration_us).then_some(Item {
            run: encoder.id,
            gateway: encoder.gateway,
            time_ms,
            arrived_at_us,
            is_late: delay_ms > 0,
        })
    });
    items.collect()
}

fn send_item(fixture: &mut Fixture, (id, item): (usize, &Item), has_run_name: bool) {
    let age_us = fixture.time_us - item.arrived_at_us;
    let cue = (item.time_ms, item.time_ms + CUE_MS, &*id.to_string());
    let mut text = TextUpload {
        age_us,
        ..create_cue(item.run, 0, cue).1
    };
    let announced_ms = item.time_ms - item.time_ms % 2000;
    let mut events = EventUpload {
        age_us,
        gateway: item.gateway.into(),
        ..create_event_upload(
            item.run,
            vec![create_event(
                (announced_ms, item.time_ms),
                &[(id as u32, 0x30, 1)],
            )],
        )
    };
    if !has_run_name {
        (text.sender, events.run) = (TextSender::Gateway(item.gateway.into()), None);
    }
    send_text(fixture, text).unwrap();
    send_events(fixture, events).unwrap();
}

/// Returns the run and the decode times of each video segment with media, by its number.
fn list_video(fixture: &Fixture) -> BTreeMap<u64, (&'static str, Range<i64>)> {
    let segments = fixture
        .get_track("v0")
        .segments()
        .iter()
        .filter_map(|segment| {
            let [first, last] = [segment.parts.first()?, segment.parts.last()?]
                .map(|part| &fixture.uploads[&part.checksum]);
            Some((
                segment.header.msn,
                (first.encoder.id, first.part.start_us..last.part.end_us),
            ))
        });
    segments.collect()
}

fn check_item(
    fixture: &Fixture,
    video: &BTreeMap<u64, (&str, Range<i64>)>,
    (id, item): (usize, &Item),
) {
    let (time_us, mut starts_us) = (item.time_ms * 1000, Vec::new());
    for segment in fixture.get_track("text").segments().iter() {
        for cue in segment
            .cues()
            .iter()
            .filter(|cue| *cue.text == id.to_string())
        {
            let run = video.get(&segment.header.msn).map(|(run, _)| *run);
            assert!(
                run.is_none_or(|run| run == item.run),
                "cue {id} is on run {run:?}"
            );
            starts_us.push(cue.start_us);
        }
    }
    starts_us.dedup();
    let events = fixture
        .get_stream()
        .events
        .iter()
        .map(|listed| &listed.event);
    let events =
        events.filter(|event| event.content.get_signal() == Some(SpliceSignal::Out(id as u32)));
    let dates_us = Vec::from_iter(events.map(|event| event.date_us));
    assert!(
        starts_us.len() <= 1 && dates_us.len() <= 1,
        "item {id} at {time_us} of {} has the cues {starts_us:?} and the events {dates_us:?}, beside {}",
        item.run,
        fixture.describe_track("v0")
    );
    let own = || video.iter().filter(|(_, (run, _))| *run == item.run);
    let Some((msn, _)) = own().find(|(_, (_, range_us))| range_us.contains(&time_us)) else {
        return;
    };
    let find_date_us = |(msn, (_, range_us)): (&u64, &(&str, Range<i64>))| {
        fixture
            .get_track("v0")
            .get_segment(*msn)
            .unwrap()
            .header
            .date_us
            + time_us
            - range_us.start
    };
    // An event that is announced before a hole has ended keeps the date that it had then.
    let announced = own().filter(|(other_msn, _)| {
        let get_sequence = |msn| {
            fixture
                .get_track("v0")
                .get_segment(msn)
                .unwrap()
                .header
                .discontinuity_sequence
        };
        let resumption = own()
            .find(|(first_msn, _)| get_sequence(**first_msn) == get_sequence(*msn))
            .unwrap();
        let first = &fixture
            .get_track("v0")
            .get_segment(*resumption.0)
            .unwrap()
            .parts[0];
        *other_msn < resumption.0
            && ORIGIN_US + item.arrived_at_us <= fixture.uploads[&first.checksum].part.arrived_at_us
    });
    let expected_us = Vec::from_iter(announced.chain(video.get_key_value(msn)).map(find_date_us));
    assert!(
        matches!(dates_us[..], [date_us] if expected_us.contains(&date_us)),
        "event {id} at {time_us} of {} has the dates {dates_us:?}, but must have one of {expected_us:?}",
        item.run
    );
    // The video that follows without another run in between.
    let later = video
        .range(msn + 1..)
        .take_while(|(_, (run, _))| *run == item.run);
    let remaining_us: i64 = later
        .map(|(_, (_, range_us))| range_us.end - range_us.start)
        .sum();
    if !item.is_late {
        assert!(
            matches!(starts_us[..], [start_us] if start_us >= time_us),
            "cue {id} at {time_us} of {} is lost",
            item.run
        );
    } else if remaining_us >= LATE_MARGIN_US {
        assert_eq!(
            starts_us.len(),
            1,
            "late cue {id} at {time_us} of {} is lost",
            item.run
        );
    }
}

#[test]
fn each_cue_and_event_of_a_published_run_appears_once_on_that_run() {
    check_seeds(|random| {
        let (encoders, has_run_name) = (create_encoders(random), random.random_bool(0.6));
        let items = Vec::from_iter(
            encoders
                .iter()
                .flat_map(|encoder| list_items(encoder, has_run_name, random)),
        );
        let end_us = (encoders
            .iter()
            .map(|encoder| encoder.start_us + encoder.duration_us)
            .max())
        .unwrap();
        let outage_us = random.random_range(0..end_us / 10_000) * 10_000;
        let outage_us = outage_us..outage_us + [0, 3, 20][random.random_range(0..3)] * SECOND;
        let mut fixture = Fixture::new(&encoders);
        fixture.outages = vec![("g1", outage_us.clone()), ("g2", outage_us.clone())];
        // A gateway sends its spooled text before its spooled media. The first copy can be delayed, too.
        let mut calls = Vec::new();
        for (id, item) in items.iter().enumerate() {
            for delay_us in [0, random.random_range(0..500) * 10_000] {
                let time_us = item.arrived_at_us + delay_us;
                calls.push((
                    if outage_us.contains(&time_us) {
                        outage_us.end - 10_000
                    } else {
                        time_us
                    },
                    id,
                ));
            }
        }
        calls.sort_unstable();
        for (time_us, id) in calls {
            fixture.run_until(time_us);
            send_item(&mut fixture, (id, &items[id]), has_run_name);
        }
        fixture.run_until(end_us.max(outage_us.end).max(fixture.time_us) + 3 * SECOND);
        fixture.apply_request(Command::EndStream {
            stream: STREAM.into(),
        });
        let video = list_video(&fixture);
        items
            .iter()
            .enumerate()
            .for_each(|item| check_item(&fixture, &video, item));
    });
}
