//! The background scrub, and the deletion of parts that no record names.

use std::{iter, mem, sync::Arc, time::Duration};

use livetier_store::ScanCursor;
use livetier_timeline::Checksum;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Origin, allocator::release_free_pages, log::MAX_QUORUM_TIMEOUT};

/// The shortest interval. That of a large store is longer.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(4);
const MIN_RELEASE_INTERVAL: Duration = Duration::from_secs(30);
const RECONCILE_INTERVAL: Duration = Duration::from_secs(1);
const SCRUB_PAUSE: Duration = Duration::from_secs(10);
/// One pass over the index lists this many parts, which take at least two minutes to verify.
const SCRUB_LIST_PARTS: usize = 1 << 18;
const SCRUB_BATCH_BYTES: usize = 1 << 20;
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
        let mut cursor = ScanCursor::default();
        loop {
            let list_parts = move |origin: &Origin| {
                let store = &origin.parts.store;
                (
                    store.list_older_parts(&mut cursor, SCRUB_LIST_PARTS),
                    cursor,
                )
            };
            let parts;
            (parts, cursor) = origin.run_blocking(list_parts).await;
            for (batch, total_bytes) in split_into_batches(&parts) {
                let start = Instant::now();
                let verify = move |origin: &Origin| verify_parts(origin, &batch);
                if !origin.run_blocking(verify).await {
                    // Corruption is rarely confined to one part, so the remainder of the pass is urgent.
                    bytes_per_s = bytes_per_s.max(settings.repair_bytes_per_s);
                }
                let duration = Duration::from_secs_f64(total_bytes as f64 / bytes_per_s as f64);
                sleep_until(start + duration).await;
            }
            if parts.len() < SCRUB_LIST_PARTS {
                break;
            }
        }
        sleep(SCRUB_PAUSE).await;
    }
}

/// Reclaims the space of expired parts, deleted streams and uploads that did not commit.
pub(crate) async fn collect_garbage(origin: Arc<Origin>) {
    // Pins are not stored. Those of the previous process expire no later than a new one would.
    let mut pinned_until_ms = origin.log.create_proposal_id().await.expires_at_ms;
    let mut previous_clock_ms = origin.log.read_state().clock_ms;
    let mut collected_at = Instant::now();
    loop {
        sleep(COLLECTION_INTERVAL).await;
        let (has_timeline, clock_ms) = {
            let state = origin.log.read_state();
            (state.cluster.is_some(), state.clock_ms)
        };
        if clock_ms < mem::replace(&mut previous_clock_ms, clock_ms) {
            pinned_until_ms = shorten_abandoned_pins(&origin).await;
        }
        let elapsed = collected_at.elapsed();
        let collect = move |origin: &Origin| {
            origin.parts.expire_pins(clock_ms);
            let store = &origin.parts.store;
            (has_timeline && clock_ms > pinned_until_ms && store.is_collection_due(elapsed))
                .then(|| store.collect_garbage(|| list_live_parts(origin)))
        };
        let Some(result) = origin.run_blocking(collect).await else {
            continue;
        };
        // The index of a large store frees blocks all over the heap as it changes.
        if elapsed >= MIN_RELEASE_INTERVAL {
            origin.run_blocking(|_| release_free_pages()).await;
        }
        collected_at = Instant::now();
        if let Err(error) = result {
            tracing::warn!(%error, "cannot reclaim disk space");
        }
    }
}

/// Ends the pins of a history that a recovery has replaced by one with an earlier clock, which may
/// not reach them for days. Returns when a new pin would expire.
async fn shorten_abandoned_pins(origin: &Origin) -> u64 {
    origin.log.wait_until_current().await;
    let expires_at_ms = origin.log.generate_proposal_id().expires_at_ms;
    // The margin covers the pins of the new history that have arrived since the read began.
    (origin.parts).shorten_pins(expires_at_ms + MAX_QUORUM_TIMEOUT.as_millis() as u64);
    expires_at_ms
}

/// Returns the checksums of each batch of the scrub, and the cost of reading them in bytes.
fn split_into_batches(parts: &[(Checksum, u32)]) -> impl Iterator<Item = (Vec<Checksum>, usize)> {
    let mut parts = parts.iter();
    iter::from_fn(move || {
        let (mut batch, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < SCRUB_BATCH_BYTES
            && let Some(&(checksum, length)) = parts.next()
        {
            batch.push(checksum);
            total_bytes += SCRUB_OVERHEAD_BYTES + length as usize;
        }
        (!batch.is_empty()).then_some((batch, total_bytes))
    })
}

/// Reads all of `checksums` in the order of their files, and returns whether they are intact.
fn verify_parts(origin: &Origin, checksums: &[Checksum]) -> bool {
    let is_corrupt = |checksum: &&Checksum| origin.read_stored_part(**checksum).is_err();
    checksums.iter().rev().filter(is_corrupt).count() == 0
}

/// The pins are read first: a part whose pin has expired is in the state by then, or never.
fn list_live_parts(origin: &Origin) -> impl Iterator<Item = Checksum> {
    let pinned = origin.parts.list_pinned_parts();
    let referenced = origin
        .iter_tracks()
        .flat_map(|track| track.list_checksums());
    pinned.into_iter().chain(referenced)
}
