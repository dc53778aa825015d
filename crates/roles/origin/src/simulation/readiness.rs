//! Faults during which an origin hears its leader, and yet must not be ready or take uploads.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http::Method;

use super::{
    cluster::{Cluster, Machine},
    schedule::run_in_virtual_time,
};

const TIMEOUT: Duration = Duration::from_secs(5);

async fn find_ready_follower(cluster: &mut Cluster) -> Result<usize> {
    let are_all_ready = |cluster: &Cluster| cluster.machines.iter().all(Machine::is_ready);
    ensure!(cluster.run_until(TIMEOUT, are_all_ready).await?);
    Ok((cluster.find_leader().context("no origin leads")? + 1) % 3)
}

#[test]
fn follower_that_cannot_reach_its_peers_is_not_ready() {
    run_in_virtual_time(0, async |mut schedule| {
        schedule.cluster.publishers.killed.cancel();
        let index = find_ready_follower(&mut schedule.cluster).await?;
        schedule.cut_routes(|route| route.from == index);
        let is_unready = |cluster: &Cluster| !cluster.machines[index].is_ready();
        ensure!(schedule.cluster.run_until(TIMEOUT, is_unready).await?);
        Ok(())
    })
    .unwrap();
}

#[test]
fn follower_that_returns_from_a_partition_is_not_ready_without_the_parts() {
    run_in_virtual_time(0, async |mut schedule| {
        let index = find_ready_follower(&mut schedule.cluster).await?;
        schedule.cut_routes(|route| route.from == index || route.to == index);
        let cluster = &mut schedule.cluster;
        cluster.run_until(TIMEOUT, |_| false).await?;
        cluster
            .network
            .cuts
            .lock()
            .retain(|route| route.method != Method::POST);
        let is_ready = |cluster: &Cluster| cluster.machines[index].is_ready();
        ensure!(!cluster.run_until(TIMEOUT, is_ready).await?);
        cluster.heal_faults().await?;
        ensure!(cluster.run_until(TIMEOUT, is_ready).await?);
        Ok(())
    })
    .unwrap();
}

#[test]
fn caches_get_time_to_report_a_restore_only_after_a_reboot() {
    run_in_virtual_time(0, async |mut schedule| {
        let cluster = &mut schedule.cluster;
        for has_rebooted in [false, true] {
            find_ready_follower(cluster).await?;
            for index in 0..3 {
                cluster.kill_origin(index).await;
                if has_rebooted {
                    cluster.machines[index].clear_memory();
                }
            }
            cluster.run_until(TIMEOUT, |_| false).await?;
            let part_count = cluster.acknowledged.len();
            cluster.heal_faults().await?;
            let has_advanced = |cluster: &Cluster| cluster.acknowledged.len() > part_count;
            ensure!(
                cluster
                    .run_until(Duration::from_secs(2), has_advanced)
                    .await?
                    != has_rebooted
            );
            ensure!(cluster.run_until(TIMEOUT, has_advanced).await?);
        }
        Ok(())
    })
    .unwrap();
}

#[test]
fn follower_that_cannot_write_its_log_is_not_ready() {
    run_in_virtual_time(0, async |mut schedule| {
        schedule.cluster.publishers.killed.cancel();
        let index = find_ready_follower(&mut schedule.cluster).await?;
        schedule.cluster.machines[index].disk.lock().is_sync_failing = true;
        let is_unready = |cluster: &Cluster| !cluster.machines[index].is_ready();
        ensure!(schedule.cluster.run_until(TIMEOUT, is_unready).await?);
        Ok(())
    })
    .unwrap();
}

#[test]
fn leader_whose_log_cannot_commit_is_not_ready() {
    run_in_virtual_time(0, async |mut schedule| {
        let cluster = &mut schedule.cluster;
        cluster.publishers.killed.cancel();
        let follower = find_ready_follower(cluster).await?;
        for index in [follower, (follower + 1) % 3] {
            cluster.machines[index].disk.lock().is_sync_failing = true;
        }
        let is_none_ready = |cluster: &Cluster| !cluster.machines.iter().any(Machine::is_ready);
        ensure!(cluster.run_until(2 * TIMEOUT, is_none_ready).await?);
        cluster.heal_faults().await?;
        find_ready_follower(cluster).await.map(drop)
    })
    .unwrap();
}
