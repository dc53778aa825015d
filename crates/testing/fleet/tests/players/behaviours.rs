//! Players behave as configured, and the history accounts for what they experienced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper::Version;
use livetier_fleet::{FleetConfig, Group, Progress, run_fleet};
use livetier_history::{Cohort, CohortSecond, History, RequestClass, RequestRecord};

use crate::server::{Call, Kind, Reply, Server};
use crate::stream::Stream;
use crate::{create_config, create_group, play_without_violations};

/// Starts a server that applies `alter_reply` once the returned flag is set.
fn start_switchable_server(
    name: &str,
    stream: Stream,
    alter_reply: fn(&Call, &mut Reply),
) -> (Server, Arc<AtomicBool>) {
    let flag = Arc::new(AtomicBool::new(false));
    let is_faulty = flag.clone();
    let server = Server::start(name, stream, move |call, reply| {
        if is_faulty.load(Ordering::Relaxed) {
            alter_reply(call, reply);
        }
    });
    (server, flag)
}

fn has_due_parts(progress: &Progress, viewer_count: u64) -> bool {
    progress.traffic.viewers == viewer_count && progress.parts.due_parts > 0
}

fn sum_seconds(cohort: &Cohort, read: fn(&CohortSecond) -> u64) -> u64 {
    cohort.seconds.values().map(read).sum()
}

#[test]
fn match_audience_plays_over_tls_and_its_history_survives_a_file() {
    let key = rcgen::generate_simple_self_signed(["edge.localhost".into()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let ca_certificate = directory.path().join("ca.pem");
    std::fs::write(&ca_certificate, key.cert.pem()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = rustls::ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap();
    let private_key = key.signing_key.serialize_der().try_into().unwrap();
    let mut tls = builder
        .with_no_client_auth()
        .with_single_cert(vec![key.cert.der().clone()], private_key)
        .unwrap();
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let server =
        Server::start_with_tls("edge", Stream::new(), Some(Arc::new(tls).into()), |_, _| {});
    let group = Group {
        viewers: 20,
        ramp_s: 0.2,
        churn_per_s: 0.0,
        limited_rate_factor: 8.0,
        fallback_after_stalls: 0,
        ..Group::create_match()
    };
    let config = FleetConfig {
        ca_certificate: Some(ca_certificate),
        threads: 2,
        ..create_config(&[&server], group)
    };

    let (history, audience) =
        play_without_violations(&config, |progress| has_due_parts(progress, 20));

    assert_eq!(
        (
            audience.joined_viewers,
            audience.join_us.get_count(),
            audience.unscheduled_parts
        ),
        (20, 20, 0)
    );
    let calls = server.get_calls();
    assert!(
        calls
            .iter()
            .any(|call| call.is_segment() && call.version == Version::HTTP_11)
    );
    assert!(
        calls
            .iter()
            .any(|call| call.query.contains("_HLS_skip=YES") && call.version == Version::HTTP_2)
    );
    assert!(
        calls
            .iter()
            .all(|call| call.query.starts_with("token=") && call.query.contains("&CMCD="))
    );
    assert_eq!(
        calls
            .iter()
            .map(|call| call.query.split('&').next())
            .collect::<BTreeSet<_>>()
            .len(),
        20
    );
    history
        .write_to_directory(&directory.path().join("machine-1"))
        .unwrap();
    assert_eq!(History::read_directory(directory.path()).unwrap(), history);
}

#[test]
fn spooled_evidence_is_complete() {
    let server = Server::start("edge", Stream::new(), |_, _| {});
    let config = FleetConfig {
        spool_interval_s: std::num::NonZeroU32::MIN,
        threads: 2,
        ..create_config(&[&server], create_group(4))
    };
    let (history, audience) = play_without_violations(&config, |progress| {
        progress.elapsed_s >= 8 && has_due_parts(progress, 4)
    });
    let is_response = |request: &&RequestRecord| request.complete && request.status == Some(200);
    let seconds = history.edges["edge"].values();
    assert_eq!(
        seconds.map(|second| second.responses).sum::<u64>(),
        history
            .samples
            .values()
            .flatten()
            .filter(is_response)
            .count() as u64
    );
    assert_eq!(
        sum_seconds(&audience, |second| second.lag_us.get_count()),
        audience.lag_us.get_count()
    );
    let objects = history
        .tracks
        .values()
        .flat_map(|track| track.objects.values());
    let paths: BTreeSet<_> = objects
        .filter(|object| !object.deliveries.is_empty())
        .map(|object| &object.listings[0].path)
        .collect();
    for request in history.samples.values().flatten().filter(is_response) {
        assert!(
            request.class != RequestClass::Named || paths.contains(&request.url),
            "{request}"
        );
    }
}

#[test]
fn opaque_byte_range_parts_play_from_playlists_with_crlf() {
    let stream = Stream {
        is_opaque: true,
        has_byte_ranges: true,
        ..Stream::new()
    };
    let server = Server::start("edge", stream, |_, reply| {
        reply.replace_text("\n", "\r\n");
        reply.replace_text("#EXTM3U", "\u{feff}#EXTM3U");
    });
    let (_, audience) =
        play_without_violations(&create_config(&[&server], create_group(2)), |progress| {
            has_due_parts(progress, 2)
        });
    assert!(audience.unscheduled_parts > 0);
}

#[test]
fn shards_and_threads_divide_viewers_that_share_connections() {
    let server = Server::start("edge", Stream::new(), |_, _| {});
    let group = Group {
        players_per_connection: 5,
        rendition_weights: vec![1.0, 0.0],
        ..create_group(40)
    };
    let config = FleetConfig {
        shard_index: 1,
        shard_count: 2,
        threads: 2,
        sampled_viewers: 40,
        ..create_config(&[&server], group)
    };
    let (history, _) = play_without_violations(&config, |progress| progress.traffic.viewers == 20);
    assert!(history.samples.keys().copied().eq(20..40));
    let joins = server
        .get_calls()
        .into_iter()
        .filter(|call| call.kind == Kind::Multivariant);
    assert_eq!(
        joins
            .map(|call| call.client_port)
            .collect::<BTreeSet<_>>()
            .len(),
        4
    );
}

#[test]
fn too_many_players_for_one_connection_are_a_setup_error() {
    let server = Server::start("edge", Stream::new(), |_, reply| {
        reply.delay = Duration::from_secs(1000)
    });
    let config = create_config(
        &[&server],
        Group {
            players_per_connection: 300,
            ..create_group(300)
        },
    );
    let error = run_fleet(&config, || false, |_| {})
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("players_per_connection must be at most 40"),
        "{error}"
    );
}

#[test]
fn missing_stream_is_a_setup_error() {
    let server = Server::start("edge", Stream::new(), |_, reply| reply.status = 404);
    let config = FleetConfig {
        setup_timeout_s: Some(100.0),
        ..create_config(&[&server], create_group(1))
    };
    let error = run_fleet(&config, || server.get_calls().len() > 2, |_| {})
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("/live/test/master.m3u8 at edge got status 404"),
        "{error}"
    );
}

#[test]
fn random_changes_of_edge_and_rendition_leave_no_gap() {
    let stream = Stream::new();
    let servers = [
        &Server::start("a", stream, |_, _| {}),
        &Server::start("b", stream, |_, _| {}),
    ];
    let group = Group {
        move_interval_s: Some(0.5),
        switch_interval_s: Some(0.5),
        churn_per_s: 0.3,
        ..create_group(12)
    };
    let (_, audience) = play_without_violations(&create_config(&servers, group), |_| {
        let count_calls = |kind| {
            servers
                .iter()
                .map(|server| server.count_calls(|call| call.kind == kind))
                .sum::<usize>()
        };
        count_calls(Kind::Multivariant) > 20
            && count_calls(Kind::Init) > 2 * count_calls(Kind::Multivariant) + 12
    });
    assert!(
        audience.edge_moves > 0 && audience.rendition_switches > 0 && audience.arrived_viewers > 12
    );
}

/// Counts the pairs of a connection and a track for which `server` has answered at least 8 parts.
fn count_active_loaders(server: &Server) -> usize {
    let mut part_counts = BTreeMap::new();
    for call in server.get_calls().into_iter().filter(Call::is_part) {
        let key = (call.client_port, call.track);
        *part_counts.entry(key).or_insert(0) += 1;
    }
    part_counts.values().filter(|&&count| count >= 8).count()
}

/// The run must not end before every viewer has resumed, because the end records an unfinished
/// outage with its duration so far.
#[test]
fn viewers_fail_over_and_are_judged_apart() {
    let faults: [fn(&Call, &mut Reply); 2] = [
        |_, reply| reply.set_refusal(1),
        |_, reply| reply.delay = Duration::from_secs(1000),
    ];
    for (fault, is_silence) in faults.into_iter().zip([false, true]) {
        let stream = Stream::new();
        let ((failing, has_failed), standby) = (
            start_switchable_server("failing", stream, fault),
            Server::start("standby", stream, |_, _| {}),
        );
        let silence_timeout_s = Some(if is_silence { 3.0 } else { 100.0 });
        let group = Group {
            edges: vec!["failing".into()],
            failover: true,
            silence_timeout_s,
            ..create_group(4)
        };
        let (history, _) =
            play_without_violations(&create_config(&[&failing, &standby], group), |progress| {
                has_failed.fetch_or(progress.traffic.viewers == 4, Ordering::Relaxed)
                    && count_active_loaders(&standby) >= 2 * 4
            });
        let displaced = history.merge_cohorts(|key| key.failed_edge.as_deref() == Some("failing"));
        assert!(!is_silence || displaced.stalled_viewers > 0);
        let first_stall_count = history.merge_cohorts(|_| true).first_stalled_viewers;
        assert!((u64::from(is_silence)..=4).contains(&first_stall_count));
        let (resume_us, min_resume_us) = match is_silence {
            true => (&displaced.resume_after_silence_us, 3_000_000),
            false => (&displaced.resume_after_error_us, 0),
        };
        assert!(
            resume_us.get_count() >= 4 && resume_us.get_quantile(0.0) >= min_resume_us,
            "{resume_us:?}"
        );
    }
}

#[test]
fn steering_moves_viewers_from_a_silent_edge_to_a_cloned_pathway() {
    let stream = Stream::new();
    let clone = Server::start("clone", stream, |_, _| {});
    let manifest = Arc::new(OnceLock::<String>::new());
    let silent_s = Arc::new(AtomicU64::new(0));
    let (served_manifest, served_silent_s) = (manifest.clone(), silent_s.clone());
    let first = Server::start("first", stream, move |call, reply| match call.kind {
        Kind::Playlist(_) | Kind::Part(_) if served_silent_s.load(Ordering::Relaxed) > 0 => {
            reply.delay = Duration::from_secs(1000)
        }
        Kind::Multivariant => reply
            .body
            .extend(b"#EXT-X-CONTENT-STEERING:SERVER-URI=\"steering.json\"\n"),
        Kind::Steering => {
            reply.body = served_manifest
                .get()
                .map_or(r#"{"TTL":1,"PATHWAY-PRIORITY":["a"]}"#, String::as_str)
                .into()
        }
        _ => {}
    });
    let moved = serde_json::json!({"TTL": 1, "PATHWAY-PRIORITY": ["b", "a"], "PATHWAY-CLONES": [
        {"BASE-ID": "a", "ID": "b", "URI-REPLACEMENT": {"PER-VARIANT-URIS": {"v0": clone.endpoint.url}}}]});
    let group = Group {
        steering: true,
        ..create_group(3)
    };
    let (_, audience) = play_without_violations(&create_config(&[&first], group), |progress| {
        if silent_s.fetch_add(u64::from(progress.traffic.viewers == 3), Ordering::Relaxed) > 1 {
            manifest.get_or_init(|| moved.to_string());
        }
        clone.count_parts() > 30
            && first.count_calls(|call| call.query.contains("_HLS_pathway=b")) >= 6
    });
    assert_eq!(audience.edge_moves, 3);
    assert!(audience.resume_after_silence_us.get_count() > 0);
    assert_eq!(first.get_calls()[0].query, "steering=true");
}

#[test]
fn outage_causes_stalls_missing_parts_and_fallback() {
    for fallback_after_stalls in [0, 1] {
        let (server, has_failed) =
            start_switchable_server("edge", Stream::new(), |_, reply| reply.set_refusal(1));
        let group = Group {
            fallback_after_stalls,
            ..create_group(2)
        };
        let mut outage_s = 0;
        let (_, audience) =
            play_without_violations(&create_config(&[&server], group), |progress| {
                outage_s += u32::from(
                    has_failed.fetch_or(progress.traffic.viewers == 2, Ordering::Relaxed),
                );
                progress.stalled_viewers >= 2 && outage_s + 5 * fallback_after_stalls > 5
            });
        assert_eq!(
            audience.fallback_viewers,
            2 * u64::from(fallback_after_stalls)
        );
        assert!(
            fallback_after_stalls > 0 || sum_seconds(&audience, |second| second.missing_parts) > 0
        );
        assert!(audience.delivered_kilobits < audience.ceiling_kilobits);
    }
}

#[test]
fn part_that_arrives_after_a_second_is_late() {
    let stream = Stream::new();
    let server = Server::start("edge", stream, move |call, reply| {
        if let Kind::Part(index) = call.kind {
            reply.body = Stream {
                start_us: stream.start_us - 1_100_000,
                ..stream
            }
            .create_header(call.track, index)
            .generate_payload();
        }
    });
    let (_, audience) =
        play_without_violations(&create_config(&[&server], create_group(1)), |progress| {
            has_due_parts(progress, 1)
        });
    assert_eq!(sum_seconds(&audience, |second| second.on_time_parts), 0);
    assert!(audience.lag_us.get_quantile(0.0) >= 1_090_000 && !audience.late_parts.is_empty());
}

#[test]
fn only_obedient_players_wait_for_retry_after() {
    let servers = ["obedient", "disobedient"]
        .map(|name| Server::start(name, Stream::new(), |_, reply| reply.set_refusal(1000)));
    let groups =
        [("obedient", 1.0), ("disobedient", 0.0)].map(|(name, obey_retry_after_share)| Group {
            edges: vec![name.into()],
            obey_retry_after_share,
            ..create_group(1)
        });
    let config = FleetConfig {
        groups: groups.into(),
        ..create_config(&servers.each_ref(), create_group(1))
    };
    let (_, audience) = play_without_violations(&config, |_| servers[1].get_calls().len() > 8);
    assert_eq!(
        (servers[0].get_calls().len(), audience.refused_viewers),
        (1, 2)
    );
}

#[test]
fn rewinds_gather_at_a_few_moments_and_scans_spread() {
    for is_scan in [false, true] {
        let stream = Stream::new();
        let server = Server::start("edge", stream, |_, _| {});
        let group = Group {
            rewind_share: f64::from(!is_scan),
            scan_share: f64::from(is_scan),
            rewind_at_s: Some(0.0),
            rewind_interval_s: 1e6,
            rewind_moments: 1,
            rendition_weights: vec![1.0, 0.0],
            ..create_group(16)
        };
        let config = FleetConfig {
            sampled_viewers: 16,
            ..create_config(&[&server], group)
        };
        let (history, audience) =
            play_without_violations(&config, |_| server.count_calls(Call::is_segment) > 16 * 10);
        let first_seeks = history.samples.values().filter_map(|requests| {
            requests
                .iter()
                .find(|request| request.class == RequestClass::Rewind)
        });
        let targets: BTreeSet<_> = first_seeks
            .map(|request| request.url.rsplit('/').next())
            .collect();
        assert_eq!(targets.len() > 9, is_scan, "{targets:?}");
        assert!(audience.seek_us.get_count() > 0);
    }
}

#[test]
fn adaptive_player_steps_down_to_what_its_link_carries() {
    let server = Server::start("edge", Stream::new(), |_, _| {});
    let group = Group {
        adaptive: true,
        link_kbit_s: Some(5000.0),
        rendition_weights: vec![0.0, 1.0],
        ..create_group(1)
    };
    let (_, audience) = play_without_violations(&create_config(&[&server], group), |_| {
        server.count_calls(|call| call.is_part() && call.track == 0) > 2
    });
    assert!(
        audience.rendition_switches > 0 && audience.delivered_kilobits < audience.ceiling_kilobits
    );
}

#[test]
fn small_window_and_link_delay_slow_the_join() {
    let server = Server::start("edge", Stream::new(), |_, _| {});
    let group = Group {
        window_bytes: Some(16_384),
        link_delay_ms: 100.0,
        rendition_weights: vec![1.0, 0.0],
        ..create_group(1)
    };
    let (_, audience) = play_without_violations(&create_config(&[&server], group), |progress| {
        progress.traffic.viewers == 1
    });
    // TCP, two playlists, the initialization section and at least two parts.
    assert!(audience.join_us.get_quantile(0.5) >= 600_000);
}

#[test]
fn misbehaving_viewers_are_not_judged() {
    let server = Server::start("edge", Stream::new(), |_, _| {});
    let mut groups = vec![create_group(1); 5];
    groups[0].frozen_share = 1.0;
    groups[1].trickle_share = 1.0;
    groups[2].cancel_share = 1.0;
    groups[3].vanish_share = 1.0;
    groups
        .iter_mut()
        .for_each(|group| group.misbehave_at_s = Some(0.0));
    let config = FleetConfig {
        groups,
        ..create_config(&[&server], create_group(1))
    };
    let mut playing_s = 0;
    let (history, _) = play_without_violations(&config, |progress| {
        playing_s += u32::from(has_due_parts(progress, 4));
        playing_s == 2
    });
    assert_eq!(history.merge_cohorts(|key| key.judged).arrived_viewers, 1);
    let misbehaving = history.merge_cohorts(|key| key.group == "viewers/misbehaving");
    assert_eq!(misbehaving.arrived_viewers, 4);
    assert!(
        misbehaving.stalled_viewers >= 2,
        "the frozen and the trickling viewer must stall"
    );
}

#[test]
fn ended_stream_owes_no_parts() {
    let stream = Stream::new();
    let stream = Stream {
        final_part_count: (stream.count_parts() + 6).next_multiple_of(4),
        ..stream
    };
    let server = Server::start("edge", stream, |_, _| {});
    let (_, audience) =
        play_without_violations(&create_config(&[&server], create_group(2)), |progress| {
            progress.elapsed_s > 5 && progress.traffic.viewers == 2
        });
    let end_second = stream
        .create_header(0, stream.final_part_count)
        .scheduled_us
        / 1_000_000;
    assert!(
        audience
            .seconds
            .range(end_second + 1..)
            .all(|(_, second)| second.due_parts == 0)
    );
}
