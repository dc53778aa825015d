//! The roofline of an edge: a fan-out loop with no HTTP.
//!
//! For each viewer and part interval the server does one read, one copy, AES-128-GCM in 16 KiB
//! records and one write, over loopback TCP. Its CPU time, kernel included, gives the number of
//! viewers that a fully busy core would hold.

mod client;
mod server;
mod workload;

use std::{
    net::{TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Parser;
use rustix::thread::{CpuSet, sched_setaffinity};
use workload::{PART_INTERVAL, Viewer};

#[derive(Parser)]
#[command(about = "Measures the CPU time of a TLS fan-out loop with no HTTP")]
struct Arguments {
    /// The CPUs of the server, one thread on each.
    #[arg(long, required = true, value_delimiter = ',')]
    server_cpus: Vec<usize>,
    /// The CPUs of the clients, one thread on each.
    #[arg(long, required = true, value_delimiter = ',')]
    client_cpus: Vec<usize>,
    /// The number of connections. Each takes two file descriptors.
    #[arg(long, default_value_t = 6000)]
    viewers: usize,
    /// Multiplies all media sizes.
    #[arg(long, default_value_t = 1.0)]
    size_scale: f64,
    /// The number of measured 2 s segments.
    #[arg(long, default_value_t = 8)]
    segments: usize,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let create_shards =
        |cpus: &[usize]| -> Vec<_> { cpus.iter().map(|&cpu| (cpu, Vec::new())).collect() };
    let mut server_shards = create_shards(&arguments.server_cpus);
    let mut client_shards = create_shards(&arguments.client_cpus);
    for index in 0..arguments.viewers {
        let client_socket = TcpStream::connect(listener.local_addr()?)?;
        let (server_socket, _) = listener.accept()?;
        for (shards, socket) in [
            (&mut server_shards, server_socket),
            (&mut client_shards, client_socket),
        ] {
            socket.set_nodelay(true)?;
            let shard_index = index % shards.len();
            shards[shard_index]
                .1
                .push(Viewer::new(socket, index, arguments.size_scale));
        }
    }

    let start = Instant::now();
    let clients = spawn_pinned(client_shards, client::receive_responses);
    let servers = spawn_pinned(server_shards, move |viewers| {
        server::send_responses(viewers, start, arguments.segments)
    });
    let measurements = join_threads(servers)?;
    join_threads(clients)?;

    let cpu_time: Duration = measurements
        .iter()
        .map(|measurement| measurement.cpu_time)
        .sum();
    let write_count: usize = measurements
        .iter()
        .map(|measurement| measurement.write_count)
        .sum();
    let byte_count: usize = measurements
        .iter()
        .map(|measurement| measurement.byte_count)
        .sum();
    let seconds_per_write = cpu_time.as_secs_f64() / write_count as f64;
    let result = serde_json::json!({
        "bytes_per_viewer_interval": byte_count as f64 / write_count as f64,
        "cpu_us_per_viewer_interval": seconds_per_write * 1e6,
        "viewers_per_core": PART_INTERVAL.as_secs_f64() / seconds_per_write,
    });
    println!("{result}");
    Ok(())
}

fn spawn_pinned<T: Send + 'static>(
    shards: Vec<(usize, Vec<Viewer>)>,
    run: impl FnOnce(Vec<Viewer>) -> Result<T> + Copy + Send + 'static,
) -> Vec<thread::JoinHandle<Result<T>>> {
    let spawn_shard = |(cpu, viewers)| {
        thread::spawn(move || {
            let mut cpus = CpuSet::new();
            cpus.set(cpu);
            sched_setaffinity(None, &cpus)
                .with_context(|| format!("cannot pin a thread to CPU {cpu}"))?;
            run(viewers)
        })
    };
    shards.into_iter().map(spawn_shard).collect()
}

fn join_threads<T>(threads: Vec<thread::JoinHandle<Result<T>>>) -> Result<Vec<T>> {
    threads
        .into_iter()
        .map(|thread| thread.join().expect("a benchmark thread panicked"))
        .collect()
}
