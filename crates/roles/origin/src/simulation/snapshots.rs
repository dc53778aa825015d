//! The snapshot file of a running origin.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use livetier_consensus::Phase;

use super::{
    cluster::{Cluster, Loss, Machine},
    disk::Image,
    schedule::run_in_virtual_time,
};

const DURATION: Duration = Duration::from_secs(30);

#[test]
fn parts_leave_room_for_a_second_snapshot() {
    run_in_virtual_time(0, async |mut schedule| {
        let origin = schedule.cluster.machines[0].origin.clone().unwrap();
        let path = origin.context.node().data_dir.join("log/snapshot.v3");
        schedule.cluster.run_until(DURATION, |_| false).await?;
        let (reserve, length) = (
            origin.parts.store.get_log_reserve(),
            fs::metadata(path)?.len(),
        );
        ensure!(
            reserve.abs_diff(length) < length / 10,
            "{reserve} bytes for a snapshot of {length}"
        );
        Ok(())
    })
    .unwrap();
}

#[test]
fn deleted_snapshot_is_written_again() {
    run_in_virtual_time(0, async |mut schedule| {
        let origin = schedule.cluster.machines[0].origin.clone().unwrap();
        let path = origin.context.node().data_dir.join("log/snapshot.v3");
        schedule
            .cluster
            .run_until(DURATION, |_| path.exists())
            .await?;
        schedule.cluster.publishers.killed.cancel();
        fs::remove_file(&path)?;
        let has_recovered = |cluster: &Cluster| path.exists() && cluster.machines[0].is_ready();
        ensure!(
            schedule
                .cluster
                .run_until(Duration::from_secs(2), has_recovered)
                .await?
        );
        Ok(())
    })
    .unwrap();
}

/// Returns the page files of the origin `index`, which must be running.
fn list_page_files(cluster: &Cluster, index: usize) -> Vec<PathBuf> {
    let origin = cluster.machines[index].origin.as_ref().unwrap();
    let entries = fs::read_dir(origin.context.node().data_dir.join("log")).unwrap();
    let entries = entries.map(Result::unwrap);
    let page_files =
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("pages-"));
    page_files.map(|entry| entry.path()).collect()
}

#[test]
fn packed_pages_outlast_a_power_cut_and_are_replaced_from_a_peer() {
    run_in_virtual_time(0, async |mut schedule| {
        let has_pages =
            |cluster: &Cluster| (0..3).all(|index| list_page_files(cluster, index).len() > 2);
        let check_recovery = async |cluster: &mut Cluster| {
            cluster.heal_faults().await?;
            let is_ready = |cluster: &Cluster| cluster.machines.iter().all(Machine::is_ready);
            let part_count = cluster.acknowledged.len();
            cluster.run_until(Duration::from_secs(3), |_| false).await?;
            ensure!(cluster.run_until(DURATION, is_ready).await?);
            cluster.audit_parts(part_count)
        };
        ensure!(schedule.cluster.run_until(5 * DURATION, has_pages).await?);
        for index in 0..3 {
            schedule.cut_power(index).await?;
        }
        let cluster = &mut schedule.cluster;
        check_recovery(cluster).await?;

        // The origin falls behind the log, and needs only the peer's later pages.
        cluster.kill_origin(0).await;
        cluster.run_until(DURATION, |_| false).await?;
        check_recovery(cluster).await?;

        let path = list_page_files(cluster, 1).remove(0);
        cluster.kill_origin(1).await;
        cluster.machines[1]
            .disk
            .lock()
            .overwrite_file(&path, vec![0; 100]);
        check_recovery(cluster).await?;

        cluster.kill_origin(2).await;
        cluster.loss = Some(Loss::Replaced { index: 2 });
        cluster.machines[2].disk.lock().restore_image(&Image::new());
        check_recovery(cluster).await?;
        ensure!(!list_page_files(cluster, 2).is_empty());
        Ok(())
    })
    .unwrap();
}

/// Erases each file of `log/` whose name begins with `prefix`, from its first checksum on. No parity
/// can restore that. The log has none, and loses only the start of its first frame.
fn corrupt_files(machine: &Machine, prefix: &str) -> Result<()> {
    for entry in fs::read_dir(machine.get_data_directory().join("log"))? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(prefix) {
            let mut bytes = fs::read(entry.path())?;
            let end = if prefix == "log." { 16 } else { bytes.len() };
            bytes[8..end].fill(0);
            machine.disk.lock().overwrite_file(&entry.path(), bytes);
        }
    }
    Ok(())
}

#[test]
fn corrupt_files_of_the_log_are_written_again_before_a_restart() {
    run_in_virtual_time(0, async |mut schedule| {
        let cluster = &mut schedule.cluster;
        let has_pages =
            |cluster: &Cluster| (0..3).all(|index| !list_page_files(cluster, index).is_empty());
        // By then the streams with long windows have packed pages.
        cluster.run_until(2 * DURATION, |_| false).await?;
        ensure!(has_pages(cluster));
        cluster.publishers.killed.cancel();
        for prefix in ["pages-", "snapshot", "log."] {
            for machine in &cluster.machines {
                corrupt_files(machine, prefix)?;
            }
            cluster.run_until(DURATION / 2, |_| false).await?;
            for index in 0..3 {
                cluster.kill_origin(index).await;
            }
            cluster.heal_faults().await?;
            let is_ready = |cluster: &Cluster| cluster.machines.iter().all(Machine::is_ready);
            ensure!(cluster.run_until(DURATION, is_ready).await?, "{prefix}");
            cluster.audit_parts(cluster.acknowledged.len())?;
        }
        Ok(())
    })
    .unwrap();
}

#[test]
fn origin_without_a_readable_log_forms_no_new_cluster_and_keeps_its_files() {
    for prefixes in [&["snapshot"][..], &["snapshot", "log."]] {
        run_in_virtual_time(0, async |mut schedule| {
            let cluster = &mut schedule.cluster;
            cluster.run_until(DURATION, |_| false).await?;
            cluster.publishers.killed.cancel();
            cluster.run_until(DURATION / 10, |_| false).await?;
            for index in 0..3 {
                cluster.kill_origin(index).await;
            }
            let [survivor, lost @ ..] = &cluster.machines;
            (lost.iter()).for_each(|machine| machine.disk.lock().restore_image(&Image::new()));
            (prefixes.iter()).try_for_each(|prefix| corrupt_files(survivor, prefix))?;
            let paths = ["log/log.v3", "log/snapshot.v3"]
                .map(|name| survivor.get_data_directory().join(name));
            let read_files = || paths.each_ref().map(|path| fs::read(path).ok());
            let expected = read_files();
            cluster.heal_faults().await?;
            for _ in 0..2 {
                cluster.run_until(DURATION, |_| false).await?;
                for origin in cluster.machines.iter().flat_map(|machine| &machine.origin) {
                    ensure!(origin.log.get_status().phase == Phase::MajorityLost);
                    origin.log.force_recovery(Vec::new()).await;
                }
            }
            ensure!(read_files() == expected);
            Ok(())
        })
        .unwrap();
    }
}
