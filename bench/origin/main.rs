//! Measures three origin processes: `cargo bench --bench origin -- --help`.
//!
//! Their data is under `TMPDIR`. Latencies are those of a client that neither retries nor hedges,
//! while `livetier publish` sends the reference stream beside it.

#[path = "../../crates/cli/tests/origin/fixture.rs"]
mod fixture;
mod flood;
mod rewind;

use std::{
    fs::File,
    path::PathBuf,
    time::{Duration, Instant},
};

use clap::Parser;
use fixture::{FAULTS, Fault, NAMES, Origins, list_peers};

use livetier_cluster::{Process, testing::wait_until};
use reqwest::{Method, StatusCode};
use rustix::fs::{Advice, fadvise};
use tokio::{runtime::Builder, time::sleep};
use tokio_util::sync::CancellationToken;

const UPLOAD_INTERVAL: Duration = Duration::from_millis(5);
const FAULT_DURATION: Duration = Duration::from_millis(600);
/// Lets the round trips that a fault has inflated leave the origins' estimates.
const SETTLING_TIME: Duration = Duration::from_millis(500);
const SAMPLE_DURATION: Duration = Duration::from_secs(15);
const REFILL_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// Cargo passes this flag
    #[arg(long, global = true, hide = true)]
    bench: bool,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// The slowest acknowledgement after each fault of the leader and of a follower
    Gaps {
        #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
        trials: u32,
    },
    /// Restart time, refill rate, memory and latency with a full window
    Window {
        /// The history of the reference stream. 7200 s need 17 GB for each of the three copies
        #[arg(long, default_value_t = 1200)]
        seconds: u32,
        /// Keep the data of origin-1 under this directory instead of TMPDIR, and refill only it
        #[arg(long)]
        first_disk: Option<PathBuf>,
    },
    /// Latency of ingest and of live fetches while shields rewind without pause
    Rewind(rewind::Options),
    /// Peak memory while many connections upload the largest parts
    Flood,
}

struct Client<'a> {
    origins: &'a Origins,
    part_count: u64,
}

fn main() {
    let benchmark = Arguments::parse().benchmark;
    let runtime = match benchmark {
        Benchmark::Rewind(_) => Builder::new_current_thread().enable_all().build(),
        _ => Builder::new_multi_thread()
            .worker_threads(4)
            .enable_all()
            .build(),
    };
    runtime.unwrap().block_on(run_benchmark(benchmark));
}

async fn run_benchmark(benchmark: Benchmark) {
    match benchmark {
        Benchmark::Gaps { trials } => measure_gaps(trials).await,
        Benchmark::Window {
            seconds,
            first_disk,
        } => measure_window(seconds, first_disk).await,
        Benchmark::Rewind(options) => rewind::measure_rewinds(options).await,
        Benchmark::Flood => flood::measure_floods().await,
    }
}

async fn measure_gaps(trial_count: u32) {
    let origins = Origins::start_with_fault_controls().await;
    let _publisher = start_publisher(&origins, 60);
    let mut client = Client {
        origins: &origins,
        part_count: 0,
    };
    print_distribution(
        "no fault, every upload",
        client.upload_during(&NAMES, sleep(SAMPLE_DURATION)).await,
    );
    for (target, hits_leader) in [("leader", true), ("follower", false)] {
        for fault in FAULTS {
            let mut gaps = Vec::new();
            for _ in 0..trial_count {
                gaps.push(measure_gap(&mut client, fault, hits_leader).await);
            }
            print_distribution(
                &format!("{fault:?} {target}, slowest upload of each trial"),
                gaps,
            );
        }
    }
    origins
        .assert_parts_served(&NAMES, 0..client.part_count)
        .await;
}

async fn measure_gap(client: &mut Client<'_>, fault: Fault, hits_leader: bool) -> Duration {
    let leader = client.origins.find_leader().await;
    let target = if hits_leader {
        leader
    } else {
        list_peers(leader)[rand::random_range(0..2)]
    };
    client.origins.inject_fault(target, fault);
    let latencies = client
        .upload_during(&list_peers(target), sleep(FAULT_DURATION))
        .await;
    client.origins.heal_fault(target, fault).await;
    sleep(SETTLING_TIME).await;
    latencies.into_iter().max().unwrap()
}

async fn measure_window(seconds: u32, first_disk: Option<PathBuf>) {
    let directory = first_disk.map(|path| tempfile::tempdir_in(path).unwrap());
    let origins = Origins::create_with_config(|config| {
        if let Some(directory) = &directory {
            config.nodes[0].data_dir = directory.path().into();
        }
    });
    let origins = origins.start_nodes().await;
    write_history(&origins, seconds).await;
    let _publisher = start_publisher(&origins, seconds);
    let mut client = Client {
        origins: &origins,
        part_count: 1,
    };
    origins.publish_parts(&NAMES, 0..1).await;
    print_distribution(
        "full window",
        client.upload_during(&NAMES, sleep(SAMPLE_DURATION)).await,
    );
    print_peak_memory(&origins);

    for names in [
        &NAMES[..1],
        &NAMES[1..2],
        &NAMES[2..],
        &NAMES,
        &NAMES,
        &NAMES,
    ] {
        for name in names {
            origins.kill_node(name).await.unwrap();
        }
        evict_page_cache(&origins);
        let start = Instant::now();
        origins.restart_origins(names).await;
        println!("restart of {names:?} until ready: {:.2?}", start.elapsed());
    }
    for &name in &NAMES[..if directory.is_some() { 1 } else { 3 }] {
        evict_page_cache(&origins);
        origins.kill_and_wipe(name).await;
        print_distribution(
            "during the refill",
            client
                .upload_during(&list_peers(name), refill_origin(&origins, name))
                .await,
        );
        print_peak_memory(&origins);
    }
    print_distribution(
        "while the window is deleted",
        client.upload_during(&NAMES, delete_window(&origins)).await,
    );
    origins
        .assert_parts_served(&NAMES, 0..client.part_count)
        .await;
}

fn start_publisher(origins: &Origins, window_s: u32) -> Process {
    origins.spawn_command(&[
        "publish",
        "--stream",
        "reference",
        "--window",
        &window_s.to_string(),
    ])
}

async fn write_history(origins: &Origins, seconds: u32) {
    let command =
        format!("publish --stream reference --window {seconds} --prefill {seconds} --duration 1");
    let output = origins
        .run_command(&Vec::from_iter(command.split(' ')))
        .await;
    assert!(output.status.success(), "{output:?}");
}

fn evict_page_cache(origins: &Origins) {
    let directories =
        NAMES.map(|name| ["log", "parts"].map(|child| origins.node(name).data_dir.join(child)));
    let entries = directories
        .iter()
        .flatten()
        .flat_map(|path| path.read_dir().unwrap());
    for file in entries.filter_map(|entry| File::open(entry.ok()?.path()).ok()) {
        fadvise(file, 0, None, Advice::DontNeed).unwrap();
    }
}

/// Frees the whole window at once, which is the worst case of expiry.
async fn delete_window(origins: &Origins) {
    let get_stored_bytes = || origins.sum_metric(NAMES[0], "livetier_origin_stored_bytes");
    let initial_bytes = get_stored_bytes().await;
    let request = origins.build_request(NAMES[0], Method::DELETE, "/v1/streams/reference");
    request.send().await.unwrap().error_for_status().unwrap();
    wait_until("files are deleted", async || {
        get_stored_bytes().await < initial_bytes
    })
    .await;
    sleep(SAMPLE_DURATION).await;
}

async fn refill_origin(origins: &Origins, name: &str) {
    let start = Instant::now();
    origins.start_node(name).unwrap();
    origins
        .wait_until_ready(name, REFILL_TIMEOUT)
        .await
        .unwrap();
    let stored_bytes = origins
        .sum_metric(name, "livetier_origin_stored_bytes")
        .await;
    print_rate(
        &format!("refill of {name}"),
        stored_bytes as u64,
        start.elapsed(),
    );
    assert_eq!(
        origins.sum_metric(name, "livetier_origin_lost_parts").await,
        0.0
    );
}

impl Client<'_> {
    /// Uploads parts to each of `names` in turn until `work` ends, and returns their latencies.
    async fn upload_during(
        &mut self,
        names: &[&str],
        work: impl Future<Output = ()>,
    ) -> Vec<Duration> {
        let (finished, mut latencies) = (CancellationToken::new(), Vec::new());
        let uploads = async {
            while !finished.is_cancelled() {
                let name = names[self.part_count as usize % names.len()];
                let (request, start) = (
                    self.origins.build_upload(name, self.part_count),
                    Instant::now(),
                );
                assert_eq!(request.send().await.unwrap().status(), StatusCode::CREATED);
                latencies.push(start.elapsed());
                self.part_count += 1;
                sleep(UPLOAD_INTERVAL).await;
            }
        };
        tokio::join!(uploads, async {
            work.await;
            finished.cancel();
        });
        latencies
    }
}

fn print_distribution(label: &str, mut samples: Vec<Duration>) {
    samples.sort_unstable();
    let count = samples.len();
    let [minimum, p50, p99, maximum] =
        [0, count / 2, count * 99 / 100, count - 1].map(|index| samples[index].as_secs_f64() * 1e3);
    println!(
        "{label}: n {count}, min {minimum:.1}, p50 {p50:.1}, p99 {p99:.1}, max {maximum:.1} ms"
    );
}

fn print_rate(label: &str, byte_count: u64, duration: Duration) {
    let megabytes = byte_count as f64 / 1e6;
    println!(
        "{label}: {megabytes:.0} MB in {duration:.1?}, {:.0} MB/s",
        megabytes / duration.as_secs_f64()
    );
}

fn print_peak_memory(origins: &Origins) {
    let peaks_mib = NAMES.map(|name| origins.read_peak_memory_mib(name));
    println!("peak resident memory: {peaks_mib:?} MiB");
}
