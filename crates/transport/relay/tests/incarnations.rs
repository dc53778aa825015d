//! After a recovery that keeps the epoch, one key can name other bytes in another cluster.

use std::{sync::Arc, time::Duration};

use livetier_relay::{
    Priority, Relay, RelayRole,
    testing::{
        ProbeMode, ScriptedUpstream, build_definition, build_relay_options, connect_in_memory,
        wait_until,
    },
};
use livetier_sequencer::Command;
use livetier_timeline::{Checksum, Incarnation, PartKey};
use livetier_wire::{
    AppliedPrefix, CallerRole, ClusterId, Cursor, HistoryRequest, ProbeError, Server, Source,
    client::Connection,
};

/// Returns an upstream with 12 parts, and the key of the next one.
fn create_upstream(cluster: u64) -> (Arc<ScriptedUpstream>, PartKey) {
    let upstream = ScriptedUpstream::with_cluster(ClusterId(cluster));
    upstream.create_stream("final", build_definition(1));
    let keys = (0..12).map(|index| upstream.publish_next_part("final", "v0", vec![index].into()));
    let key = keys.max().unwrap();
    (upstream, PartKey { index: 12, ..key })
}

fn read_cursor(upstream: &ScriptedUpstream) -> Cursor {
    let cursor = upstream.read_timeline(|cluster, timeline| Cursor {
        cluster,
        sequence: timeline.sequence(),
    });
    cursor.unwrap()
}

fn has_lost_records(upstream: &ScriptedUpstream, applied: AppliedPrefix) -> bool {
    let committed = read_cursor(upstream);
    let result =
        upstream.read_timeline(|_, timeline| applied.has_lost_records(committed, timeline));
    result.unwrap()
}

#[tokio::test(start_paused = true)]
async fn prefetch_takes_no_bytes_from_an_origin_with_another_history() {
    let ((abandoned, key), (current, _)) = (create_upstream(1), create_upstream(2));
    abandoned.set_running(false);
    let upstreams = [abandoned.clone(), current.clone()];
    let (relay, _events) = Relay::start(build_relay_options(RelayRole::Shield, &upstreams));
    wait_until("the relay has a timeline", || {
        relay.read_timeline(|cluster, _| cluster) == Some(ClusterId(2))
    })
    .await;
    abandoned.publish_next_part("final", "v0", "abandoned".into());
    abandoned.set_probe_mode(ProbeMode::Fail(ProbeError::NoLeader));
    abandoned.set_running(true);
    current.set_running(false);
    let _reader = relay.get_part(key, Priority::Live).create_reader();
    wait_until("the part is requested", || abandoned.count_fetches(key) > 0).await;
    tokio::time::sleep(Duration::from_secs(3)).await;

    current.set_running(true);
    current.publish_next_part("final", "v0", "current".into());
    wait_until("the part is cached", || relay.contains_part(key)).await;
    assert_eq!(relay.get_complete_part(key).unwrap(), "current");
}

#[tokio::test(start_paused = true)]
async fn history_is_served_only_to_a_requester_of_the_same_cluster() {
    let (upstream, key) = create_upstream(1);
    let server = Server::new(upstream, Default::default());
    let transport = connect_in_memory(&server, CallerRole::Shield, Default::default());
    let (connection, driver) = Connection::perform_handshake(transport).await.unwrap();
    tokio::spawn(driver);
    for (cluster, expected_count) in [(1, 2), (2, 0)] {
        let request = HistoryRequest {
            cluster: ClusterId(cluster),
            epoch: key.epoch,
            track: key.track,
            before_msn: 2,
        };
        let page = connection.fetch_history(request, || {}).await.unwrap();
        assert_eq!(page.len(), expected_count, "cluster={cluster}");
    }
}

#[test]
fn records_beyond_a_fork_are_lost() {
    let (upstream, _) = create_upstream(1);
    let (backup, at_fork) = (upstream.copy_state(), read_cursor(&upstream));
    upstream.publish_next_part("final", "v0", "lost".into());
    let beyond_fork = read_cursor(&upstream);
    upstream.begin_incarnation(backup, Incarnation(2));
    upstream.publish_next_part("final", "v0", "later".into());
    for (cursor, expected) in [(at_fork, false), (beyond_fork, true)] {
        let applied = AppliedPrefix {
            cursor,
            newest_part: None,
            is_unconfirmed: false,
        };
        assert_eq!(has_lost_records(&upstream, applied), expected);
    }
}

#[test]
fn part_of_an_abandoned_branch_is_lost_while_its_epoch_is_live() {
    let ((abandoned, key), (current, _)) = (create_upstream(1), create_upstream(2));
    let create_prefix = |index, bytes: &[u8]| AppliedPrefix {
        cursor: read_cursor(&abandoned),
        newest_part: Some((PartKey { index, ..key }, Checksum::compute(bytes))),
        is_unconfirmed: false,
    };
    assert!(!has_lost_records(&current, create_prefix(11, &[11])));
    assert!(has_lost_records(&current, create_prefix(11, b"other")));
    assert!(has_lost_records(&current, create_prefix(12, b"other")));
    let stream = "final".into();
    current
        .apply_command(Command::EndStream { stream })
        .unwrap();
    assert!(!has_lost_records(&current, create_prefix(12, b"other")));
}

#[tokio::test(start_paused = true)]
async fn restarted_shield_states_the_prefix_of_a_running_edge_until_it_is_confirmed() {
    let (upstream, _) = create_upstream(1);
    upstream.set_probe_mode(ProbeMode::Fail(ProbeError::NoLeader));
    let upstreams = [upstream.clone()];
    let (relay, _events) = Relay::start(build_relay_options(RelayRole::Shield, &upstreams));
    let wait_for_prefix = async |sequence, is_unconfirmed| {
        wait_until("a probe states the prefix", || {
            upstream.get_probed_prefix().is_some_and(|prefix| {
                (prefix.cursor.sequence, prefix.is_unconfirmed) == (sequence, is_unconfirmed)
            })
        })
        .await
    };
    let cursor = read_cursor(&upstream);
    wait_for_prefix(cursor.sequence, true).await;
    for (sequence, is_unconfirmed) in [(5, false), (4, false), (6, true)] {
        relay.record_caller_prefix(AppliedPrefix {
            cursor: Cursor { sequence, ..cursor },
            newest_part: None,
            is_unconfirmed,
        });
    }
    wait_for_prefix(5, false).await;
    upstream.set_probe_mode(ProbeMode::Answer);
    wait_for_prefix(cursor.sequence, false).await;
}
