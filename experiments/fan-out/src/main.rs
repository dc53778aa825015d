//! Measures the HTTP server alone: each viewer holds 4 requests, released every 333 ms.
//!
//! The clients authenticate every TLS record but do not compare bodies. The output is CPU time for
//! comparing variants of the server, and is not a capacity.

mod client;
mod server;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use clap::Parser;
use livetier_http::{Server, ServerConfig, TlsConfig};
use rustix::thread::{CpuSet, sched_setaffinity};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

const PART_INTERVAL: Duration = Duration::from_micros(333_333);
const WARM_UP_INTERVALS: u32 = 12;

#[derive(Parser, Clone)]
struct Arguments {
    #[arg(long)]
    server_cpu: usize,
    #[arg(long, required = true, value_delimiter = ',')]
    client_cpus: Vec<usize>,
    #[arg(long, default_value_t = 4000)]
    viewers: usize,
    #[arg(long, default_value_t = 1.0)]
    size_scale: f64,
    /// The length of a query string, which stands for a token and CMCD.
    #[arg(long, default_value_t = 40)]
    query_length: usize,
    #[arg(long, default_value_t = 12)]
    intervals: u32,
    /// Publishes this long after each third of a second of the wall clock. Variants that share the
    /// same CPUs at different phases see the same noise from the host.
    #[arg(long, default_value_t = 0)]
    phase_ms: u64,
}

fn main() {
    let arguments = Arguments::parse();
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let private_key = identity.signing_key.serialize_der().try_into().unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let key =
        CertifiedKey::from_der(vec![identity.cert.der().clone()], private_key, &provider).unwrap();
    let tls = TlsConfig::new(
        ([127, 0, 0, 1], 0).into(),
        Arc::new(SingleCertAndKey::from(key)),
    );
    pin_thread(arguments.server_cpu);
    let config = ServerConfig {
        tls: Some(tls),
        ..ServerConfig::default()
    };
    let size_scale = arguments.size_scale;
    let server = Server::start(config, move |_, _| server::FanOut::new(size_scale)).unwrap();
    for &cpu in &arguments.client_cpus {
        let (arguments, address, certificate) = (
            arguments.clone(),
            server.tls_address().unwrap(),
            identity.cert.der().clone(),
        );
        std::thread::spawn(move || {
            pin_thread(cpu);
            client::run_viewers(&arguments, address, certificate);
        });
    }

    let mailbox = &server.mailboxes()[0];
    let read_counters = || {
        let (sender, receiver) = std::sync::mpsc::channel();
        mailbox.send(server::Message::ReadCpuTime(sender));
        (
            receiver.recv().unwrap(),
            client::RESPONSE_COUNT.load(Ordering::Relaxed),
        )
    };
    let subsecond = Duration::new(0, std::time::UNIX_EPOCH.elapsed().unwrap().subsec_nanos());
    std::thread::sleep(Duration::from_millis(1000 + arguments.phase_ms) - subsecond);
    let start = Instant::now();
    let publish_parts = |intervals: std::ops::Range<u32>| {
        for interval in intervals {
            mailbox.send(server::Message::Publish {
                is_key_frame: interval % 6 == 0,
            });
            std::thread::sleep(start + PART_INTERVAL * (interval + 1) - Instant::now());
        }
        read_counters()
    };
    let before = publish_parts(0..WARM_UP_INTERVALS);
    let after = publish_parts(WARM_UP_INTERVALS..WARM_UP_INTERVALS + arguments.intervals);
    let served_count = (after.1 - before.1) as f64 / 4.0;
    println!(
        "{:.2} us per viewer and interval, {:.0}% served",
        (after.0 - before.0).as_secs_f64() * 1e6 / served_count,
        100.0 * served_count / arguments.viewers as f64 / f64::from(arguments.intervals)
    );
    std::process::exit(0);
}

fn pin_thread(cpu: usize) {
    let mut cpus = CpuSet::new();
    cpus.set(cpu);
    sched_setaffinity(None, &cpus).unwrap();
}
