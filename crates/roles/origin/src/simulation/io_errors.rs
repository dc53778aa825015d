//! A transient and a lasting I/O error at each call site of one origin, beside faults of all three.
//!
//! "Could not read" must mean neither "present" nor "absent". So the workload checks that a ready
//! origin has replaced its unreadable copies, and then makes that origin's copies the only ones.

use std::{collections::BTreeSet, fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::Router;
use bytes::Bytes;
use http::{Method, StatusCode};
use livetier_store::Options;
use livetier_timeline::Checksum;
use rayon::prelude::*;

use super::{
    cluster::{Cluster, Loss, Machine},
    disk::{Image, is_part_file},
    error_injector::{CallSite, ErrorDuration},
    schedule::run_with_store_options,
    system_calls::{Call, run_on_disk},
};

/// The origin whose calls fail.
const FAULTY: usize = 0;
/// The origin that loses its disk.
const REPLACED: usize = 1;
/// The origin that has no part until then.
const LAGGING: usize = 2;
/// Files of a few parts, which are sealed soon, and compacted in several batches.
const STORE_OPTIONS: Options = Options {
    sync: true,
    max_bytes: Some(32 << 10),
    file_bytes: 2 << 10,
    keeps_file_names: true,
};
/// Longer than the pause of the scrub, plus the time for which a ready origin may lack a part.
const SCRUB_DURATION: Duration = Duration::from_secs(14);
/// Long enough for pins to expire, and for files to be compacted.
const COLLECTION_DURATION: Duration = Duration::from_secs(40);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn error_at_each_call_site_loses_no_part() {
    let rewrite_calls = [Call::Write, Call::Sync, Call::Rename];
    check_call_sites(
        STORE_OPTIONS,
        &rewrite_calls.map(|call| (call, "parts/compaction.tmp")),
    );
}

/// An origin moves parts to other files when its disk is nearly full.
#[test]
fn error_at_each_call_site_with_moved_parts_loses_no_part() {
    let options = Options {
        keeps_file_names: false,
        ..STORE_OPTIONS
    };
    check_call_sites(options, &[(Call::Unlink, "parts/N.v3.parts")]);
}

fn check_call_sites(options: Options, compaction_calls: &[(Call, &str)]) {
    let [early_sites, idle_sites] =
        [false, true].map(|has_idle_period| run_workload(options, None, has_idle_period).unwrap());
    let sites = &early_sites | &idle_sites;
    let calls = BTreeSet::from_iter(sites.iter().map(|site| (site.call, &site.file_kind[..])));
    println!("{} call sites", sites.len());
    for expected in [
        (Call::Read, "log/log.v3"),
        (Call::Read, "log/snapshot.v3"),
        (Call::Write, "log/log.v3"),
        (Call::Rename, "log/new-snapshot.v3"),
        (Call::ReadDirectory, "parts"),
        (Call::Read, "parts/N.v3.index"),
        (Call::Open, "parts/N.v3.parts"),
        (Call::Read, "parts/N.v3.parts"),
        (Call::Write, "parts/N.v3.parts"),
        (Call::Sync, "parts/N.v3.parts"),
        (Call::Stat, "parts/N.v3.parts"),
    ]
    .iter()
    .chain(compaction_calls)
    {
        assert!(calls.contains(expected), "no site has {expected:?}");
    }
    let errors = sites
        .iter()
        .flat_map(|site| ErrorDuration::ALL.map(|duration| (site.clone(), duration)));
    let failures: Vec<_> = Vec::from_iter(errors)
        .into_par_iter()
        .filter_map(|error| {
            // The idle period takes most of the time, and matters only to the scrub and the collection.
            let (site, _) = &error;
            let is_part_read =
                matches!(site.call, Call::Open | Call::Read) && site.file_kind.ends_with(".parts");
            let has_idle_period =
                !early_sites.contains(site) || (is_part_read && idle_sites.contains(site));
            let failure = run_workload(options, Some(error.clone()), has_idle_period).err()?;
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
fn run_workload(
    options: Options,
    error: Option<(CallSite, ErrorDuration)>,
    has_idle_period: bool,
) -> Result<BTreeSet<CallSite>> {
    run_with_store_options(0, Some(options), async |mut schedule| {
        let disk = schedule.cluster.machines[FAULTY].disk.clone();
        disk.lock().errors.visited_sites = Some(BTreeSet::new());
        disk.lock().errors.pending_errors.extend(error.clone());

        // The lagging origin gets no bytes, neither from its peers nor from a publisher.
        schedule.cut_routes(|route| route.to == LAGGING && route.method != Method::POST);
        if let Some(server) = &mut schedule.cluster.network.servers.lock()[LAGGING] {
            server.ingest = Router::new().fallback(StatusCode::SERVICE_UNAVAILABLE);
        }
        let cluster = &mut schedule.cluster;
        run_for_parts(cluster, 24).await?;
        if has_idle_period {
            check_unreadable_copies(cluster).await?;
        }
        // The second replacement goes to a file that is older than that of the corrupt copy.
        repair_corrupt_copy(cluster).await?;
        run_for_parts(cluster, 24).await?;
        cluster.publishers.pause_for(Duration::from_secs(4));
        let stale_index = repair_corrupt_copy(cluster).await?;
        // The caches in memory would still supply the bytes.
        for index in 0..3 {
            cluster.kill_origin(index).await;
        }
        // Index files are not synced, so an update can be lost.
        if let Some((path, bytes)) = stale_index {
            fs::write(path, bytes)?;
        }
        disk.lock().errors.pending_errors = Vec::from_iter(error.clone());
        lose_other_copies(cluster).await?;
        let sites = disk.lock().errors.visited_sites.take().unwrap();
        check_recovery(cluster).await?;

        ensure!(
            error.is_none() || disk.lock().errors.error_count > 0,
            "the site was not reached"
        );
        Ok(sites)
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

/// Starts the origins while the faulty one has the only copy of each part.
async fn lose_other_copies(cluster: &mut Cluster) -> Result<()> {
    cluster.check_all_copies()?;
    cluster.loss = Some(Loss::Replaced { index: REPLACED });
    let disk = &cluster.machines[REPLACED].disk;
    disk.lock().restore_image(&Image::new());
    cluster.network.cuts.lock().clear();
    for index in 0..3 {
        cluster.start_origin(index).await?;
    }
    run_for(cluster, Duration::from_secs(3)).await?;
    let origin = cluster.machines[FAULTY].origin.clone().unwrap();
    if origin.parts.store.has_unloaded_files() {
        cluster.publishers.pause_for(COLLECTION_DURATION);
        run_for(cluster, COLLECTION_DURATION).await?;
    }
    Ok(())
}

/// Corrupts a part of the newest sealed file, and waits for its repair. Returns the path of that
/// file's index, and its previous content.
async fn repair_corrupt_copy(cluster: &mut Cluster) -> Result<Option<(PathBuf, Vec<u8>)>> {
    let Some((path, offset, bytes)) = find_sealed_part(cluster) else {
        return Ok(None);
    };
    let (machine, index_path) = (&cluster.machines[FAULTY], path.with_extension("index"));
    let (mut content, index) = (fs::read(&path)?, fs::read(&index_path)?);
    content[offset..][..bytes.len()].fill(0);
    machine.disk.lock().overwrite_file(&path, content);
    let (disk, origin) = (machine.disk.clone(), machine.origin.clone().unwrap());
    let _ = run_on_disk(&disk, || origin.parts.store.get(Checksum::compute(&bytes)));
    let has_copy = |_: &Cluster| disk.lock().has_synced_copy(&bytes);
    cluster.loss = Some(Loss::Corrupted { scrubbed_at: None });
    // Disks are lost one at a time, so the error ends if it prevents the repair.
    if !cluster.run_until(Duration::from_secs(3), has_copy).await? {
        disk.lock().errors.clear_errors();
        let is_repaired = cluster.run_until(RECOVERY_TIMEOUT, has_copy).await?;
        ensure!(is_repaired, "a corrupt copy is not replaced");
    }
    cluster.loss = None;
    Ok(Some((index_path, index)))
}

/// Returns the file, the offset and the bytes of an acknowledged part that does not expire.
fn find_sealed_part(cluster: &Cluster) -> Option<(PathBuf, usize, Bytes)> {
    let origin = cluster.machines[FAULTY].origin.as_ref()?;
    let entries = fs::read_dir(origin.context.node().data_dir.join("parts")).ok()?;
    let paths = BTreeSet::from_iter(entries.flatten().map(|entry| entry.path()));
    let is_sealed = |path: &PathBuf| {
        is_part_file(path)
            && fs::read(path.with_extension("index")).is_ok_and(|index| !index.is_empty())
    };
    paths.into_iter().rev().filter(is_sealed).find_map(|path| {
        let content = fs::read(&path).unwrap();
        let mut parts = (cluster.acknowledged.iter()).filter(|part| part.stream != "expiring");
        parts.find_map(|part| {
            let offset = memchr::memmem::find(&content, &part.bytes)?;
            Some((path.clone(), offset, part.bytes.clone()))
        })
    })
}

/// Once the error has ended, every origin must get every part without a further restart.
async fn check_recovery(cluster: &mut Cluster) -> Result<()> {
    cluster.heal_faults().await?;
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
