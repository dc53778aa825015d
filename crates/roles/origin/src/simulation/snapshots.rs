//! The snapshot file of a running origin.

use std::{fs, time::Duration};

use anyhow::ensure;

use super::{cluster::Cluster, schedule::run_in_virtual_time};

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
