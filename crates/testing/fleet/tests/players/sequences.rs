//! Verdicts that depend on several payloads, attempts or requests.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use livetier_fleet::{Group, HttpVersion};
use livetier_history::{FailureKind, Predicate};
use parking_lot::Mutex;

use crate::predicates::{assert_proof, assert_reported};
use crate::server::{Call, Kind, Server};
use crate::stream::{PART_BYTES, PARTS_PER_SEGMENT, Stream};
use crate::{create_config, create_group, play_until, play_without_violations};

const AUDIO_TRACK: u8 = 2;

#[test]
fn segment_that_starts_with_a_part_of_another_track_breaks_p1a() {
    let group = Group {
        whole_segment_share: 1.0,
        ..create_group(1)
    };
    let (stream, expected) = (Stream::new(), (Predicate::P1a, "has 4 payloads"));
    assert_reported(group, stream, expected, move |call, reply| {
        if let (Kind::Segment(index), AUDIO_TRACK) = (call.kind, call.track) {
            let header = stream.create_header(0, index * PARTS_PER_SEGMENT);
            reply.body[..PART_BYTES].copy_from_slice(&header.generate_payload());
        }
    });
}

#[test]
fn wrong_prefix_that_a_refusal_follows_breaks_p1b() {
    let (stream, attempt_counts) = (Stream::new(), Mutex::new(HashMap::new()));
    let server = Server::start("faulty", stream, move |call, reply| {
        let (Kind::Part(index), AUDIO_TRACK) = (call.kind, call.track) else {
            return;
        };
        let mut attempt_counts = attempt_counts.lock();
        let attempt_count = attempt_counts.entry(index).or_insert(0);
        *attempt_count += 1;
        if *attempt_count == 1 {
            reply.body = stream.create_header(0, index).generate_payload();
            reply.body.truncate(5000);
            reply.is_aborted = true;
        } else if *attempt_count == 2 {
            reply.set_refusal(0);
        }
    });
    let history = play_until(&create_config(&[&server], create_group(1)), |progress| {
        progress.violations > 0
    });
    assert_proof(&history, Predicate::P1b, "not a prefix of the complete one");
}

#[test]
fn resent_request_is_timed_from_its_first_send() {
    let is_audio_segment = |call: &Call| call.is_segment() && call.track == AUDIO_TRACK;
    let is_resend = AtomicBool::new(false);
    let server = Server::start("slow", Stream::new(), move |call, reply| {
        if is_audio_segment(call) && !is_resend.fetch_not(Ordering::Relaxed) {
            (reply.delay, reply.is_dropped) = (Duration::from_millis(1100), true);
        }
    });
    let group = Group {
        whole_segment_share: 1.0,
        http: HttpVersion::Http1,
        ..create_group(1)
    };
    let (history, _) = play_without_violations(&create_config(&[&server], group), |_| {
        server.count_calls(is_audio_segment) > 8
    });
    assert!(history.failures.iter().any(|(key, failures)| {
        key.kind == FailureKind::SlowStart && failures.example.complete
    }));
}

#[test]
fn denied_rewind_that_a_later_playlist_lists_breaks_p2d() {
    let group = Group {
        dvr_share: 1.0,
        rewind_share: 1.0,
        ..create_group(4)
    };
    let expected = (Predicate::P2d, "a later playlist still lists it");
    let stream = Stream::new();
    let live_index = stream.count_parts() / PARTS_PER_SEGMENT;
    assert_reported(group, stream, expected, move |call, reply| {
        if matches!(call.kind, Kind::Segment(index) if index + 10 < live_index) {
            reply.status = 404;
        }
    });
}

#[test]
fn body_that_stops_half_way_leaves_evidence_for_p3a() {
    let server = Server::start("stalling", Stream::new(), |call, reply| {
        if call.is_part() {
            reply.body.truncate(5000);
            (reply.is_aborted, reply.abort_delay) = (true, Duration::from_secs(1000));
        }
    });
    let config = create_config(&[&server], create_group(1));
    let (history, _) = play_without_violations(&config, |_| server.count_parts() > 4);
    let mut keys = history.failures.keys();
    assert!(keys.any(|key| key.kind == FailureKind::StalledBody && key.is_named_media()));
}
