//! The repair and the deletion of parts after a recovery.

use std::time::Duration;

use anyhow::ensure;
use livetier_sequencer::Command;
use tokio::time::sleep;

use super::{RestoreKind, Run, STREAM, run_scenario};
use crate::log::Operation;

#[test]
fn origin_that_returns_to_an_earlier_clock_frees_the_parts_of_both_histories() {
    let scenario = async |run: &mut Run| {
        sleep(Duration::from_secs(150)).await;
        run.cluster.kill_origin(2).await;
        run.resume_cluster(0).await?;
        run.publish_parts(&[2]).await?;
        run.cluster.machines[2].process.pause_for(PAUSE_DURATION);
        (run.restore_disks(&[0, 1], 0, RestoreKind::CopyWithoutReboot)).await;
        run.force_recovery(&[0, 1]).await?;
        sleep(PAUSE_DURATION).await;
        run.resume_cluster(0).await?;
        let stream = STREAM.into();
        let deletion = Operation::Command(Command::DeleteStream { stream });
        run.get_origin(0).log.commit_operation(deletion).await?;
        sleep(Duration::from_secs(60)).await;
        let store = &run.get_origin(2).parts.store;
        let checksums = run.bodies.values().flatten();
        let stored_count = (checksums.filter(|&&checksum| store.contains(checksum))).count();
        ensure!(stored_count == 0, "{stored_count} parts remain");
        Ok(())
    };
    const PAUSE_DURATION: Duration = Duration::from_secs(10);
    run_scenario(1, scenario).unwrap();
}
