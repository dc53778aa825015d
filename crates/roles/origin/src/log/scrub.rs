//! Verifies the files of the log in the background. A page file is otherwise read only at a start.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use crate::Origin;

const SCRUB_PAUSE: Duration = Duration::from_secs(10);

/// It begins once the state is current, so that no older state replaces a corrupt snapshot.
pub(crate) async fn scrub_log_files(origin: Arc<Origin>) {
    origin.log.wait_until_synchronized().await;
    let Some(disk) = origin.log.disk.upgrade() else {
        return;
    };
    loop {
        sleep(SCRUB_PAUSE).await;
        let bytes_per_s = origin.context.config().origin.scrub_bytes_per_s;
        let listed_disk = disk.clone();
        for file in origin.run_blocking(move |_| listed_disk.list_files()).await {
            let disk = disk.clone();
            let length = origin.run_blocking(move |_| disk.verify_file(file)).await;
            sleep(Duration::from_secs_f64(length as f64 / bytes_per_s as f64)).await;
        }
    }
}
