//! Scripted faults of the copies of one part.

use std::{io, time::Duration};

use anyhow::{Result, ensure};
use http::Method;
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use super::{cluster::Cluster, disk::Image, network::Route, schedule::run_in_virtual_time};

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
