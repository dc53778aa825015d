//! The handle through which a role uses the services of its process.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use anyhow::{Context, Result};
use axum::Router;
use http::StatusCode;
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::{
    metrics::gauge::Gauge,
    registry::{Metric, Registry},
};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::{
    Config, NodeConfig, Role, status::NodeStatus, tcp_options::report_refused_options, tls::NodeTls,
};

/// A change that waits for a restart. It does not fail `status --check`, which a rolling restart uses.
pub(crate) const NODE_ENTRY_SUBJECT: &str = "node entry";

/// The body of `/readyz` at a node that can serve, but is drained.
pub const DRAINED_BODY: &str = "drained\n";

/// The state that a role shares with the admin listener and the reloader. Clones share it.
#[derive(Clone)]
pub struct NodeContext(Arc<SharedState>);

type StatusSource = Box<dyn Fn(&mut NodeStatus) + Send + Sync>;

struct SharedState {
    config_path: PathBuf,
    node: NodeConfig,
    port_offset: u16,
    config: watch::Sender<Arc<Config>>,
    tls: NodeTls,
    registry: Mutex<Registry>,
    is_ready: AtomicBool,
    is_drained: AtomicBool,
    /// The error of each subject whose latest reload failed.
    reload_errors: Mutex<BTreeMap<&'static str, String>>,
    reload_failed: Gauge,
    status_sources: Mutex<Vec<StatusSource>>,
    admin_routes: Mutex<Router>,
    shutdown: CancellationToken,
    start_time: Instant,
}

impl NodeContext {
    /// Loads the configuration and the certificates of the node `name`, and creates its `data_dir`.
    pub fn load(config_path: &Path, name: &str) -> Result<Self> {
        Self::load_with_port_offset(config_path, name, 0)
    }

    /// Like [`Self::load`]. `port_offset` is added to each port of a pool's member.
    pub fn load_with_port_offset(config_path: &Path, name: &str, port_offset: u16) -> Result<Self> {
        let config = Config::load(config_path)?;
        let node = config
            .resolve_node(name, port_offset)
            .with_context(|| config_path.display().to_string())?;
        let tls = NodeTls::load(&config, &node)?;
        let creation = std::fs::create_dir_all(&node.data_dir);
        // A cache serves without its disk.
        if matches!(node.role, Role::Origin | Role::Gateway) {
            creation
                .with_context(|| format!("cannot create data_dir {}", node.data_dir.display()))?;
        }
        let (mut registry, reload_failed) = (Registry::with_prefix("livetier"), Gauge::default());
        registry.register(
            "config_reload_failed",
            "Whether the files on disk are invalid, or change the entry of this node",
            reload_failed.clone(),
        );
        Ok(Self(Arc::new(SharedState {
            config_path: config_path.to_owned(),
            node,
            port_offset,
            config: watch::Sender::new(Arc::new(config)),
            tls,
            registry: Mutex::new(registry),
            reload_errors: Mutex::default(),
            reload_failed,
            is_ready: AtomicBool::new(false),
            is_drained: AtomicBool::new(false),
            status_sources: Mutex::default(),
            admin_routes: Mutex::default(),
            shutdown: CancellationToken::new(),
            start_time: Instant::now(),
        })))
    }

    /// This node's entry, as it was when the process started.
    pub fn node(&self) -> &NodeConfig {
        &self.0.node
    }

    /// What this node adds to the ports of its pool.
    pub fn port_offset(&self) -> u16 {
        self.0.port_offset
    }

    /// The latest valid configuration. Call it per request to follow token rotation.
    pub fn config(&self) -> Arc<Config> {
        self.0.config.borrow().clone()
    }

    /// The path of the configuration file.
    pub fn config_path(&self) -> &Path {
        &self.0.config_path
    }

    /// Subscribes to reloads, through which shields and edges join and leave.
    pub fn watch_config(&self) -> watch::Receiver<Arc<Config>> {
        self.0.config.subscribe()
    }

    /// This node's certificates.
    pub fn tls(&self) -> &NodeTls {
        &self.0.tls
    }

    /// Exports `metric` as `livetier_{name}` and returns it. A counter gets the suffix `_total`.
    pub fn register_metric<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.lock_registry().register(name, help, metric.clone());
        metric
    }

    /// Locks the metrics registry, whose prefix is `livetier`.
    pub fn lock_registry(&self) -> MutexGuard<'_, Registry> {
        self.0.registry.lock()
    }

    /// Sets whether the role can serve. A node starts as not ready.
    pub fn set_ready(&self, is_ready: bool) {
        if self.0.is_ready.swap(is_ready, Ordering::Relaxed) != is_ready {
            tracing::info!(is_ready, "readiness changed");
        }
    }

    /// Whether the role is ready, clients can accept its certificate, and shutdown has not begun.
    pub fn is_ready(&self) -> bool {
        self.0.is_ready.load(Ordering::Relaxed)
            && !self.0.shutdown.is_cancelled()
            && self.0.tls.check_https_certificate().is_ok()
    }

    /// Sets whether the operator has drained this node, which then fails `/readyz` but can serve.
    pub fn set_drained(&self, is_drained: bool) {
        self.0.is_drained.store(is_drained, Ordering::Relaxed);
    }

    /// Returns the status and the body of the reply to `GET /readyz`.
    pub fn get_readiness_reply(&self) -> (StatusCode, &'static str) {
        if !self.is_ready() {
            (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
        } else if self.0.is_drained.load(Ordering::Relaxed) {
            (StatusCode::SERVICE_UNAVAILABLE, DRAINED_BODY)
        } else {
            (StatusCode::OK, "ready\n")
        }
    }

    /// Reports the result of reloading `subject` in the status, the metrics and the log.
    pub fn record_reload(&self, subject: &'static str, error: Option<&anyhow::Error>) {
        let mut errors = self.0.reload_errors.lock();
        let previous_message = errors.remove(subject);
        if let Some(error) = error {
            let message = format!("{subject} reload failed: {error:#}");
            if previous_message.as_ref() != Some(&message) {
                tracing::error!("{message}");
            }
            errors.insert(subject, message);
        }
        self.0.reload_failed.set((!errors.is_empty()).into());
    }

    /// Adds a function that fills in its fields of each status report. It must not block.
    pub fn add_status_source(&self, source: impl Fn(&mut NodeStatus) + Send + Sync + 'static) {
        self.0.status_sources.lock().push(Box::new(source));
    }

    /// Builds the status report from all sources.
    pub fn collect_status(&self) -> NodeStatus {
        let errors = self.0.reload_errors.lock().clone();
        let mut status = NodeStatus {
            name: self.0.node.name.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            pid: std::process::id(),
            ready: self.is_ready(),
            uptime_ms: self.0.start_time.elapsed().as_millis() as u64,
            has_reload_failed: errors.keys().any(|&subject| subject != NODE_ENTRY_SUBJECT),
            access_checksum: self.config().compute_access_checksum(),
            origin_addresses: Some(self.config().format_origin_addresses()),
            warnings: errors.into_values().collect(),
            ..NodeStatus::default()
        };
        if let Err(error) = self.0.tls.check_https_certificate() {
            status
                .warnings
                .push(format!("Clients cannot connect: {error}."));
        }
        if let Err(error) = self.0.tls.check_https_name() {
            status.warnings.push(format!("Clients cannot use the advertised host: {error}. Set public_host or edge.provider_urls."));
        }
        report_refused_options(&mut status);
        for source in self.0.status_sources.lock().iter() {
            source(&mut status);
        }
        status
    }

    /// Adds `routes` to the admin listener. Methods other than GET and HEAD need the admin token.
    pub fn add_admin_routes(&self, routes: Router) {
        let mut router = self.0.admin_routes.lock();
        *router = std::mem::take(&mut *router).merge(routes);
    }

    /// The token that SIGTERM and SIGINT cancel. The role then drains and returns from `run`.
    pub fn shutdown_token(&self) -> &CancellationToken {
        &self.0.shutdown
    }

    pub(crate) fn admin_routes(&self) -> Router {
        self.0.admin_routes.lock().clone()
    }

    /// A client that was built from the configuration also depends on the content of `ca_certificate`.
    pub(crate) fn publish_config(&self, config: Config, has_new_authorities: bool) {
        if has_new_authorities || config != *self.config() {
            self.0.config.send_replace(Arc::new(config));
        }
    }
}

/// Other listeners can be behind a different proxy for each node.
impl Config {
    /// Returns the value of [`NodeStatus::origin_addresses`].
    pub fn format_origin_addresses(&self) -> String {
        let mut urls = Vec::from_iter(
            self.nodes_with_role(Role::Origin)
                .map(NodeConfig::admin_url),
        );
        urls.sort_unstable();
        urls.join(" ")
    }
}
