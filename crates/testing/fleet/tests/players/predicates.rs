//! Each predicate that players judge online is reported against a server that breaks it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use livetier_fleet::{Group, HttpVersion};
use livetier_history::{FailureKind, History, Predicate, RequestClass};
use livetier_synthetic::PayloadHeader;

use crate::server::{AlterReply, Call, Kind, Reply, Server};
use crate::stream::{PART_US, Stream};
use crate::{create_config, create_group, play_until, play_without_violations};

pub fn assert_proof(history: &History, predicate: Predicate, expected_text: &str) {
    let mut proofs = history
        .violations
        .proofs
        .get(&predicate)
        .into_iter()
        .flatten();
    let is_proven =
        proofs.any(|proof| proof.message.contains(expected_text) && !proof.requests.is_empty());
    assert!(
        is_proven,
        "expected {predicate} with {expected_text:?} in {:#?}",
        history.violations
    );
}

/// Plays one faulty server over both HTTP versions.
pub fn assert_reported(
    group: Group,
    stream: Stream,
    expected: (Predicate, &str),
    alter_reply: impl AlterReply,
) {
    let server = Server::start("faulty", stream, alter_reply);
    std::thread::scope(|scope| {
        for http in [HttpVersion::Http1, HttpVersion::Http2] {
            let config = create_config(
                &[&server],
                Group {
                    http,
                    ..group.clone()
                },
            );
            scope.spawn(move || {
                assert_proof(
                    &play_until(&config, |progress| progress.violations > 0),
                    expected.0,
                    expected.1,
                )
            });
        }
    });
}

/// `alter_part` gets the stream, the part's true header and the reply.
fn assert_part_fault_reported(
    expected: (Predicate, &str),
    alter_part: fn(&Stream, PayloadHeader, &mut Reply),
) {
    let stream = Stream::new();
    assert_reported(
        create_group(1),
        stream,
        expected,
        move |call: &Call, reply: &mut Reply| {
            if let Kind::Part(index) = call.kind {
                alter_part(&stream, stream.create_header(call.track, index), reply);
            }
        },
    );
}

/// Plays a correct and a faulty server side by side.
fn assert_disagreement_reported(
    stream: Stream,
    expected: (Predicate, &str),
    alter_reply: impl AlterReply,
) {
    let servers = [
        &Server::start("correct", stream, |_, _| {}),
        &Server::start("faulty", stream, alter_reply),
    ];
    let history = play_until(&create_config(&servers, create_group(2)), |progress| {
        progress.violations > 0
    });
    assert_proof(&history, expected.0, expected.1);
}

#[test]
fn flipped_bit_breaks_p1a() {
    assert_part_fault_reported((Predicate::P1a, "wrong bytes"), |_, _, reply| {
        *reply.body.last_mut().unwrap() ^= 1
    });
}

#[test]
fn flipped_bit_in_one_of_many_copies_breaks_p1a() {
    let part_count = AtomicU64::new(1);
    assert_reported(
        create_group(8),
        Stream::new(),
        (Predicate::P1a, "bytes"),
        move |call, reply| {
            if call.is_part()
                && call.track == 2
                && part_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(7)
            {
                reply.body[1000] ^= 1;
            }
        },
    );
}

#[test]
fn other_part_breaks_p1a() {
    assert_part_fault_reported(
        (Predicate::P1a, "end with part"),
        |stream, header, reply| {
            reply.body = stream
                .create_header(header.track, header.index - 1)
                .generate_payload();
        },
    );
}

#[test]
fn part_of_another_track_breaks_p1a() {
    assert_part_fault_reported((Predicate::P1a, "track 9"), |_, header, reply| {
        reply.body = PayloadHeader { track: 9, ..header }.generate_payload();
    });
}

#[test]
fn ignored_range_breaks_p1a() {
    let stream = Stream {
        has_byte_ranges: true,
        is_opaque: true,
        ..Stream::new()
    };
    assert_reported(
        create_group(1),
        stream,
        (Predicate::P1a, "starts at byte 0"),
        |_, reply| {
            (reply.status, reply.headers) = (200, Vec::new());
        },
    );
}

#[test]
fn truncated_body_with_a_clean_end_breaks_p1b() {
    assert_part_fault_reported((Predicate::P1b, "truncated"), |_, _, reply| {
        reply.body.truncate(5000)
    });
}

#[test]
fn empty_body_breaks_p1b() {
    assert_part_fault_reported((Predicate::P1b, "empty"), |_, _, reply| reply.body.clear());
}

#[test]
fn segment_that_ends_at_a_part_boundary_breaks_p1b() {
    let group = Group {
        whole_segment_share: 1.0,
        ..create_group(1)
    };
    assert_reported(
        group,
        Stream::new(),
        (Predicate::P1b, "500000 of its 1000000 us"),
        |call, reply| {
            if call.is_segment() {
                reply.body.truncate(reply.body.len() / 2);
            }
        },
    );
}

#[test]
fn wrong_prefix_of_synthetic_media_breaks_p1b() {
    assert_part_fault_reported((Predicate::P1b, "not a prefix"), |_, _, reply| {
        reply.body.truncate(5000);
        (reply.body[100], reply.is_aborted) = (!reply.body[100], true);
    });
}

#[test]
fn wrong_prefix_of_opaque_media_breaks_p1b() {
    let stream = Stream {
        is_opaque: true,
        ..Stream::new()
    };
    let part_counts = [AtomicU64::new(0), AtomicU64::new(0)];
    assert_reported(
        create_group(1),
        stream,
        (Predicate::P1b, "not a prefix"),
        move |call, reply| {
            let part_count = &part_counts[usize::from(call.version == hyper::Version::HTTP_2)];
            if call.is_part()
                && call.track == 2
                && part_count.fetch_add(1, Ordering::Relaxed) % 12 == 11
            {
                (reply.body, reply.is_aborted) = (vec![7; 5000], true);
            }
        },
    );
}

#[test]
fn two_bodies_for_one_opaque_part_break_p1c() {
    assert_disagreement_reported(
        Stream {
            is_opaque: true,
            ..Stream::new()
        },
        (Predicate::P1c, "CRC"),
        |call, reply| {
            reply.body[20] ^= u8::from(call.is_part());
        },
    );
}

#[test]
fn parts_left_out_of_the_timeline_break_p2a() {
    assert_part_fault_reported(
        (Predicate::P2a, "parts between them"),
        |_, header, reply| {
            reply.body = PayloadHeader {
                index: header.index + header.index / 4,
                ..header
            }
            .generate_payload();
        },
    );
}

#[test]
fn playlist_that_jumps_past_the_viewer_breaks_p2a() {
    let (stream, jump) = (Stream::new(), Arc::new(AtomicU64::new(0)));
    let served_jump = jump.clone();
    let server = Server::start("faulty", stream, move |call, reply| {
        if let Kind::Playlist(Some(_)) = call.kind {
            let part_count = stream.count_parts() + served_jump.load(Ordering::Relaxed);
            reply.body = stream.render_playlist(call.track, part_count, false).into();
        }
    });
    let history = play_until(&create_config(&[&server], create_group(1)), |progress| {
        jump.fetch_max(1000 * progress.traffic.viewers, Ordering::Relaxed);
        progress.violations > 0
    });
    assert_proof(&history, Predicate::P2a, "playlist starts at");
}

#[test]
fn each_kind_of_timeline_drift_breaks_p2b() {
    let drifts = [
        ("segment.", "segment.0", "segment.0"),
        ("#EXTINF:1.0", "#EXTINF:0.999", "999000 us"),
        ("1970-", "1971-", "1971-"),
        (
            "#EXT-X-MAP",
            "#EXT-X-DISCONTINUITY-SEQUENCE:6\n#EXT-X-MAP",
            "discontinuity 6",
        ),
    ];
    for (from, to, expected_text) in drifts {
        assert_disagreement_reported(
            Stream::new(),
            (Predicate::P2b, expected_text),
            move |_, reply| reply.replace_text(from, to),
        );
    }
}

#[test]
fn delta_that_differs_from_the_full_playlist_breaks_p2b() {
    assert_reported(
        create_group(1),
        Stream::new(),
        (Predicate::P2b, "is listed as"),
        |_, reply| {
            reply.replace_text("SKIPPED-SEGMENTS=194", "SKIPPED-SEGMENTS=195");
        },
    );
}

#[test]
fn omitted_date_that_another_playlist_contradicts_breaks_p2b() {
    let server = Server::start("edge", Stream::new(), |call, reply| {
        let Ok(text) = str::from_utf8(&reply.body) else {
            return;
        };
        if !text.contains("#EXT-X-MEDIA-SEQUENCE") {
            return;
        }
        // Only deltas state the dates of recent segments, which have jumped by an hour.
        let mut date_count = 0;
        let is_kept = |line: &&str| {
            date_count += usize::from(line.contains("DATE-TIME"));
            date_count == 1 || !line.contains("DATE-TIME")
        };
        let text: String = match call.query.contains("_HLS_skip") {
            true => text.replace("T00:", "T01:"),
            false => text.split_inclusive('\n').filter(is_kept).collect(),
        };
        reply.body = text.into();
    });
    let history = play_until(&create_config(&[&server], create_group(1)), |progress| {
        progress.violations > 0
    });
    assert_proof(&history, Predicate::P2b, "derived date");
}

#[test]
fn blocking_reload_without_its_part_breaks_p2c() {
    let stream = Stream::new();
    for (step_back, expected_text) in [(0, "the reload asked for"), (1, "already been told")] {
        assert_reported(
            create_group(1),
            stream,
            (Predicate::P2c, expected_text),
            move |call, reply| {
                if let Kind::Playlist(Some(index)) = call.kind {
                    reply.body = stream
                        .render_playlist(call.track, index - step_back, false)
                        .into();
                }
            },
        );
    }
}

#[test]
fn older_plain_playlist_on_another_edge_breaks_p2c() {
    let stream = Stream::new();
    let stale = Server::start("stale", stream, move |call, reply| {
        if call.kind == Kind::Playlist(None) {
            reply.body = stream
                .render_playlist(call.track, stream.count_parts() - 8, false)
                .into();
        }
    });
    let group = Group {
        move_interval_s: Some(0.3),
        drop_msn_share: 1.0,
        ..create_group(4)
    };
    let fresh = Server::start("fresh", stream, |_, _| {});
    let history = play_until(&create_config(&[&fresh, &stale], group), |progress| {
        progress.violations > 0
    });
    let [earlier, later] = &history.violations.proofs[&Predicate::P2c]
        .first()
        .unwrap()
        .requests[..]
    else {
        panic!("expected two requests")
    };
    assert!(later.edge == "stale" && later.last < earlier.last && later.sent_us >= earlier.end_us);
}

#[test]
fn status_429_breaks_p2d() {
    assert_part_fault_reported((Predicate::P2d, "status 429"), |_, _, reply| {
        reply.status = 429
    });
}

#[test]
fn refusal_without_retry_after_breaks_p2d() {
    assert_part_fault_reported((Predicate::P2d, "Retry-After"), |_, _, reply| {
        reply.status = 503
    });
}

#[test]
fn other_content_for_a_playlist_breaks_p2d() {
    assert_reported(
        create_group(1),
        Stream::new(),
        (Predicate::P2d, "not a valid playlist"),
        |call, reply| {
            if matches!(call.kind, Kind::Playlist(Some(_))) {
                reply.body = b"<html>".to_vec();
            }
        },
    );
}

#[test]
fn missing_named_part_breaks_p3a() {
    assert_part_fault_reported((Predicate::P3a, "status 404"), |_, _, reply| {
        reply.status = 404
    });
}

#[test]
fn slow_parts_and_held_reloads_leave_evidence_for_p3a_and_p3b() {
    let server = Server::start("slow", Stream::new(), |call, reply| {
        if matches!(call.kind, Kind::Part(_) | Kind::Playlist(Some(_))) {
            reply.delay = Duration::from_secs(1000);
        }
    });
    let (history, audience) =
        play_without_violations(&create_config(&[&server], create_group(1)), |progress| {
            progress.traffic.errors > 0 && server.count_parts() > 2
        });
    let has_failure = |class, kind| {
        history
            .failures
            .keys()
            .any(|key| (key.class, key.kind) == (class, kind))
    };
    assert!(has_failure(RequestClass::Named, FailureKind::SlowStart));
    assert!(has_failure(
        RequestClass::BlockingReload,
        FailureKind::HeldTooLong
    ));
    let waits = history
        .tracks
        .values()
        .filter_map(|track| track.freshness.get("slow"))
        .flat_map(|edge| edge.waiting.values());
    assert!(
        waits
            .flat_map(|set| set.iter())
            .any(|interval| interval.length_us() > 8 * PART_US)
    );
    assert_eq!((audience.joined_viewers, audience.unjoined_viewers), (0, 1));
}

#[test]
fn refusals_and_resets_break_no_promise() {
    for (http, is_opaque) in [(HttpVersion::Http1, true), (HttpVersion::Http2, false)] {
        let call_count = AtomicU64::new(0);
        let server = Server::start(
            "busy",
            Stream {
                is_opaque,
                ..Stream::new()
            },
            move |_, reply| match call_count.fetch_add(1, Ordering::Relaxed) % 60 {
                30 => reply.set_refusal(0),
                59 => {
                    reply.body.truncate(reply.body.len() / 2);
                    reply.is_aborted = true;
                }
                _ => {}
            },
        );
        let config = create_config(
            &[&server],
            Group {
                http,
                ..create_group(8)
            },
        );
        let (history, _) = play_without_violations(&config, |_| server.count_parts() > 300);
        assert!(
            history
                .failures
                .keys()
                .any(|key| key.kind == FailureKind::Refused)
        );
        assert!(history.failures.keys().any(|key| matches!(
            key.kind,
            FailureKind::Connection | FailureKind::ResetAfterHeaders
        )));
    }
}

#[test]
fn denied_hint_that_is_then_published_breaks_p2d() {
    let (stream, named_count) = (Stream::new(), AtomicU64::new(0));
    let expected = (Predicate::P2d, "instead of being held");
    assert_reported(
        create_group(1),
        stream,
        expected,
        move |call: &Call, reply: &mut Reply| match call.kind {
            Kind::Playlist(_) => _ = named_count.fetch_max(stream.count_parts(), Ordering::SeqCst),
            Kind::Part(index) if index >= named_count.load(Ordering::SeqCst) => reply.status = 404,
            _ => {}
        },
    );
}

#[test]
fn media_of_another_stream_or_without_its_initialization_section_breaks_p1a() {
    let expected = (Predicate::P1a, "from another stream");
    assert_part_fault_reported(expected, |_, header, reply| {
        reply.body = PayloadHeader { seed: 9, ..header }.generate_payload();
    });
    assert_reported(create_group(1), Stream::new(), expected, |call, reply| {
        if call.kind == Kind::Init {
            reply.body = b"<html>".to_vec();
        }
    });
}

#[test]
fn status_400_for_the_next_part_breaks_p2d() {
    assert_reported(
        create_group(1),
        Stream::new(),
        (Predicate::P2d, "status 400"),
        |call, reply| {
            if matches!(call.kind, Kind::Playlist(Some(_))) {
                reply.status = 400;
            }
        },
    );
}

#[test]
fn other_content_for_a_multivariant_playlist_breaks_p2d() {
    assert_reported(
        create_group(1),
        Stream::new(),
        (Predicate::P2d, "not a valid playlist"),
        |_, reply| reply.body = b"<html>".to_vec(),
    );
}

#[test]
fn error_or_other_content_for_a_steering_manifest_breaks_p2d() {
    for (status, expected_text) in [(500, "status 500"), (200, "not a valid steering manifest")] {
        let group = Group {
            steering: true,
            ..create_group(1)
        };
        assert_reported(
            group,
            Stream::new(),
            (Predicate::P2d, expected_text),
            move |call, reply| match call.kind {
                Kind::Multivariant => reply
                    .body
                    .extend(b"#EXT-X-CONTENT-STEERING:SERVER-URI=\"steering.json\"\n"),
                Kind::Steering => (reply.status, reply.body) = (status, b"<html>".to_vec()),
                _ => {}
            },
        );
    }
}

#[test]
fn delta_with_another_discontinuity_sequence_breaks_p2b() {
    assert_reported(
        create_group(1),
        Stream::new(),
        (Predicate::P2b, "discontinuity sequence 7"),
        |_, reply| {
            reply.replace_text(
                "#EXT-X-SKIP",
                "#EXT-X-DISCONTINUITY-SEQUENCE:7\n#EXT-X-SKIP",
            )
        },
    );
}

#[test]
fn media_playlists_of_one_directory_are_distinct() {
    let stream = Stream {
        is_opaque: true,
        ..Stream::new()
    };
    let server = Server::start("edge", stream, |call, reply| {
        if call.query.contains("high") {
            reply.replace_text("part.", "part.0");
        }
    });
    let mut config = create_config(&[&server, &server], create_group(2));
    for (endpoint, name) in config
        .endpoints
        .iter_mut()
        .zip(["0/media.low", "0/media.high?high"])
    {
        endpoint.url = endpoint.url.replace("master.m3u8", name);
    }
    let (history, _) = play_without_violations(&config, |_| server.count_parts() > 20);
    assert_eq!(history.tracks.len(), 2);
}

#[test]
fn refused_reloads_leave_evidence_for_p3b() {
    let server = Server::start("refusing", Stream::new(), |call, reply| {
        if matches!(call.kind, Kind::Playlist(_)) {
            reply.set_refusal(1);
        }
    });
    let (history, _) = play_without_violations(&create_config(&[&server], create_group(2)), |_| {
        server.get_calls().len() > 30
    });
    let mut edges = history
        .tracks
        .values()
        .flat_map(|track| track.freshness.values());
    let is_long = |interval: livetier_history::Interval| interval.length_us() > 4 * PART_US;
    assert!(edges.any(|edge| edge.failing.iter().any(is_long)));
}
