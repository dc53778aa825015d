//! Starts the parts of an edge, connects them, and drains them at shutdown.

use std::{
    net::SocketAddr,
    num::NonZeroUsize,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use livetier_http::{Server, ServerConfig, TlsConfig};
use livetier_node::NodeContext;
use livetier_relay::{Event, Relay};
use parking_lot::Mutex;
use tokio::sync::mpsc::Receiver;

use crate::{
    access_log,
    audience::Audience,
    environment_builder::EnvironmentBuilder,
    health_meter::HealthMeter,
    listing_publisher::ListingPublisher,
    metrics::Metrics,
    player::PlayerFiles,
    sessions::Sessions,
    steering::{Availability, Health},
    worker::{InboxSender, Message, Shared, Worker},
};

const MONITOR_INTERVAL: Duration = Duration::from_millis(50);
/// The time for which a ready track waits for the other tracks, on an idle and on a saturated edge.
/// Waiting saves writes and adds latency. See `journal/edge-release.md`.
const MIN_BATCH_TIMEOUT: Duration = Duration::from_millis(2);
const MAX_BATCH_TIMEOUT: Duration = Duration::from_millis(60);
/// The time in which workers refuse their held requests. Some HTTP/2 clients read no response after GOAWAY.
const REFUSAL_DURATION: Duration = Duration::from_millis(200);
/// The time that open requests get after the listeners have closed.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_EVENTS_PER_PASS: usize = 1024;

/// An edge whose listeners are open.
pub struct Edge {
    context: NodeContext,
    shared: Arc<Shared>,
    server: Server<Message>,
    environment_builder: EnvironmentBuilder,
    events: Receiver<Event>,
}

impl Edge {
    /// Opens the listeners. Requests are held until [`Self::run`] has listed the live tail.
    pub fn start(context: NodeContext, relay: Relay, events: Receiver<Event>) -> Result<Self> {
        let config = build_server_config(&context)?;
        let mut environment_builder = EnvironmentBuilder::new(context.clone(), relay.clone())?;
        let shared = Arc::new(Shared {
            relay,
            metrics: Metrics::register(&context),
            player: PlayerFiles::load(&context)?,
            access_log: access_log::spawn_writer(),
            environment: Mutex::new(environment_builder.build_environment(Health::MISSING)),
            reports: (0..config.thread_count).map(|_| Mutex::default()).collect(),
            is_closing: false.into(),
            sessions: Sessions::default(),
            audience: Audience::default(),
            stream_totals: Default::default(),
            usage_ledger: Arc::default(),
            inboxes: (0..config.thread_count).map(|_| Arc::default()).collect(),
        });
        let status_shared = Arc::downgrade(&shared);
        context.add_status_source(move |status| {
            if let Some(shared) = status_shared.upgrade() {
                shared.fill_stream_figures(status);
            }
        });
        let addresses: Vec<SocketAddr> = config
            .tls
            .iter()
            .map(|tls| tls.address)
            .chain(config.cleartext_address)
            .collect();
        let worker_shared = shared.clone();
        let server = Server::start(config, move |index, mailbox| {
            Worker::new(index, worker_shared.clone(), mailbox, Instant::now())
        })
        .with_context(|| format!("cannot listen on {addresses:?}"))?;
        Ok(Self {
            context,
            shared,
            server,
            environment_builder,
            events,
        })
    }

    /// Serves until the node shuts down and its viewers have left.
    pub async fn run(self) -> Result<()> {
        let Self {
            context,
            shared,
            server,
            mut environment_builder,
            events,
        } = self;
        let mut health_meter =
            HealthMeter::new(context.clone(), shared.relay.clone(), Instant::now());
        let mut monitor_until = async |is_done: &(dyn Fn(Availability) -> bool + Sync)| {
            loop {
                ensure!(!server.has_failed(), "a playback worker thread has failed");
                let threads = server.get_statistics();
                (shared.metrics).record_statistics(&threads, shared.audience.count_viewers());
                shared.remove_deleted_streams();
                health_meter.update(&shared, &threads, Instant::now());
                *shared.environment.lock() =
                    environment_builder.build_environment(health_meter.health);
                if is_done(health_meter.health.availability) {
                    return Ok(());
                }
                tokio::time::sleep(MONITOR_INTERVAL).await;
                server.advance_watchdog(MONITOR_INTERVAL);
            }
        };
        let serve_and_drain = async {
            monitor_until(&|_| context.shutdown_token().is_cancelled()).await?;
            let deadline =
                Instant::now() + Duration::from_secs(context.config().edge.drain_timeout_s.into());
            monitor_until(&|availability| {
                shared.audience.count_viewers() == 0
                    || availability == Availability::Down
                    || Instant::now() >= deadline
            })
            .await?;
            shared.is_closing.store(true, Ordering::Relaxed);
            let deadline = Instant::now() + REFUSAL_DURATION;
            monitor_until(&|_| Instant::now() >= deadline).await?;
            server.start_drain();
            let deadline = Instant::now() + CLOSE_TIMEOUT;
            let is_closed = || {
                server
                    .get_statistics()
                    .iter()
                    .all(|thread| thread.load.connection_count == 0)
            };
            monitor_until(&|_| is_closed() || Instant::now() >= deadline).await
        };
        let result = tokio::select! {
            result = serve_and_drain => result,
            () = publish_listings(&shared, &server, events) => Err(anyhow!("the relay has stopped")),
            never = shared.usage_ledger.write_periodically(&context) => never,
        };
        // Closing the connections adds their last usage.
        drop(server);
        shared.usage_ledger.write_records(&context).await;
        result
    }
}

fn build_server_config(context: &NodeContext) -> Result<ServerConfig> {
    let (node, config) = (context.node(), context.config());
    let thread_count = config
        .edge
        .threads
        .map_or_else(std::thread::available_parallelism, Ok)
        .map(NonZeroUsize::get)?;
    let tls = node.https.as_ref().map(|listener| TlsConfig {
        ticketer: crate::ticket_key::start_rotation(context),
        ..TlsConfig::new(listener.bind, Arc::new(context.tls().clone()))
    });
    Ok(ServerConfig {
        thread_count,
        tls,
        cleartext_address: node.http.as_ref().map(|listener| listener.bind),
        ..Default::default()
    })
}

/// Sends each publication to every worker, until the relay stops.
async fn publish_listings(
    shared: &Shared,
    server: &Server<Message>,
    mut receiver: Receiver<Event>,
) {
    let mut listing_publisher = ListingPublisher::new(shared.relay.clone(), Instant::now());
    let mut events = Vec::new();
    let pairs = shared
        .inboxes
        .iter()
        .cloned()
        .zip(server.mailboxes().iter().cloned());
    let senders = Vec::from_iter(pairs.map(|(inbox, mailbox)| InboxSender { inbox, mailbox }));
    loop {
        let batch_timeout = MAX_BATCH_TIMEOUT
            .mul_f64(shared.metrics.get_utilization())
            .max(MIN_BATCH_TIMEOUT);
        let deadline = listing_publisher.get_deadline(batch_timeout);
        tokio::select! {
            count = receiver.recv_many(&mut events, MAX_EVENTS_PER_PASS) => if count == 0 { return },
            () = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now).into()), if deadline.is_some() => {}
        }
        let now = Instant::now();
        events
            .drain(..)
            .for_each(|event| listing_publisher.handle_event(event, now));
        if let Some(publication) = listing_publisher.poll_publication(batch_timeout, now) {
            for sender in &senders {
                sender.send_publication(&publication);
            }
        }
    }
}
