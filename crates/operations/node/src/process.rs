//! The lifecycle of a process: logs, limits, the runtime, signals and shutdown.

use std::{fs::File, io::IsTerminal, path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::{EnvFilter, fmt::writer::BoxMakeWriter};

use crate::{
    HttpServer, NodeConfig, NodeContext, Role, ServerLimits,
    admin::build_admin_router,
    log_queue::{QueueWriter, flush_logs},
    reload::watch_files,
};

/// The time that a role has to drain after SIGTERM.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(60);
/// A panic aborts the process after this time, even if standard error is blocked.
const PANIC_OUTPUT_TIMEOUT: Duration = Duration::from_secs(3);
const DEFAULT_LOG_FILTER: &str = "warn,livetier=info,openraft=off";
const MAX_ADMIN_CONNECTIONS: usize = 256;

/// Sends logs to standard error and raises the open-file limit. Call it once, first.
///
/// `LIVETIER_LOG` overrides the log filter. With `is_service`, logs that do not go to a terminal
/// are JSON lines, and logging never blocks: see [`flush_logs`].
pub fn initialize_process(is_service: bool) -> Result<()> {
    let directives =
        std::env::var("LIVETIER_LOG").unwrap_or_else(|_| DEFAULT_LOG_FILTER.to_owned());
    let filter = EnvFilter::try_new(&directives)
        .with_context(|| format!("invalid LIVETIER_LOG {directives:?}"))?;
    let is_terminal = std::io::stderr().is_terminal();
    let writer = if is_service {
        BoxMakeWriter::new(|| QueueWriter)
    } else {
        BoxMakeWriter::new(std::io::stderr)
    };
    // Reporting a failed log write would panic, and a full log disk must not stop the node.
    let logger = tracing_subscriber::fmt()
        .log_internal_errors(false)
        .with_env_filter(filter)
        .with_writer(writer)
        .with_ansi(is_terminal);
    if is_service && !is_terminal {
        logger.json().flatten_event(true).init();
    } else {
        logger.init();
    }
    raise_open_file_limit()
}

/// Raises the soft limit on open files to the hard limit.
pub fn raise_open_file_limit() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    Ok(())
}

/// Runs the node `name` until `run_role` returns. A panic on any thread aborts the process.
/// `port_offset` is added to each port of a pool's member.
pub fn run_process(
    config_path: &Path,
    name: &str,
    port_offset: u16,
    run_role: impl AsyncFnOnce(NodeContext) -> Result<()>,
) -> Result<()> {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(PANIC_OUTPUT_TIMEOUT);
            std::process::abort();
        });
        flush_logs();
        print_panic(panic);
        std::process::abort();
    }));
    let context = NodeContext::load_with_port_offset(config_path, name, port_offset)?;
    let _lock = lock_part_files(context.node())?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(choose_thread_count(&context)?)
        .enable_all()
        .build()?;
    let result = runtime.block_on(supervise_role(context, run_role));
    runtime.shutdown_background();
    result
}

/// Origins and shields both use `data_dir/parts`, and each would delete the other's files.
fn lock_part_files(node: &NodeConfig) -> Result<Option<File>> {
    if !matches!(node.role, Role::Origin | Role::Shield) || !node.data_dir.is_dir() {
        return Ok(None);
    }
    let path = node.data_dir.display();
    ensure!(
        node.role == Role::Origin || !node.data_dir.join("log").try_exists()?,
        "data_dir {path} has an origin's log; each node needs its own data_dir"
    );
    let directory =
        File::open(&node.data_dir).with_context(|| format!("cannot open data_dir {path}"))?;
    directory
        .try_lock()
        .with_context(|| format!("cannot lock data_dir {path}; each node needs its own"))?;
    Ok(Some(directory))
}

/// Cancels `token` at the first SIGTERM or SIGINT.
pub fn watch_termination_signals(token: CancellationToken) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        token.cancel();
    });
    Ok(())
}

/// Cancels `token` at the first SIGHUP, unless the parent has set it to be ignored, as `nohup` does.
pub fn watch_hangup_signal(token: CancellationToken) -> Result<()> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored_signals = (status.lines())
        .find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    let hangup_bit = 1 << (SignalKind::hangup().as_raw_value() - 1);
    if ignored_signals.is_some_and(|mask| mask & hangup_bit == 0) {
        let mut hangup = signal(SignalKind::hangup())?;
        tokio::spawn(async move {
            hangup.recv().await;
            token.cancel();
        });
    }
    Ok(())
}

async fn supervise_role(
    context: NodeContext,
    run_role: impl AsyncFnOnce(NodeContext) -> Result<()>,
) -> Result<()> {
    let node = context.node();
    tracing::info!(name = node.name, role = %node.role, version = env!("CARGO_PKG_VERSION"), "node starting");
    watch_termination_signals(context.shutdown_token().clone())?;
    let hangup = signal(SignalKind::hangup())?;
    let admin_server = HttpServer {
        listener: node.admin.bind_socket()?,
        tls: None,
        limits: ServerLimits {
            max_connections: MAX_ADMIN_CONNECTIONS,
            max_streams: 4,
            ..ServerLimits::default()
        },
    };
    // The admin listener stays open while the role drains.
    tokio::spawn(admin_server.serve(
        build_admin_router(context.clone()),
        CancellationToken::new(),
    ));
    let shutdown_deadline = async {
        context.shutdown_token().cancelled().await;
        tracing::info!("node draining");
        tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
    };
    tokio::select! {
        result = run_role(context.clone()) => result,
        result = watch_files(context.clone(), hangup) => result,
        () = shutdown_deadline => bail!("{} did not drain within {SHUTDOWN_TIMEOUT:?}", node.name),
    }
}

/// The runtime is small so that hundreds of nodes fit on one machine. An edge serves viewers on
/// separate threads, and receives their misses here: about 3.5 Gbit/s on one thread.
fn choose_thread_count(context: &NodeContext) -> Result<usize> {
    let cpu_count = std::thread::available_parallelism()?;
    let maximum = match context.node().role {
        Role::Origin | Role::Shield => 4,
        Role::Gateway => 2,
        Role::Edge => (1 + context.config().edge.threads.unwrap_or(cpu_count).get() / 2).min(4),
    };
    Ok(cpu_count.get().min(maximum))
}
