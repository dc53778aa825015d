//! The background scrub, and the deletion of parts that no record names.

use std::{collections::HashSet, sync::Arc, time::Duration};

use livetier_timeline::Checksum;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Origin;

const COLLECTION_INTERVAL: Duration = Duration::from_secs(4);
const RECONCILE_INTERVAL: Duration = Duration::from_secs(1);
const SCRUB_PAUSE: Duration = Duration::from_secs(10);
const SCRUB_BATCH_PARTS: usize = 8;
/// What a read costs in addition to its bytes. It limits the reads per second of small parts.
const SCRUB_OVERHEAD_BYTES: usize = 8 << 10;

/// Finds removed files and bad copies, which causes their repair.
pub(crate) async fn scrub_parts(origin: Arc<Origin>) {
    tokio::join!(reconcile_files(&origin), verify_all_parts(&origin));
}

async fn reconcile_files(origin: &Arc<Origin>) {
    loop {
        let result = origin.run_blocking(|origin| origin.parts.store.reconcile_files());
        if let Err(error) = result.await {
            tracing::warn!(%error, "cannot list the part files");
        }
        sleep(RECONCILE_INTERVAL).await;
    }
}

/// Reads and verifies every stored part, again and again. The newest come first, since they are the
/// most likely to lack a third copy.
async fn verify_all_parts(origin: &Arc<Origin>) {
    loop {
        let settings = origin.context.config().origin.clone();
        let mut bytes_per_s = settings.scrub_bytes_per_s;
        let checksums = origin
            .run_blocking(|origin| origin.parts.store.list_checksums())
            .await;
        for batch in checksums.rchunks(SCRUB_BATCH_PARTS) {
            let (start, batch) = (Instant::now(), batch.to_vec());
            let (total_bytes, is_intact) = origin
                .run_blocking(move |origin| verify_parts(origin, &batch))
                .await;
            if !is_intact {
                // Corruption is rarely confined to one part, so the remainder of the pass is urgent.
                bytes_per_s = bytes_per_s.max(settings.repair_bytes_per_s);
            }
            sleep_until(start + Duration::from_secs_f64(total_bytes as f64 / bytes_per_s as f64))
                .await;
        }
        sleep(SCRUB_PAUSE).await;
    }
}

/// Reclaims the space of expired parts, deleted streams and uploads that did not commit.
pub(crate) async fn collect_garbage(origin: Arc<Origin>) {
    // Pins are not stored. Those of the previous process expire no later than a new one would.
    let pinned_until_ms = origin.log.create_proposal_id().await.expires_at_ms;
    loop {
        sleep(COLLECTION_INTERVAL).await;
        let has_timeline = origin.log.read_state().cluster.is_some();
        if !has_timeline || origin.log.read_state().clock_ms <= pinned_until_ms {
            continue;
        }
        let collect = |origin: &Origin| {
            origin
                .parts
                .store
                .collect_garbage(|| list_live_parts(origin))
        };
        if let Err(error) = origin.run_blocking(collect).await {
            tracing::warn!(%error, "cannot reclaim disk space");
        }
    }
}

/// Returns the cost of reading `checksums` in bytes, and whether all of them are intact.
fn verify_parts(origin: &Origin, checksums: &[Checksum]) -> (usize, bool) {
    let (mut total_bytes, mut is_intact) = (checksums.len() * SCRUB_OVERHEAD_BYTES, true);
    for &checksum in checksums {
        match origin.read_stored_part(checksum) {
            Ok(bytes) => total_bytes += bytes.map_or(0, |bytes| bytes.len()),
            Err(_) => is_intact = false,
        }
    }
    (total_bytes, is_intact)
}

/// The pins are read first: a part whose pin has expired is in the state by then, or never.
fn list_live_parts(origin: &Origin) -> HashSet<Checksum> {
    let clock_ms = origin.log.read_state().clock_ms;
    let mut live = HashSet::from_iter(origin.parts.expire_pins(clock_ms));
    origin.visit_tracks(|parts| live.extend(parts.iter().map(|part| part.checksum)));
    live
}
