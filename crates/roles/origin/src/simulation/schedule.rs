//! Random fault schedules: durability during the faults, and full repair after them.

use std::{
    collections::BTreeSet,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use livetier_store::Options;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::runtime::Builder;

use super::{
    cluster::{Cluster, Loss, Machine},
    disk::{Image, is_part_file},
    error_injector::ErrorDuration,
    network::{METHODS, Route},
    publisher::STREAMS,
    sites::SITE_DELAYS_MS,
};

const FAULT_COUNT: usize = 80;
/// Longer than a pause, and than two passes of the scrub.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for pins to expire, and for files to be compacted.
const QUIET_DURATION: Duration = Duration::from_secs(40);

/// An assumption that a run breaks on purpose, to show that the checks notice.
#[derive(Clone, Copy, PartialEq)]
pub enum Defect {
    IneffectivePartFsync,
    LossOfAllPartFiles,
}

#[derive(Debug, PartialEq)]
pub struct Summary {
    pub part_count: usize,
    pub loss_count: usize,
    /// Covers the order and the values of the acknowledgements.
    history_hash: u64,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Heal,
    HealAndWait,
    Kill,
    Restart,
    CutPower,
    CutPowerDuringFsync,
    CutAllPower,
    EmptyDisk,
    OldDisk,
    CorruptDisk,
    Pause,
    CutRoute,
    CutLink,
    IsolateOrigin,
    /// The origin takes part in the log, but gets no bytes.
    CutPartTransfers,
    FailFsync,
    SlowDisk,
    SlowNetwork,
    /// Some call sites get a transient or a lasting I/O error.
    FailCalls,
}

/// Each run scales these weights at random, so that runs differ in kind as well as in order.
const FAULT_WEIGHTS: [(Fault, u32); 17] = [
    (Fault::HealAndWait, 1),
    (Fault::Kill, 3),
    (Fault::Restart, 6),
    (Fault::CutPower, 6),
    (Fault::CutPowerDuringFsync, 6),
    (Fault::CutAllPower, 3),
    (Fault::EmptyDisk, 15),
    (Fault::OldDisk, 15),
    (Fault::CorruptDisk, 3),
    (Fault::Pause, 6),
    (Fault::CutRoute, 12),
    (Fault::CutLink, 6),
    (Fault::IsolateOrigin, 6),
    (Fault::CutPartTransfers, 12),
    (Fault::FailFsync, 6),
    (Fault::SlowDisk, 9),
    (Fault::SlowNetwork, 3),
];

pub struct Schedule {
    pub cluster: Cluster,
    random: StdRng,
    loss_count: usize,
}

pub fn run_schedule(seed: u64, defect: Option<Defect>) -> Result<Summary> {
    run_in_virtual_time(seed, async |mut schedule| {
        for machine in &schedule.cluster.machines {
            machine.disk.lock().ignores_part_syncs = defect == Some(Defect::IneffectivePartFsync);
        }
        schedule.inject_faults(&[]).await?;
        for index in (0..3).filter(|_| defect == Some(Defect::LossOfAllPartFiles)) {
            schedule
                .edit_disk(index, |image, _| {
                    image.retain(|path, _| !is_part_file(path))
                })
                .await?;
        }
        schedule.check_recovery().await
    })
}

/// Like [`run_schedule`], with the origins in three sites.
pub fn run_schedule_across_sites(seed: u64) -> Result<Summary> {
    run_in_virtual_time(seed, async |mut schedule| {
        *schedule.cluster.network.site_delays_ms.lock() = SITE_DELAYS_MS;
        schedule.inject_faults(&[]).await?;
        schedule.check_recovery().await
    })
}

/// Like [`run_schedule`], with I/O errors on all origins in addition. Returns their number.
pub fn run_schedule_with_io_errors(seed: u64) -> Result<usize> {
    run_in_virtual_time(seed, async |mut schedule| {
        let disks = (schedule.cluster.machines.each_ref()).map(|machine| machine.disk.clone());
        for disk in &disks {
            disk.lock().errors.visited_sites = Some(BTreeSet::new());
        }
        schedule.inject_faults(&[(Fault::FailCalls, 80)]).await?;
        schedule.check_recovery().await?;
        Ok(disks
            .iter()
            .map(|disk| disk.lock().errors.error_count)
            .sum())
    })
}

/// Lets proposals commit after several garbage collections, when their publishers have gone. In a
/// random schedule, retries would store the bytes again.
pub fn run_late_commit(seed: u64) -> Result<()> {
    run_in_virtual_time(seed, async |mut schedule| {
        schedule
            .cluster
            .run_until(QUIET_DURATION, |_| false)
            .await?;
        let leader = schedule.cluster.find_leader().context("no origin leads")?;
        schedule.cut_routes(|route| route.method == METHODS[0] && route.from != leader);
        let cluster = &mut schedule.cluster;
        cluster.run_until(Duration::from_secs(1), |_| false).await?;
        cluster.publishers.killed.cancel();
        cluster.run_until(QUIET_DURATION, |_| false).await?;
        // The caches in memory would still supply the bytes.
        for index in 0..3 {
            cluster.kill_origin(index).await;
        }
        cluster.heal_faults().await?;
        let has_lost_parts = cluster.run_until(Duration::from_secs(5), Cluster::has_lost_parts);
        ensure!(
            !has_lost_parts.await?,
            "a part was committed without its bytes"
        );
        Ok(())
    })
}

pub fn run_in_virtual_time<T>(
    seed: u64,
    run: impl AsyncFnOnce(Schedule) -> Result<T>,
) -> Result<T> {
    run_with_store_options(seed, None, run)
}

pub fn run_with_store_options<T>(
    seed: u64,
    options: Option<Options>,
    run: impl AsyncFnOnce(Schedule) -> Result<T>,
) -> Result<T> {
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()?;
    let result = runtime.block_on(async {
        let schedule = Schedule {
            cluster: Cluster::start(seed, directory.path(), options).await?,
            random: StdRng::seed_from_u64(!seed),
            loss_count: 0,
        };
        run(schedule).await
    });
    result.map_err(|error| anyhow!("{error:#}"))
}

impl Schedule {
    async fn inject_faults(&mut self, extra_weights: &[(Fault, u32)]) -> Result<()> {
        let weights =
            FAULT_WEIGHTS.map(|(fault, weight)| (fault, weight * self.random.random_range(0..3)));
        let weights = [&weights[..], &[(Fault::Heal, 40)], extra_weights].concat();
        for index in 0..FAULT_COUNT {
            let (fault, _) = *weights.choose_weighted(&mut self.random, |(_, weight)| *weight)?;
            let describe = || format!("after fault {index}, {fault:?}");
            self.inject_fault(fault).await.with_context(describe)?;
            self.run_until_next_fault().await.with_context(describe)?;
        }
        Ok(())
    }

    /// Often stops at an acknowledgement or at the end of a refill, so that the next fault hits it.
    async fn run_until_next_fault(&mut self) -> Result<()> {
        let machine = &mut self.cluster.machines[self.random.random_range(0..3)];
        let backup = machine.disk.lock().create_crash_image(&mut self.random);
        machine.backups.push(backup);
        let duration = self.choose_duration(&[20, 300, 1000, 2000]);
        let get_progress = |cluster: &Cluster| (cluster.acknowledged.len(), cluster.loss.is_some());
        let mut progress = get_progress(&self.cluster);
        let should_stop = |cluster: &Cluster| {
            std::mem::replace(&mut progress, get_progress(cluster)) != progress
                && self.random.random_bool(0.1)
        };
        self.cluster
            .run_until(duration, should_stop)
            .await
            .map(drop)
    }

    async fn inject_fault(&mut self, fault: Fault) -> Result<()> {
        let index = self.random.random_range(0..3);
        let peer = (index + self.random.random_range(1..3)) % 3;
        match fault {
            Fault::Heal => self.cluster.heal_faults().await?,
            Fault::HealAndWait => {
                self.cluster.heal_faults().await?;
                let part_count = self.cluster.acknowledged.len();
                self.cluster.run_until(QUIET_DURATION, |_| false).await?;
                // A power cut that was due has stopped its origin.
                if (0..3).all(|index| self.cluster.network.find_server(index).is_some()) {
                    self.cluster.audit_parts(part_count)?;
                }
                self.cluster.check_all_copies()?;
            }
            Fault::Kill => self.cluster.kill_origin(index).await,
            Fault::Restart => {
                self.cluster.kill_origin(index).await;
                self.cluster.start_origin(index).await?;
            }
            Fault::CutPower => self.cut_power(index).await?,
            Fault::CutPowerDuringFsync => {
                let machine = &self.cluster.machines[index];
                machine.disk.lock().power_cut = Some(machine.process.killed.clone());
            }
            Fault::CutAllPower => {
                let machines = self.cluster.machines.iter();
                machines.for_each(|machine| machine.process.killed.cancel());
                for index in 0..3 {
                    self.cut_power(index).await?;
                }
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::CorruptDisk => {
                self.lose_disk(index, fault).await?
            }
            Fault::Pause => {
                let duration = self.choose_duration(&[300, 3000, 3000, 30_000]);
                self.cluster.machines[index].process.pause_for(duration);
            }
            Fault::CutRoute => {
                let method = METHODS.choose(&mut self.random).unwrap().clone();
                self.cut_routes(|route| {
                    (route.from, route.to) == (index, peer) && route.method == method
                });
            }
            Fault::CutLink => self.cut_routes(|route| route.from != peer && route.to != peer),
            Fault::IsolateOrigin => {
                self.cut_routes(|route| route.from == index || route.to == index)
            }
            Fault::CutPartTransfers => {
                self.cut_routes(|route| route.to == index && route.method != METHODS[0])
            }
            Fault::FailFsync => self.cluster.machines[index].disk.lock().is_sync_failing = true,
            Fault::FailCalls => {
                let errors = &mut self.cluster.machines[index].disk.lock().errors;
                let sites = Vec::from_iter(errors.visited_sites.iter().flatten());
                for &site in sites.sample(&mut self.random, 4) {
                    let duration = *ErrorDuration::ALL.choose(&mut self.random).unwrap();
                    errors.pending_errors.push((site.clone(), duration));
                }
            }
            Fault::SlowDisk => {
                let delay = self.choose_duration(&[50, 400, 3000]);
                *self.cluster.machines[index].max_job_delay.lock() = delay;
            }
            Fault::SlowNetwork => {
                *self.cluster.network.max_delay.lock() = self.choose_duration(&[80])
            }
        }
        Ok(())
    }

    /// Disks are lost one at a time, so an earlier loss is first given time to end.
    async fn lose_disk(&mut self, index: usize, fault: Fault) -> Result<()> {
        if self.cluster.loss.is_some() {
            let duration = self.choose_duration(&[2000]);
            if !self
                .cluster
                .run_until(duration, |cluster| cluster.loss.is_none())
                .await?
            {
                return Ok(());
            }
        }
        self.cluster.check_all_copies()?;
        self.loss_count += 1;
        self.cluster.loss = Some(match fault {
            Fault::CorruptDisk => Loss::Corrupted { scrubbed_at: None },
            _ => Loss::Replaced { index },
        });
        if self.random.random() {
            self.cluster.machines[index].clear_memory();
        }
        let backup = self.cluster.machines[index]
            .backups
            .choose(&mut self.random)
            .cloned();
        self.edit_disk(index, |image, random| match fault {
            Fault::EmptyDisk => image.clear(),
            Fault::OldDisk => *image = backup.unwrap(),
            _ => corrupt_image(image, random),
        })
        .await
    }

    pub async fn cut_power(&mut self, index: usize) -> Result<()> {
        self.cluster.machines[index].clear_memory();
        self.edit_disk(index, |_, _| {}).await
    }

    /// Ingest must resume while one origin is down and the processes of the others restart.
    async fn restart_with_peer_down(&mut self) -> Result<()> {
        let is_ready = |cluster: &Cluster| cluster.machines.iter().all(Machine::is_ready);
        ensure!(
            self.cluster.run_until(RECOVERY_TIMEOUT, is_ready).await?,
            "an origin is not ready"
        );
        let lost = self.random.random_range(0..3);
        self.cluster.kill_origin(lost).await;
        for _ in 0..3 {
            self.run_until_next_fault().await?;
            let index = (lost + self.random.random_range(1..3)) % 3;
            self.cluster.kill_origin(index).await;
            self.cluster.start_origin(index).await?;
        }
        self.wait_for_progress()
            .await
            .context("with one origin down")?;
        self.cluster.heal_faults().await
    }

    async fn wait_for_progress(&mut self) -> Result<()> {
        let part_count = self.cluster.acknowledged.len();
        let has_recovered = |cluster: &Cluster| {
            let new_parts = &cluster.acknowledged[part_count..];
            let has_advanced =
                |(name, _): &(&str, _)| new_parts.iter().any(|part| part.stream == *name);
            cluster.loss.is_none() && STREAMS.iter().all(has_advanced)
        };
        ensure!(
            self.cluster
                .run_until(RECOVERY_TIMEOUT, has_recovered)
                .await?,
            "no refill or no progress within {RECOVERY_TIMEOUT:?} after the last fault"
        );
        Ok(())
    }

    /// Drops the unsynced writes of origin `index`, applies `edit` to its files, and starts it again.
    async fn edit_disk(
        &mut self,
        index: usize,
        edit: impl FnOnce(&mut Image, &mut StdRng),
    ) -> Result<()> {
        self.cluster.kill_origin(index).await;
        let disk = self.cluster.machines[index].disk.clone();
        let mut image = disk.lock().create_crash_image(&mut self.random);
        edit(&mut image, &mut self.random);
        disk.lock().restore_image(&image);
        self.cluster.start_origin(index).await
    }

    pub fn cut_routes(&self, is_cut: impl Fn(&Route) -> bool) {
        let pairs = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)].into_iter();
        let routes = pairs.flat_map(|(from, to)| METHODS.map(|method| Route { from, to, method }));
        self.cluster
            .network
            .cuts
            .lock()
            .extend(routes.filter(is_cut));
    }

    fn choose_duration(&mut self, limits_ms: &[u64]) -> Duration {
        let limit_ms = *limits_ms.choose(&mut self.random).unwrap();
        Duration::from_millis(self.random.random_range(1..=limit_ms))
    }

    /// Every stream must advance again, and every origin must end up with every part.
    async fn check_recovery(mut self) -> Result<Summary> {
        let cluster = &mut self.cluster;
        cluster.check_all_copies()?;
        for index in 0..3 {
            if cluster.machines[index].disk.lock().power_cut.is_some() {
                cluster.kill_origin(index).await;
            }
        }
        cluster.heal_faults().await?;
        let part_count = cluster.acknowledged.len();
        self.wait_for_progress().await?;
        self.restart_with_peer_down().await?;
        let mut cluster = self.cluster;
        cluster.publishers.killed.cancel();
        for _ in 0..RECOVERY_TIMEOUT.as_secs() {
            cluster.run_until(Duration::from_secs(1), |_| false).await?;
            if cluster.audit_parts(usize::MAX).is_ok() {
                break;
            }
        }
        cluster
            .audit_parts(usize::MAX)
            .context("in the final audit")?;
        let mut hasher = DefaultHasher::new();
        cluster
            .acknowledged
            .iter()
            .for_each(|part| part.bytes.hash(&mut hasher));
        Ok(Summary {
            part_count,
            loss_count: self.loss_count,
            history_hash: hasher.finish(),
        })
    }
}

/// Deletes, truncates or changes about half of the files.
fn corrupt_image(image: &mut Image, random: &mut StdRng) {
    image.retain(|_, bytes| {
        let offset = random.random_range(0..=bytes.len());
        match random.random_range(0..8) {
            0 => return false,
            1 => bytes.truncate(offset),
            2 | 3 => bytes
                .iter_mut()
                .skip(offset)
                .take(4)
                .for_each(|byte| *byte = !*byte),
            _ => {}
        }
        true
    });
}
