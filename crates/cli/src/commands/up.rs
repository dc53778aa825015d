//! `livetier up`.

use std::{
    fs::{self, File},
    io::ErrorKind,
    num::{NonZeroU16, NonZeroUsize},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use livetier_cluster::{
    DESCRIPTOR_FILE_NAME, LocalCluster, Process, ProcessSpec, Topology, check_listeners,
    inherit_settings, lock_configuration, write_private_file,
};
use livetier_node::{
    CONFIG_FILE_NAME, Config, NodeConfig, Role, watch_hangup_signal, watch_termination_signals,
};
use tokio_util::sync::CancellationToken;

use super::Outcome;
use crate::{location::DEFAULT_STATE_DIRECTORY, output::print_line};

const PORT_TIMEOUT: Duration = Duration::from_secs(1);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
const DEMO_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Viewers have no other edge to move to, so nodes get only a short time to drain.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const DEMO_PREFILL_S: u32 = 8;
const DEMO_STREAM: &str = "demo";

/// Start a local cluster and a demo stream, and run until SIGINT, SIGTERM or SIGHUP
#[derive(clap::Args)]
pub struct Arguments {
    /// The number of shields
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=64))]
    shields: u16,
    /// The number of edges, which alternate between the providers a and b
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1000))]
    edges: u16,
    /// The playback threads of each edge [default: the cores divided among the edges]
    #[arg(long, value_name = "N")]
    edge_threads: Option<NonZeroUsize>,
    /// The regions across which shields and edges are distributed
    #[arg(
        long,
        value_name = "NAME,...",
        value_delimiter = ',',
        default_value = "local"
    )]
    regions: Vec<String>,
    /// The directory of the configuration, secrets, logs and stored streams
    #[arg(long, value_name = "DIRECTORY", default_value = DEFAULT_STATE_DIRECTORY)]
    state_dir: PathBuf,
    /// The first of the consecutive loopback ports: 18, plus 2 per shield and 3 per edge
    #[arg(long, value_name = "N", default_value = "8400")]
    base_port: NonZeroU16,
    /// Do not publish the demo stream
    #[arg(long)]
    no_demo: bool,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let shutdown = CancellationToken::new();
    watch_termination_signals(shutdown.clone())?;
    watch_hangup_signal(shutdown.clone())?;
    let _lock = lock_state_directory(&arguments.state_dir)?;
    let directory = arguments.state_dir.canonicalize()?;
    remove_descriptor(&directory)?;
    let config_lock = lock_configuration(&directory.join(CONFIG_FILE_NAME))?;
    let config = build_config(&arguments)?;
    wait_for_ports(&config).await?;
    let cluster = LocalCluster::create(&std::env::current_exe()?, &directory, config)?;
    drop(config_lock);

    let result = shutdown
        .run_until_cancelled(run_cluster(&cluster, !arguments.no_demo))
        .await;
    cluster.stop_all(STOP_TIMEOUT).await?;
    remove_descriptor(&directory)?;
    result.transpose()?;
    Ok(Outcome::Success)
}

fn lock_state_directory(directory: &Path) -> Result<File> {
    let lock = fs::create_dir_all(directory)
        .and_then(|()| File::open(directory))
        .with_context(|| format!("cannot create the state directory {}", directory.display()))?;
    lock.try_lock().with_context(|| {
        format!(
            "another `livetier up` uses {}; stop it or select another --state-dir",
            directory.display()
        )
    })?;
    Ok(lock)
}

fn remove_descriptor(directory: &Path) -> Result<()> {
    let path = directory.join(DESCRIPTOR_FILE_NAME);
    match fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Takes the nodes from the flags, and the tokens and settings from an earlier run.
fn build_config(arguments: &Arguments) -> Result<Config> {
    let topology = Topology::with_regions(
        arguments.shields.into(),
        arguments.edges.into(),
        &arguments.regions,
    );
    let mut ports = arguments.base_port.get()..=u16::MAX;
    let config = topology.build_local_config(|| {
        ports
            .next()
            .with_context(|| format!("--base-port {} leaves too few ports", arguments.base_port))
    })?;
    let mut config = inherit_settings(&arguments.state_dir, config)?;
    let cores_per_edge = std::thread::available_parallelism()?
        .get()
        .div_ceil(arguments.edges.into());
    config.edge.threads = arguments.edge_threads.or(NonZeroUsize::new(cores_per_edge));
    Ok(config)
}

/// The nodes of a killed `up` may still be exiting.
async fn wait_for_ports(config: &Config) -> Result<()> {
    let deadline = Instant::now() + PORT_TIMEOUT;
    while let Err(error) = check_listeners(config) {
        ensure!(
            Instant::now() < deadline,
            "{error:#}; select other ports with --base-port"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns only on an error.
async fn run_cluster(cluster: &LocalCluster, has_demo: bool) -> Result<()> {
    let nodes = &cluster.config().nodes;
    tracing::info!(
        "starting {} nodes in {}",
        nodes.len(),
        cluster.directory().display()
    );
    cluster.start_all(STARTUP_TIMEOUT).await?;
    let mut monitors = Vec::new();
    for node in nodes {
        monitors.push(report_exit(
            &node.name,
            cluster.process(&node.name)?,
            cluster.spec(&node.name)?.clone(),
        ));
    }
    if has_demo {
        let (process, spec) = start_demo(cluster).await?;
        monitors.push(report_exit("the demo publisher", Arc::new(process), spec));
    }
    let descriptor = serde_json::to_string_pretty(&cluster.build_descriptor()?)?;
    write_private_file(
        &cluster.directory().join(DESCRIPTOR_FILE_NAME),
        descriptor + "\n",
    )?;
    print_addresses(cluster, has_demo)?;
    try_join_all(monitors).await?;
    std::future::pending().await
}

/// Starts the demo's publisher, and waits until the stream is playable.
async fn start_demo(cluster: &LocalCluster) -> Result<(Process, ProcessSpec)> {
    // Players without low-latency support need complete segments before they can start.
    let prefill_s = if is_demo_served(cluster).await {
        0
    } else {
        DEMO_PREFILL_S
    };
    let command = format!(
        "publish --demo --stream {DEMO_STREAM} --window 600 --prefill {prefill_s} --config"
    );
    let spec = ProcessSpec {
        program: std::env::current_exe()?,
        arguments: command
            .split(' ')
            .map(Into::into)
            .chain([cluster.config_path().into()])
            .collect(),
        log_path: cluster.directory().join("logs/demo.log"),
        ..ProcessSpec::default()
    };
    fs::write(&spec.log_path, "")?;
    let process = spec.spawn()?;
    let wait_until_live = async {
        while !spec.read_log_tail().contains("live: ") || !is_demo_served(cluster).await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    if tokio::time::timeout(DEMO_TIMEOUT, wait_until_live)
        .await
        .is_err()
    {
        tracing::warn!("the demo stream is not playable after {DEMO_TIMEOUT:?}");
    }
    Ok((process, spec))
}

async fn is_demo_served(cluster: &LocalCluster) -> bool {
    let url = find_http_url(cluster, Role::Edge) + &format!("/live/{DEMO_STREAM}/master.m3u8");
    let reply = cluster.client().get(url).timeout(DEMO_TIMEOUT).send().await;
    reply.is_ok_and(|reply| reply.status().is_success())
}

async fn report_exit(name: &str, process: Arc<Process>, spec: ProcessSpec) -> Result<()> {
    let status = process.wait().await?;
    tracing::warn!(
        "{name} exited with {status} and is not restarted; see {}",
        spec.log_path.display()
    );
    Ok(())
}

fn print_addresses(cluster: &LocalCluster, has_demo: bool) -> Result<()> {
    let edge_url = find_http_url(cluster, Role::Edge);
    let gateway_url = find_http_url(cluster, Role::Gateway);
    let origins = cluster.config().nodes_with_role(Role::Origin);
    let dashboard_urls =
        Vec::from_iter(origins.map(|origin| origin.admin_url() + "/")).join(" or ");
    let descriptor_path = cluster.directory().join(DESCRIPTOR_FILE_NAME);
    let stream = if has_demo { DEMO_STREAM } else { "STREAM" };
    print_line(format_args!(
        "The cluster is ready. Press Ctrl-C to stop it.

  Player       {edge_url}/?stream={stream}&steering&dvr
  Dashboard    {dashboard_urls}
  Playlist     {edge_url}/live/{stream}/master.m3u8
  CMAF ingest  {gateway_url}/v1/cmaf/STREAM/run=UNIQUE_NAME/manifest.mpd
  Tokens       {}",
        descriptor_path.display()
    ))
}

fn find_http_url(cluster: &LocalCluster, role: Role) -> String {
    cluster
        .config()
        .nodes_with_role(role)
        .find_map(NodeConfig::http_url)
        .unwrap_or_default()
}
