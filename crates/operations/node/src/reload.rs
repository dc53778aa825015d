//! Applies changes to the configuration file and the certificates while the node runs.

use std::{os::unix::fs::MetadataExt, time::Duration};

use anyhow::{Result, anyhow};
use tokio::signal::unix::Signal;

use crate::context::NODE_ENTRY_SUBJECT;
use crate::{Config, NodeConfig, NodeContext};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The inode and change time of each watched file, or `None` for a missing file.
type FileVersions = Vec<Option<(u64, i64, i64)>>;

/// Reloads on `hangup` and whenever a file changes. An invalid file leaves its previous content in
/// effect, and is read again at each poll.
pub(crate) async fn watch_files(context: NodeContext, mut hangup: Signal) -> Result<()> {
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
        let error = run_blocking(&context, reload_files).await?.err();
        context.record_reload("configuration", error.as_ref());
        // The cause of an error may be transient, or in a file that only the new configuration names.
        loaded_versions = if error.is_none() {
            versions
        } else {
            Vec::new()
        };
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
    let node = config.resolve_node(&running.name, context.port_offset())?;
    let previous_authorities = context.tls().get_authorities();
    let tls_result = context.tls().reload(&config, &node);
    let node_count = config.nodes.len();
    let has_new_authorities = context.tls().get_authorities() != previous_authorities;
    context.publish_config(config, has_new_authorities);
    tls_result?;
    let static_keys = NodeConfig {
        https_certificate: running.https_certificate.clone(),
        https_private_key: running.https_private_key.clone(),
        shield_index: running.shield_index,
        ..node
    };
    let error = (static_keys != *running).then(|| {
        anyhow!(
            "the changed entry of {} needs a restart of that node",
            running.name
        )
    });
    context.record_reload(NODE_ENTRY_SUBJECT, error.as_ref());
    tracing::info!(node_count, "configuration and certificates loaded");
    Ok(())
}

fn read_file_versions(context: &NodeContext) -> FileVersions {
    let config = context.config();
    let node = config.resolve_node(&context.node().name, context.port_offset());
    let node = node.as_ref().unwrap_or(context.node());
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
