//! The roofline of an edge: a fan-out loop with no HTTP.
//!
//! For each viewer and part interval the server does one read, AES-128-GCM in 16 KiB records
//! straight from the shared media, and one write. Its CPU time, kernel included, gives the number of
//! viewers that a fully busy core would hold.

mod client;
mod server;
mod workload;

use std::{
    fs::File,
    net::{TcpListener, TcpStream},
    os::fd::AsFd,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Parser;
use rustix::net::sockopt::set_socket_send_buffer_size_force;
use rustix::thread::{CpuSet, LinkNameSpaceType, move_into_link_name_space, sched_setaffinity};
use workload::Viewer;

/// Holds the largest response, so that a paced connection does not block the loop.
const PACED_SEND_BUFFER_BYTES: usize = 1 << 20;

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
    /// The file of the network namespace from which the clients connect.
    #[arg(long)]
    client_namespace: Option<PathBuf>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let create_shards =
        |cpus: &[usize]| -> Vec<_> { cpus.iter().map(|&cpu| (cpu, Vec::new())).collect() };
    let mut server_shards = create_shards(&arguments.server_cpus);
    let mut client_shards = create_shards(&arguments.client_cpus);
    let connections = connect_clients(arguments.viewers, arguments.client_namespace)?;
    for (index, [server_socket, client_socket]) in connections.into_iter().enumerate() {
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
    thread::sleep(server::WARM_UP_DURATION.saturating_sub(start.elapsed()));
    println!("measuring");
    let measurements = join_threads(servers)?;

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
    let result = serde_json::json!({
        "byte_count": byte_count,
        "cpu_s": cpu_time.as_secs_f64(),
        "response_count": write_count,
    });
    println!("{result}");
    join_threads(clients)?;
    Ok(())
}

/// Returns the server's and the client's end of `count` connections from the network namespace `namespace`.
fn connect_clients(count: usize, namespace: Option<PathBuf>) -> Result<Vec<[TcpStream; 2]>> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let connect_all = move || {
        if let Some(path) = &namespace {
            move_into_link_name_space(File::open(path)?.as_fd(), Some(LinkNameSpaceType::Network))?;
        }
        let connect_client = |_| {
            let client_socket = TcpStream::connect(listener.local_addr()?)?;
            let (server_socket, _) = listener.accept()?;
            if namespace.is_some() {
                set_socket_send_buffer_size_force(&server_socket, PACED_SEND_BUFFER_BYTES)?;
            }
            Ok([server_socket, client_socket])
        };
        (0..count).map(connect_client).collect()
    };
    // Only this thread changes its namespace.
    Ok(join_threads(vec![thread::spawn(connect_all)])?.remove(0))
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
