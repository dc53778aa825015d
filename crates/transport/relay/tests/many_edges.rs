//! The load tables of up to 1,000 relays in one region, over real HTTP/2 and on Tokio's virtual clock.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use livetier_relay::{
    LoadReport, Relay, RelayOptions, RelayRole, Transport,
    testing::{ScriptedUpstream, build_relay_options},
};
use livetier_wire::{Caller, CallerRole, Server};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::{io::InspectReader, sync::CancellationToken};

const WARM_UP: Duration = Duration::from_millis(3500);
const STEERING_TIMEOUT: Duration = Duration::from_millis(1900);

#[tokio::test(start_paused = true)]
async fn thousand_edges_receive_little_more_than_120_and_notice_dead_ones() {
    let small_byte_count = Region::start(120).await.measure_received_bytes().await;
    let mut region = Region::start(1000).await;
    let byte_count = region.measure_received_bytes().await;
    assert!(
        byte_count < 2 * small_byte_count,
        "each edge receives {byte_count} bytes among 1,000, and {small_byte_count} among 120"
    );
    region.edges.truncate(500);
    sleep(STEERING_TIMEOUT).await;
    region.assert_reporting_count(500);
}

#[tokio::test(start_paused = true)]
async fn dead_edge_is_noticed_while_the_best_shield_withholds_its_table() {
    let mut region = Region::start(4).await;
    region.restart_first_shield();
    sleep(Duration::from_millis(500)).await;
    region.edges.pop();
    sleep(STEERING_TIMEOUT).await;
    region.assert_reporting_count(3);
}

fn create_report(viewer_count: u32) -> LoadReport {
    LoadReport {
        status: [0].into(),
        load: [800, viewer_count, viewer_count].into(),
        ..LoadReport::default()
    }
}

struct Shield {
    server: Arc<Server<ScriptedUpstream>>,
    running: CancellationToken,
}

struct Region {
    upstreams: [Arc<ScriptedUpstream>; 2],
    shields: Arc<Mutex<[Shield; 2]>>,
    edges: Vec<Relay>,
    received_byte_count: Arc<AtomicUsize>,
}

impl Shield {
    fn start(upstream: &Arc<ScriptedUpstream>) -> Self {
        Self {
            server: Server::new(upstream.clone(), CancellationToken::new()),
            running: CancellationToken::new(),
        }
    }
}

impl Region {
    async fn start(edge_count: usize) -> Self {
        let upstreams = [0; 2].map(|_| ScriptedUpstream::new());
        let mut region = Self {
            shields: Arc::new(Mutex::new(upstreams.each_ref().map(Shield::start))),
            upstreams,
            edges: Vec::new(),
            received_byte_count: Arc::default(),
        };
        region.edges = (0..edge_count)
            .map(|index| region.start_edge(format!("edge-{index}")))
            .collect();
        sleep(WARM_UP).await;
        region.assert_reporting_count(edge_count);
        region
    }

    fn start_edge(&self, name: String) -> Relay {
        let options = build_relay_options(RelayRole::Edge, &self.upstreams);
        let first_name = options.upstreams[0].name.clone();
        let (shields, byte_count) = (self.shields.clone(), self.received_byte_count.clone());
        let connect = move |shield_name| -> Box<dyn Transport> {
            let Shield { server, running } =
                &shields.lock()[usize::from(shield_name != first_name)];
            let (client_end, server_end) = tokio::io::duplex(256 << 10);
            let caller = Caller::new(&name, CallerRole::Edge);
            let connection = server.clone().serve_connection(server_end, caller);
            tokio::spawn(running.clone().run_until_cancelled_owned(connection));
            let byte_count = byte_count.clone();
            Box::new(InspectReader::new(client_end, move |bytes| {
                byte_count.fetch_add(bytes.len(), Ordering::Relaxed);
            }))
        };
        let (relay, _) = Relay::start(RelayOptions {
            connector: Arc::new(move |name| Box::pin(std::future::ready(Ok(connect(name))))),
            ..options
        });
        relay.set_load_report(create_report(0));
        relay
    }

    fn restart_first_shield(&self) {
        let shield = Shield::start(&self.upstreams[0]);
        (std::mem::replace(&mut self.shields.lock()[0], shield).running).cancel();
    }

    /// Returns the mean for an edge in one second, in which every load changes 5 times.
    async fn measure_received_bytes(&self) -> usize {
        self.received_byte_count.store(0, Ordering::Relaxed);
        for viewer_count in 30_000..30_005 {
            for edge in &self.edges {
                edge.set_load_report(create_report(viewer_count));
            }
            sleep(Duration::from_millis(200)).await;
        }
        self.received_byte_count.load(Ordering::Relaxed) / self.edges.len()
    }

    fn assert_reporting_count(&self, expected_count: usize) {
        for edge in &self.edges {
            let table = edge.watch_load_table().borrow().clone();
            let entries = table.expect("the edge has a table").entries;
            let reporting = entries.iter().filter(|entry| entry.status.is_some());
            assert_eq!(reporting.count(), expected_count);
        }
    }
}
