//! A transient and a lasting I/O error at each call site of one origin, beside faults of all three.
//!
//! "Could not read" must mean neither "present" nor "absent". So the workload checks that a ready
//! origin has replaced its unreadable copies, and then makes that origin's copies the only ones.

use std::{collections::BTreeSet, fs, time::Duration};

use anyhow::{Context, Result, ensure};
use http::Method;
use livetier_store::Options;
use livetier_timeline::Checksum;
use rayon::prelude::*;

use super::{
    cluster::{Cluster, Loss, Machine},
    disk::{Image, is_part_file},
    error_injector::{CallSite, ErrorDuration},
    schedule::{Schedule, run_with_store_options},
    system_calls::{Call, run_on_disk},
};

/// The origin whose calls fail.
const FAULTY: usize = 0;
/// The origin that loses its disk.
const REPLACED: usize = 1;
/// The origin that lacks the newest parts at that time.
const LAGGING: usize = 2;
/// Files of a few parts, which are sealed soon, and compacted in several batches.
const STORE_OPTIONS: Options = Options {
    sync: true,
    max_bytes: Some(32 << 10),
    file_bytes: 2 << 10,
};
/// Longer than the pause of the scrub, plus the time for which a ready origin may lack a part.
const SCRUB_DURATION: Duration = Duration::from_secs(14);
/// Long enough for pins to expire, and for files to be compacted.
const COLLECTION_DURATION: Duration = Duration::from_secs(40);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn error_at_each_call_site_loses_no_part() {
    let sites = run_workload(None).unwrap();
    let calls = BTreeSet::from_iter(sites.iter().map(|site| (site.call, &site.file_kind[..])));
    println!("{} call sites", sites.len());
    for expected in [
        (Call::Read, "log/log.v2"),
        (Call::Read, "log/snapshot.v2"),
        (Call::Write, "log/log.v2"),
        (Call::Rename, "log/new-snapshot.v2"),
        (Call::ReadDirectory, "parts"),
        (Call::Read, "parts/N.v1.index"),
        (Call::Open, "parts/N.v1.parts"),
        (Call::Read, "parts/N.v1.parts"),
        (Call::Write, "parts/N.v1.parts"),
        (Call::Sync, "parts/N.v1.parts"),
        (Call::Stat, "parts/N.v1.parts"),
        (Call::Unlink, "parts/N.v1.parts"),
    ] {
        assert!(calls.contains(&expected), "no site has {expected:?}");
    }
    let errors = sites
        .iter()
        .flat_map(|site| ErrorDuration::ALL.map(|duration| (site.clone(), duration)));
    let failures: Vec<_> = Vec::from_iter(errors)
        .into_par_iter()
        .filter_map(|error| {
            let failure = run_workload(Some(error.clone())).err()?;
            Some(format!("{error:?}: {failure}"))
        })
        .collect();
    assert!(
        failures.is_empty(),
        "{} runs failed; {}",
        failures.len(),
        failures.join("\n")
    );
}

/// Returns the call sites that the faulty origin has reached. Up to `error`, all runs are equal.
fn run_workload(error: Option<(CallSite, ErrorDuration)>) -> Result<BTreeSet<CallSite>> {
    run_with_store_options(0, Some(STORE_OPTIONS), async |mut schedule| {
        let disk = schedule.cluster.machines[FAULTY].disk.clone();
        disk.lock().errors.visited_sites = Some(BTreeSet::new());
        disk.lock().errors.pending_errors.extend(error.clone());

        // The first repair opens a file that is older than the files of later uploads.
        schedule.cut_routes(|route| route.to == FAULTY && route.method == Method::PUT);
        run_for_parts(&mut schedule.cluster, 2).await?;
        run_for(&mut schedule.cluster, Duration::from_millis(300)).await?;
        schedule.cluster.network.cuts.lock().clear();
        run_for_parts(&mut schedule.cluster, 20).await?;
        check_unreadable_copies(&mut schedule.cluster).await?;
        lose_other_copies(&mut schedule).await?;
        check_recovery(&mut schedule.cluster).await?;

        let errors = &mut disk.lock().errors;
        ensure!(
            error.is_none() || errors.error_count > 0,
            "the site was not reached"
        );
        Ok(errors.visited_sites.take().unwrap())
    })
}

/// Lets the scrub and the collection run without uploads.
async fn check_unreadable_copies(cluster: &mut Cluster) -> Result<()> {
    cluster.publishers.pause_for(COLLECTION_DURATION);
    run_for(cluster, SCRUB_DURATION * 2).await?;
    let machine = &cluster.machines[FAULTY];
    for part in cluster.list_unexpired_parts() {
        ensure!(
            !machine.is_ready() || machine.disk.lock().has_readable_copy(&part.bytes),
            "a ready origin has no readable copy of part {}/{}",
            part.stream,
            part.msn
        );
    }
    run_for(cluster, COLLECTION_DURATION - SCRUB_DURATION * 2).await
}

/// Restarts the faulty origin while it has the only copies of some parts, one of them a repaired one.
async fn lose_other_copies(schedule: &mut Schedule) -> Result<()> {
    schedule.cut_routes(|route| route.to == LAGGING && route.method != Method::POST);
    let cluster = &mut schedule.cluster;
    run_for_parts(cluster, 12).await?;
    cluster.publishers.pause_for(Duration::from_secs(10));
    run_for(cluster, Duration::from_secs(1)).await?;
    cluster.check_all_copies()?;
    if let Some(bytes) = corrupt_newest_copy(cluster) {
        let has_copy = |cluster: &Cluster| {
            let disk = cluster.machines[FAULTY].disk.lock();
            disk.has_synced_copy(&bytes)
        };
        // Disks are lost one at a time, so the error ends if it prevents the repair.
        if !cluster.run_until(Duration::from_secs(3), has_copy).await? {
            cluster.machines[FAULTY].disk.lock().errors.clear_errors();
            ensure!(cluster.run_until(RECOVERY_TIMEOUT, has_copy).await?);
        }
    }
    // The caches in memory would still supply the bytes.
    for index in 0..3 {
        cluster.kill_origin(index).await;
    }
    cluster.loss = Some(Loss::Replaced { index: REPLACED });
    let disk = &cluster.machines[REPLACED].disk;
    disk.lock().restore_image(&Image::new());
    for index in 0..3 {
        cluster.start_origin(index).await?;
    }
    run_for(cluster, Duration::from_secs(3)).await
}

/// Changes one part that the lagging origin lacks, and has a read find that. Returns its bytes.
fn corrupt_newest_copy(cluster: &Cluster) -> Option<Vec<u8>> {
    let [machine, lagging] = [FAULTY, LAGGING].map(|index| &cluster.machines[index]);
    let origin = machine.origin.as_ref()?;
    let directory = origin.context.node().data_dir.join("parts");
    let paths = fs::read_dir(directory).ok()?.flatten();
    let paths = BTreeSet::from_iter(paths.map(|entry| entry.path()));
    let paths = paths.iter().rev().filter(|path| is_part_file(path));
    for (path, mut content) in paths.map(|path| (path, fs::read(path).unwrap())) {
        for part in cluster.list_unexpired_parts() {
            if part.stream != "expiring"
                && let Some(offset) = memchr::memmem::find(&content, &part.bytes)
                && !lagging.disk.lock().has_synced_copy(&part.bytes)
            {
                content[offset..][..part.bytes.len()].fill(0);
                machine.disk.lock().overwrite_file(path, content);
                let checksum = Checksum::compute(&part.bytes);
                let _ = run_on_disk(&machine.disk, || origin.parts.store.get(checksum));
                return Some(part.bytes.to_vec());
            }
        }
    }
    None
}

/// Once the error has ended, every origin must get every part without a further restart.
async fn check_recovery(cluster: &mut Cluster) -> Result<()> {
    cluster.heal_faults().await?;
    cluster.publishers.pause_for(Duration::ZERO);
    let part_count = cluster.acknowledged.len();
    let has_recovered = |cluster: &Cluster| {
        cluster.acknowledged.len() > part_count
            && cluster.machines.iter().all(Machine::is_ready)
            && cluster.audit_parts(part_count).is_ok()
    };
    let has_recovered = cluster.run_until(RECOVERY_TIMEOUT, has_recovered).await?;
    cluster.audit_parts(part_count).context("after the error")?;
    ensure!(has_recovered, "an origin is not ready after the error");
    Ok(())
}

async fn run_for(cluster: &mut Cluster, duration: Duration) -> Result<()> {
    let has_lost_parts = cluster.run_until(duration, Cluster::has_lost_parts).await?;
    ensure!(!has_lost_parts, "an origin counts a part as lost");
    Ok(())
}

/// Runs until `part_count` more acknowledgements, or for 3 s if the faults prevent them.
async fn run_for_parts(cluster: &mut Cluster, part_count: usize) -> Result<()> {
    let expected_count = cluster.acknowledged.len() + part_count;
    let has_parts = |cluster: &Cluster| cluster.acknowledged.len() >= expected_count;
    let result = cluster.run_until(Duration::from_secs(3), has_parts).await;
    result.map(drop)
}
