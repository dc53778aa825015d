//! Watches the processes from outside: crashes, resource usage, and stalls of the whole machine.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use livetier_checker::{
    observation::{Observation, ResourceSample},
    run::{Fault, FaultKind, Node},
    selector::Selector,
};
use livetier_history::{Histogram, Worker};
use livetier_synthetic::get_unix_time_us;
use procfs::{CpuTime, CurrentSI, KernelStats};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    disk::measure_disk_usage,
    link::Link,
    network::ANY_LOOPBACK_PORT,
    testbed::{Hold, Testbed, get_unix_time_s},
};

const CRASH_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A longer run is sampled less often than once a second.
const MAX_SAMPLE_COUNT: f64 = 900.0;
const PROXY_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const PROXY_STALL_THRESHOLD: Duration = Duration::from_millis(100);
const DISK_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const DISK_STALL_THRESHOLD: Duration = Duration::from_millis(750);

/// The threads that watch a testbed. Dropping this stops them.
pub struct Monitors {
    threads: [JoinHandle<Result<()>>; 3],
    guard: DropGuard,
}

/// The CPU time of one node across restarts.
#[derive(Default)]
struct CpuAccount {
    pid: u32,
    earlier_us: u64,
    current_us: u64,
}

impl Monitors {
    /// Starts watching the nodes of `testbed`, which must be running.
    pub fn start(testbed: &Arc<Testbed>) -> Self {
        let finished = CancellationToken::new();
        let spawn_monitor = |monitor: fn(&Testbed, &CancellationToken) -> Result<()>| {
            let (testbed, finished) = (testbed.clone(), finished.clone());
            spawn_blocking(move || monitor(&testbed, &finished))
        };
        let threads =
            [monitor_processes, detect_proxy_stalls, detect_disk_stalls].map(spawn_monitor);
        Self {
            threads,
            guard: finished.drop_guard(),
        }
    }

    /// Stops the threads and waits for their last records.
    pub async fn stop(self) -> Result<()> {
        drop(self.guard);
        try_join_all(self.threads).await?.into_iter().collect()
    }
}

/// Reports crashes and samples resources until `finished` is cancelled. Blocks its thread.
fn monitor_processes(testbed: &Testbed, finished: &CancellationToken) -> Result<()> {
    let interval = Duration::from_secs_f64((testbed.duration_s / MAX_SAMPLE_COUNT).max(1.0));
    let (mut accounts, mut next_sample) = (HashMap::new(), Instant::now());
    while !finished.is_cancelled() {
        testbed
            .nodes
            .iter()
            .for_each(|node| detect_crash(testbed, node));
        if Instant::now() >= next_sample {
            next_sample += interval;
            sample_resources(testbed, &mut accounts)?;
        }
        sleep(CRASH_POLL_INTERVAL);
    }
    Ok(())
}

/// Sends bytes through an idle proxy. Records each long delay as a stall of the machine, and voids
/// the run if short ones are frequent. Blocks its thread.
fn detect_proxy_stalls(testbed: &Testbed, finished: &CancellationToken) -> Result<()> {
    let listener = TcpListener::bind(ANY_LOOPBACK_PORT)?;
    let link = Link::start(
        ANY_LOOPBACK_PORT,
        listener.local_addr()?,
        Duration::ZERO,
        None,
    )?;
    let (mut sender, mut receiver) = (TcpStream::connect(link.address())?, listener.accept()?.0);
    sender.set_nodelay(true)?;
    let mut lag_us = Histogram::default();
    detect_stalls(
        testbed,
        finished,
        PROXY_STALL_THRESHOLD,
        "passing an idle proxy",
        || {
            sleep(PROXY_PROBE_INTERVAL);
            let start = Instant::now();
            sender.write_all(&[0])?;
            receiver.read_exact(&mut [0])?;
            // Writing the history saturates the machine by design.
            if testbed
                .start
                .get()
                .is_some_and(|&start| start <= get_unix_time_s())
            {
                lag_us.record(start.elapsed().as_micros() as u64);
            }
            Ok(())
        },
    )?;
    let p99_us = lag_us.get_quantile(0.99);
    if p99_us > Worker::MAX_SCHEDULING_LAG_US {
        let reason = format!(
            "The harness's proxies fell behind, by {} ms at p99.",
            p99_us / 1000
        );
        testbed.run.lock().void_reasons.push(reason);
    }
    Ok(())
}

/// Records each stall of the disk that holds the nodes' data, which other programs may share.
fn detect_disk_stalls(testbed: &Testbed, finished: &CancellationToken) -> Result<()> {
    let mut file = File::create(testbed.cluster.directory().join("disk-probe"))?;
    detect_stalls(
        testbed,
        finished,
        DISK_STALL_THRESHOLD,
        "syncing one byte",
        || {
            sleep(DISK_PROBE_INTERVAL);
            file.write_all(&[0]).and_then(|()| file.sync_all())
        },
    )
}

fn detect_stalls(
    testbed: &Testbed,
    finished: &CancellationToken,
    threshold: Duration,
    description: &str,
    mut probe: impl FnMut() -> io::Result<()>,
) -> Result<()> {
    let mut previous = Instant::now();
    while !finished.is_cancelled() {
        probe().with_context(|| format!("{description} failed"))?;
        let elapsed = std::mem::replace(&mut previous, Instant::now()).elapsed();
        if elapsed > threshold {
            let end = get_unix_time_s();
            testbed.record_fault(Fault {
                end: Some(end),
                detail: format!("measured: {description} took {elapsed:.0?}"),
                ..Fault::new(
                    FaultKind::HostStall,
                    Selector::new("nodes"),
                    end - elapsed.as_secs_f64(),
                )
            });
        }
    }
    Ok(())
}

fn detect_crash(testbed: &Testbed, Node { name, .. }: &Node) {
    let get_exit_status = || testbed.cluster.process(name).ok()?.try_wait().ok()?;
    // The second look excludes a restart between the first and the check of the holds.
    let is_unexpected =
        get_exit_status().is_some() && !testbed.has_hold(name, &[Hold::Stopped, Hold::MayExit]);
    if let Some(status) = get_exit_status().filter(|_| is_unexpected) {
        testbed.acquire_hold(name, Hold::Stopped);
        testbed.record_failure(format!(
            "{name} exited by itself with {status}; see logs/{name}.log."
        ));
        let start = get_unix_time_s() - CRASH_POLL_INTERVAL.as_secs_f64();
        let crash = Fault::new(FaultKind::Kill, Selector::new(name), start);
        testbed.record_fault(Fault {
            detail: "crashed".into(),
            ..crash
        });
    }
}

fn sample_resources(testbed: &Testbed, accounts: &mut HashMap<String, CpuAccount>) -> Result<()> {
    let clients: Vec<_> = testbed.clients.lock().keys().copied().collect();
    let names = testbed
        .nodes
        .iter()
        .map(|node| node.name.as_str())
        .chain(clients);
    let processes = names.filter_map(|name| Some((name, testbed.find_process(name).ok()?.pid())));
    let cpu_times = KernelStats::current()?.cpu_time;
    for (name, pid) in processes.chain([("harness", std::process::id())]) {
        let account = accounts.entry(name.to_owned()).or_default();
        if let Some(mut sample) = read_sample(name, pid, account, &cpu_times) {
            sample.disk_bytes = testbed
                .find_data_directory(name)
                .map_or(0, |path| measure_disk_usage(&path));
            testbed.recorder.record(Observation::Resources(sample));
        }
    }
    Ok(())
}

fn read_sample(
    name: &str,
    pid: u32,
    account: &mut CpuAccount,
    cpu_times: &[CpuTime],
) -> Option<ResourceSample> {
    let process = procfs::process::Process::new(pid.try_into().ok()?).ok()?;
    let stat = process.stat().ok()?;
    if std::mem::replace(&mut account.pid, pid) != pid {
        account.earlier_us += account.current_us;
    }
    account.current_us = (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second();
    Some(ResourceSample {
        name: name.to_owned(),
        time_us: get_unix_time_us(),
        cpu_us: account.earlier_us + account.current_us,
        steal_us: process
            .status()
            .ok()
            .and_then(|status| compute_mean_steal_us(&status.cpus_allowed_list?, cpu_times)),
        resident_bytes: stat.rss * procfs::page_size(),
        descriptor_count: process.fd_count().ok()? as u64,
        disk_bytes: 0,
    })
}

/// Each of `cpu_ranges` is the first and the last of consecutive indexes into `cpu_times`.
fn compute_mean_steal_us(cpu_ranges: &[(u32, u32)], cpu_times: &[CpuTime]) -> Option<u64> {
    let cpus = cpu_ranges.iter().flat_map(|&(first, last)| first..=last);
    let steals_ms = Vec::from_iter(cpus.filter_map(|cpu| cpu_times.get(cpu as usize)?.steal_ms()));
    (1000 * steals_ms.iter().sum::<u64>()).checked_div(steals_ms.len() as u64)
}
