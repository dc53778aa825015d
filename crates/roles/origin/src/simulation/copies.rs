//! Scripted faults of the copies of one part.

use std::{io, time::Duration};

use anyhow::{Result, ensure};
use axum::body::Body;
use futures::{FutureExt, future::try_join_all};
use http::{Method, Request, StatusCode};
use livetier_timeline::Checksum;
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};
use tower::ServiceExt;

use super::{
    cluster::Cluster,
    disk::{Image, is_part_file},
    network::Route,
    schedule::run_in_virtual_time,
};
use crate::{parts::StagedParts, peers::Urgency};

const BODY: &[u8] = b"<the part under test>";

fn cut_writes(cluster: &Cluster, routes: &[(usize, usize)]) {
    let create_route = |&(from, to): &(usize, usize)| Route {
        from,
        to,
        method: Method::PUT,
    };
    *cluster.network.cuts.lock() = routes.iter().map(create_route).collect();
}

/// Has the first origin write [`BODY`] to a quorum.
fn start_write(cluster: &Cluster) -> JoinHandle<io::Result<()>> {
    let origin = cluster.machines[0].origin.clone().unwrap();
    tokio::spawn(async move {
        let staged = origin.stage_parts(vec![BODY.into()], u64::MAX).await;
        origin.write_to_quorum(&staged).await
    })
}

fn run_without_publishers(run: impl AsyncFnOnce(Cluster) -> Result<()>) {
    run_in_virtual_time(0, async |schedule| {
        schedule.cluster.publishers.killed.cancel();
        sleep(Duration::from_secs(2)).await;
        run(schedule.cluster).await
    })
    .unwrap();
}

#[test]
fn delayed_confirmation_of_a_lost_disk_is_not_a_copy() {
    run_without_publishers(async |mut cluster| {
        cut_writes(&cluster, &[(0, 2), (1, 0)]);
        let write = start_write(&cluster);
        sleep(Duration::from_millis(100)).await;
        cluster.kill_origin(1).await;
        cluster.machines[1].disk.lock().restore_image(&Image::new());
        cluster.start_origin(1).await?;
        sleep(Duration::from_millis(500)).await;
        cut_writes(&cluster, &[(0, 2)]);
        write.await??;
        ensure!(cluster.machines[1].disk.lock().has_synced_copy(BODY));
        Ok(())
    });
}

#[test]
fn failed_copy_is_repeated_or_reported_while_one_origin_is_down() {
    for is_lasting in [false, true] {
        run_without_publishers(async |mut cluster| {
            cluster.kill_origin(2).await;
            sleep(Duration::from_secs(2)).await;
            let origin = cluster.machines[1].origin.clone().unwrap();
            let directory = origin.context.node().data_dir.join("parts");
            std::fs::remove_dir_all(&directory)?;
            let write = start_write(&cluster);
            sleep(Duration::from_millis(30)).await;
            if !is_lasting {
                std::fs::create_dir(&directory)?;
            }
            let result = timeout(Duration::from_secs(3), write).await??;
            ensure!(result.is_err() == is_lasting, "{result:?}");
            Ok(())
        });
    }
}

#[test]
fn concurrent_small_parts_share_their_writes_although_an_upload_is_cancelled() {
    run_without_publishers(async |cluster| {
        let origin = cluster.machines[0].origin.clone().unwrap();
        let bodies = Vec::from_iter((0..100).map(|index| format!("<batched part {index}>")));
        let mut staged = Vec::new();
        for body in &bodies {
            let bodies = vec![body.clone().into()];
            staged.push(origin.stage_parts(bodies, u64::MAX).await);
        }
        ensure!(origin.write_to_quorum(&staged[0]).now_or_never().is_none());
        try_join_all(staged[1..].iter().map(|part| origin.write_to_quorum(part))).await?;
        for body in &bodies[1..] {
            let machines = cluster.machines.iter();
            let holders =
                machines.filter(|machine| machine.disk.lock().has_synced_copy(body.as_bytes()));
            ensure!(holders.count() >= 2, "{body} has fewer than two copies");
        }
        sleep(Duration::from_millis(100)).await;
        for machine in &cluster.machines[1..] {
            let peer = machine.origin.as_ref().unwrap();
            let is_announced = |part: &&StagedParts| peer.parts.is_announced(part.parts[0].0);
            let request_count = staged.iter().filter(is_announced).count();
            ensure!(request_count == 1, "a peer got {request_count} requests");
        }
        Ok(())
    });
}

#[test]
fn hedged_upload_sends_its_bytes_only_to_a_peer_that_lacks_them() {
    const PART_BYTES: u64 = 10_000;
    run_without_publishers(async |mut cluster| {
        let body = vec![7; PART_BYTES as usize];
        let count_transfers = async |cluster: &Cluster, index: usize| {
            let origin = cluster.machines[index].origin.as_ref().unwrap();
            let staged = origin
                .stage_parts(vec![body.clone().into()], u64::MAX)
                .await;
            origin.write_to_quorum(&staged).await.unwrap();
            sleep(Duration::from_millis(100)).await;
            std::mem::take(&mut *cluster.network.request_bytes.lock()) / PART_BYTES
        };
        *cluster.network.request_bytes.lock() = 0;
        assert_eq!(count_transfers(&cluster, 0).await, 2);
        assert_eq!(count_transfers(&cluster, 1).await, 0);

        cluster.kill_origin(0).await;
        cluster.kill_origin(2).await;
        cluster.machines[2].disk.lock().restore_image(&Image::new());
        cluster.start_origin(2).await?;
        assert_eq!(count_transfers(&cluster, 1).await, 1);
        ensure!(cluster.machines[2].disk.lock().has_synced_copy(&body));
        Ok(())
    });
}

#[test]
fn hedged_upload_that_overtakes_the_first_copies_is_not_sent_again() {
    const PART_BYTES: u64 = 10_000;
    run_without_publishers(async |cluster| {
        let body = vec![7; PART_BYTES as usize];
        let [first, second, _] =
            (cluster.machines.each_ref()).map(|machine| machine.origin.clone().unwrap());
        first.stage_parts(vec![body.clone().into()], u64::MAX).await;
        let (checksum, server) = (
            Checksum::compute(&body),
            cluster.network.find_server(1).unwrap(),
        );
        let stalled_body = Body::from_stream(futures::stream::pending::<io::Result<Vec<u8>>>());
        let transfer = Request::put(format!("/v3/parts/{checksum}?pinned_until_ms=0"));
        tokio::spawn(server.replication.oneshot(transfer.body(stalled_body)?));
        sleep(Duration::from_millis(10)).await;
        *cluster.network.request_bytes.lock() = 0;
        *cluster.machines[0].max_job_delay.lock() = Duration::from_millis(30);
        let staged = second.stage_parts(vec![body.into()], u64::MAX).await;
        second.write_to_quorum(&staged).await?;
        sleep(Duration::from_millis(500)).await;
        ensure!(*cluster.network.request_bytes.lock() < PART_BYTES);
        Ok(())
    });
}

#[test]
fn segment_is_reported_as_lost_only_if_every_origin_lacks_it() {
    run_in_virtual_time(0, async |schedule| {
        let mut cluster = schedule.cluster;
        cluster.run_until(Duration::from_secs(3), |_| false).await?;
        cluster.publishers.killed.cancel();
        let part = cluster.acknowledged.iter().find(|it| it.stream == "first");
        let (msn, bytes) = part.map(|part| (part.msn, part.bytes.clone())).unwrap();
        for index in 0..3 {
            cluster.kill_origin(index).await;
            let machine = &cluster.machines[index];
            for entry in std::fs::read_dir(machine.get_data_directory().join("parts"))? {
                let path = entry?.path();
                let mut content = std::fs::read(&path)?;
                if is_part_file(&path)
                    && let Some(offset) = memchr::memmem::find(&content, &bytes)
                {
                    content[offset] ^= 1;
                    machine.disk.lock().overwrite_file(&path, content);
                }
            }
        }
        for index in 0..3 {
            cluster.start_origin(index).await?;
        }
        let fetch_status = async |cluster: &Cluster| {
            sleep(Duration::from_secs(10)).await;
            let request = Request::get(format!("/v1/streams/first/tracks/v0/segments/{msn}"));
            let response = cluster.send_request(0, &cluster.admin_token, request, String::new());
            response.await.ok().map(|(status, _)| status)
        };
        // The first read makes the stores forget their corrupt copies.
        fetch_status(&cluster).await;
        assert_eq!(fetch_status(&cluster).await, Some(StatusCode::GONE));
        cluster.kill_origin(2).await;
        let status = fetch_status(&cluster).await;
        assert_eq!(status, Some(StatusCode::SERVICE_UNAVAILABLE));
        Ok(())
    })
    .unwrap();
}

#[test]
fn rewind_does_not_wait_behind_a_refill() {
    run_in_virtual_time(0, async |schedule| {
        let mut cluster = schedule.cluster;
        cluster
            .run_until(Duration::from_secs(10), |_| false)
            .await?;
        cluster.kill_origin(0).await;
        cluster.machines[0].disk.lock().restore_image(&Image::new());
        *cluster.network.part_transfer_time.lock() = Duration::from_millis(100);
        cluster.start_origin(0).await?;
        sleep(Duration::from_secs(2)).await;
        let origin = cluster.machines[0].origin.clone().unwrap();
        ensure!(
            origin.metrics.missing_parts.get() > 50,
            "no refill is in progress"
        );
        let checksum = Checksum::compute(&cluster.acknowledged[0].bytes);
        let fetch = origin.fetch_from_peers(checksum, Urgency::Rewind);
        timeout(Duration::from_millis(200), fetch).await??;
        Ok(())
    })
    .unwrap();
}

#[test]
fn repair_prefers_the_peer_that_returns_parts_sooner() {
    run_in_virtual_time(0, async |mut schedule| {
        schedule
            .cluster
            .run_until(Duration::from_secs(3), |_| false)
            .await?;
        schedule.cut_routes(|route| route.to == 1 && route.method == Method::GET);
        let cluster = schedule.cluster;
        let origin = cluster.machines[0].origin.clone().unwrap();
        let fetch_all = async {
            for part in &cluster.acknowledged[..20] {
                origin
                    .fetch_from_peers(Checksum::compute(&part.bytes), Urgency::Bulk)
                    .await?;
            }
            anyhow::Ok(())
        };
        timeout(Duration::from_secs(2), fetch_all).await?
    })
    .unwrap();
}
