//! Rewinds beside ingest. Shields and encoders have machines of their own, so the origins, the
//! timed client and the readers get separate CPUs.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_cluster::ProcessSpec;
use livetier_timeline::{Epoch, PartKey, TrackId};
use livetier_wire::Priority;
use reqwest::Method;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::{runtime::Builder, task::JoinSet, time::sleep};

use crate::{
    Client, evict_page_cache,
    fixture::{NAMES, Origins, fetch_key},
    print_distribution, print_peak_memory, print_rate, start_publisher, write_history,
};

const SAMPLE_DURATION: Duration = Duration::from_secs(8);
const HISTORY_S: u32 = 120;
const TRACK_COUNT: u8 = 7;
const PARTS_PER_TRACK: u64 = 3 * HISTORY_S as u64;
const READER_COUNT: usize = 64;
const LIVE_READ_INTERVAL: Duration = Duration::from_millis(10);
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    /// The CPUs that the three origins share. At least two more are needed
    #[arg(long, default_value_t = 3)]
    origin_cpus: usize,
    /// The number of processes that spin on the origins' CPUs
    #[arg(long, default_value_t = 0)]
    busy_processes: usize,
    /// Keep the part files out of the page cache
    #[arg(long)]
    uncached: bool,
    /// Run the origins from another build
    #[arg(long)]
    program: Option<PathBuf>,
}

pub async fn measure_rewinds(options: Options) {
    let allowed = sched_getaffinity(None).unwrap();
    let mut origin_cpus = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)));
    assert!(
        origin_cpus.len() >= options.origin_cpus + 2,
        "too few CPUs for --origin-cpus"
    );
    let reader_cpus = origin_cpus.split_off(options.origin_cpus + 1);
    pin_thread(&origin_cpus.split_off(options.origin_cpus));
    let origins = Arc::new(start_origins(&origin_cpus, options.program).await);
    let _publisher = start_publisher(&origins, HISTORY_S);
    let spinner = ProcessSpec {
        program: "sh".into(),
        arguments: vec!["-c".into(), "while :; do :; done".into()],
        cpus: origin_cpus,
        log_path: "/dev/null".into(),
        ..ProcessSpec::default()
    };
    let _spinners = Vec::from_iter((0..options.busy_processes).map(|_| spinner.spawn().unwrap()));
    let readers = Builder::new_multi_thread()
        .worker_threads(reader_cpus.len())
        .on_thread_start(move || pin_thread(&reader_cpus))
        .enable_all()
        .build()
        .unwrap();
    if options.uncached {
        readers.spawn(evict_repeatedly(origins.clone()));
    }
    let epoch = fetch_epoch(&origins).await;
    let mut client = Client {
        origins: &origins,
        part_count: 0,
    };
    measure_live_traffic("undisturbed", &mut client, epoch).await;
    let rewinds = readers.spawn(run_readers(origins.clone(), epoch));
    measure_live_traffic("during rewinds", &mut client, epoch).await;
    rewinds.await.unwrap();
    print_peak_memory(&origins);
    tokio::task::spawn_blocking(|| drop(readers)).await.unwrap();
}

async fn start_origins(cpus: &[usize], program: Option<PathBuf>) -> Origins {
    let mut origins = Origins::create(Default::default());
    for name in NAMES {
        let spec = origins.cluster.spec_mut(name).unwrap();
        spec.cpus = cpus.to_vec();
        spec.program = program.clone().unwrap_or(spec.program.clone());
    }
    let origins = origins.start_nodes().await;
    write_history(&origins, HISTORY_S).await;
    origins
}

async fn measure_live_traffic(label: &str, client: &mut Client<'_>, epoch: Epoch) {
    let reads = read_parts(client.origins, NAMES[0], epoch, Priority::Live);
    let (acknowledgements, (reads, _)) =
        tokio::join!(client.upload_during(&NAMES, sleep(SAMPLE_DURATION)), reads);
    print_distribution(&format!("acknowledgement, {label}"), acknowledgements);
    print_distribution(&format!("live fetch, {label}"), reads);
}

async fn run_readers(origins: Arc<Origins>, epoch: Epoch) {
    let readers = (0..READER_COUNT).map(|index| {
        let (origins, name) = (origins.clone(), NAMES[index % NAMES.len()]);
        async move { read_parts(&origins, name, epoch, Priority::Rewind).await }
    });
    let start = Instant::now();
    let results = JoinSet::from_iter(readers).join_all().await;
    let (latencies, byte_counts): (Vec<_>, Vec<_>) = results.into_iter().unzip();
    print_rate("rewinds", byte_counts.iter().sum(), start.elapsed());
    print_distribution("rewind fetch", latencies.concat());
}

/// Returns the latencies and the total size. A live fetch is of the smallest video track.
async fn read_parts(
    origins: &Origins,
    name: &str,
    epoch: Epoch,
    priority: Priority,
) -> (Vec<Duration>, u64) {
    let (deadline, is_live) = (Instant::now() + SAMPLE_DURATION, priority == Priority::Live);
    let connection = origins.connect_as_shield(name).await;
    let (mut latencies, mut byte_count) = (Vec::new(), 0);
    while Instant::now() < deadline {
        let key = PartKey {
            epoch,
            track: TrackId(if is_live {
                0
            } else {
                rand::random_range(0..TRACK_COUNT)
            }),
            index: rand::random_range(0..PARTS_PER_TRACK),
        };
        let start = Instant::now();
        byte_count += fetch_key(&connection, key, priority).await.unwrap().len() as u64;
        latencies.push(start.elapsed());
        if is_live {
            sleep(LIVE_READ_INTERVAL).await;
        }
    }
    (latencies, byte_count)
}

async fn fetch_epoch(origins: &Origins) -> Epoch {
    let request = origins.build_request(NAMES[0], Method::GET, "/v1/streams/reference");
    let stream: serde_json::Value = request.send().await.unwrap().json().await.unwrap();
    stream["epoch"].as_str().unwrap().parse().unwrap()
}

async fn evict_repeatedly(origins: Arc<Origins>) {
    loop {
        tokio::task::block_in_place(|| evict_page_cache(&origins));
        sleep(EVICTION_INTERVAL).await;
    }
}

fn pin_thread(cpus: &[usize]) {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    sched_setaffinity(None, &set).unwrap();
}
