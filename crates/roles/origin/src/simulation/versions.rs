//! The move of the replicated state from the rules of version 3 to those of version 4.

use std::{io, time::Duration};

use anyhow::{Result, ensure};
use axum::{body::Body, extract::Request, middleware::map_request};
use futures::TryStreamExt;
use rmpv::Value;
use tokio_util::{
    codec::{FramedRead, LengthDelimitedCodec},
    io::StreamReader,
};

use super::{
    cluster::{Cluster, Machine},
    disk::Image,
    schedule::run_in_virtual_time,
};
use crate::{Origin, peers::describe_upgrade};

const TIMEOUT: Duration = Duration::from_secs(10);

/// Removes the version from the messages to and from the third origin, as release 0.3.0 would.
async fn remove_versions(request: Request) -> Request {
    if request.uri().path() != "/v3/messages" {
        return request;
    }
    request.map(|body| {
        let reader = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
        let frames = FramedRead::new(reader, LengthDelimitedCodec::new());
        Body::from_stream(frames.map_ok(|frame| {
            let Ok(Value::Map(mut fields)) = livetier_encoding::decode(&frame) else {
                panic!("an envelope is a map");
            };
            if (fields.iter()).any(|(_, value)| value.as_str() == Some("Third")) {
                fields.retain(|(name, _)| name.as_str() != Some("version"));
            }
            let encoded = livetier_encoding::encode(&Value::Map(fields));
            [&(encoded.len() as u32).to_be_bytes(), &encoded[..]].concat()
        }))
    })
}

async fn erase_origin(cluster: &mut Cluster, index: usize) {
    cluster.kill_origin(index).await;
    cluster.machines[index].clear_memory();
    (cluster.machines[index].disk.lock()).restore_image(&Image::new());
}

/// Replaces the cluster with a new one without publishers.
async fn recreate_cluster(cluster: &mut Cluster, is_third_old: bool) -> Result<()> {
    cluster.publishers.killed.cancel();
    for index in 0..3 {
        erase_origin(cluster, index).await;
    }
    for index in 0..3 {
        cluster.start_origin(index).await?;
        if let Some(server) = &mut cluster.network.servers.lock()[index]
            && is_third_old
        {
            server.replication = (server.replication.clone()).layer(map_request(remove_versions));
        }
    }
    Ok(())
}

fn get_origin(cluster: &Cluster, index: usize) -> &Origin {
    cluster.machines[index].origin.as_ref().unwrap()
}

fn list_snapshot_versions(cluster: &Cluster) -> [u8; 3] {
    [0, 1, 2].map(|index| get_origin(cluster, index).log.build_snapshot().state[0])
}

fn is_ready(cluster: &Cluster) -> bool {
    cluster.machines.iter().all(Machine::is_ready)
}

#[test]
fn new_cluster_has_version_4_before_its_first_command() {
    for seed in 0..8 {
        run_in_virtual_time(seed, async |mut schedule| {
            let cluster = &mut schedule.cluster;
            recreate_cluster(cluster, false).await?;
            let check_origin = async |index| {
                let log = &get_origin(cluster, index).log;
                log.wait_until_synchronized().await;
                log.read_state().is_upgraded()
            };
            let results = futures::future::join_all([0, 1, 2].map(check_origin)).await;
            ensure!(results == [true; 3]);
            Ok(())
        })
        .unwrap();
    }
}

#[test]
fn state_keeps_version_3_until_the_last_origin_is_replaced() {
    run_in_virtual_time(0, async |mut schedule| {
        let cluster = &mut schedule.cluster;
        recreate_cluster(cluster, true).await?;
        ensure!(cluster.run_until(TIMEOUT, is_ready).await?);
        erase_origin(cluster, 2).await;
        cluster.run_until(TIMEOUT, |_| false).await?;
        ensure!(list_snapshot_versions(cluster) == [3; 3]);
        let describe_first = |cluster: &Cluster| {
            let origin = get_origin(cluster, 0);
            describe_upgrade(origin, &origin.log.get_status())
        };
        ensure!(
            describe_first(cluster).is_some_and(|note| note.contains("origin-3 has version 3"))
        );

        // Only the new origin hears that all three have version 4.
        cluster.start_origin(2).await?;
        ensure!(cluster.run_until(TIMEOUT, is_ready).await?);
        ensure!(list_snapshot_versions(cluster) == [4; 3] && describe_first(cluster).is_none());
        Ok(())
    })
    .unwrap();
}
