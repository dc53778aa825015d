//! Applies changes to the configuration file and the certificates while the node runs.

use std::{os::unix::fs::MetadataExt, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::signal::unix::Signal;

use crate::{Config, NodeConfig, NodeContext};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The inode and change time of each watched file, or `None` for a missing file.
type FileVersions = Vec<Option<(u64, i64, i64)>>;

/// Reloads on `hangup` and whenever a file changes. Invalid files leave the node as it is.
pub(crate) async fn watch_files(context: NodeContext, mut hangup: Signal) -> Result<()> {
    let failure_gauge: Gauge = context.register_metric(
        "config_reload_failed",
        "Whether the files on disk differ from the configuration in use",
        Gauge::default(),
    );
    let failure = Arc::new(Mutex::new(None));
    context.add_status_source({
        let failure = failure.clone();
        move |status| status.warnings.extend(failure.lock().clone())
    });
    // Starting empty covers a change between the first load and the first poll.
    let mut loaded_versions = FileVersions::new();
    loop {
        tokio::select! {
            _ = hangup.recv() => loaded_versions.clear(),
            () = tokio::time::sleep(POLL_INTERVAL) => {}
        }
        let versions = run_blocking(&context, read_file_versions).await?;
        if versions == loaded_versions {
            continue;
        }
        loaded_versions = versions;
        let error = run_blocking(&context, reload_files).await?.err();
        let message = error.map(|error| format!("configuration reload failed: {error:#}"));
        if let Some(message) = &message {
            tracing::error!("{message}");
        }
        failure_gauge.set(message.is_some().into());
        *failure.lock() = message;
    }
}

async fn run_blocking<T: Send + 'static>(
    context: &NodeContext,
    function: fn(&NodeContext) -> T,
) -> Result<T> {
    let context = context.clone();
    Ok(tokio::task::spawn_blocking(move || function(&context)).await?)
}

fn reload_files(context: &NodeContext) -> Result<()> {
    let config = Config::load(context.config_path())?;
    let running = context.node();
    let node = config.find_node(&running.name)?.clone();
    context.tls().reload(&config, &node)?;
    tracing::info!(
        node_count = config.nodes.len(),
        "configuration and certificates loaded"
    );
    context.publish_config(config);
    let static_keys = NodeConfig {
        https_certificate: running.https_certificate.clone(),
        https_private_key: running.https_private_key.clone(),
        ..node
    };
    ensure!(
        static_keys == *running,
        "the changed entry of {} needs a restart of that node",
        running.name
    );
    Ok(())
}

fn read_file_versions(context: &NodeContext) -> FileVersions {
    let config = context.config();
    let node = config
        .find_node(&context.node().name)
        .unwrap_or(context.node());
    [
        context.config_path(),
        &config.ca_certificate,
        &config.identity_path(&node.name),
        &config.https_certificate_path(&node.name),
    ]
    .into_iter()
    .chain(node.https_certificate.as_deref())
    .chain(node.https_private_key.as_deref())
    .map(|path| {
        path.metadata()
            .ok()
            .map(|file| (file.ino(), file.ctime(), file.ctime_nsec()))
    })
    .collect()
}
