//! Connections that deliver requests to a peer's router. As with TCP, a cut delays bytes and keeps
//! their order, and a long cut fails the request although it may still arrive.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use axum::{
    Router,
    body::{Body, HttpBody},
};
use futures::{StreamExt, channel::mpsc, future::BoxFuture};
use http::{Method, Request, Response};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tower::ServiceExt;

use super::{Random, cluster::NAMES, process::Process};
use crate::peers::Connection;

/// The methods of the log's messages, of writes of parts, and of reads.
pub const METHODS: [Method; 3] = [Method::POST, Method::PUT, Method::GET];
/// The share of the requests begun during a cut that never arrive.
const LOSS_PROBABILITY: f64 = 0.5;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Network {
    pub servers: Mutex<[Option<Server>; 3]>,
    pub cuts: Mutex<Vec<Route>>,
    pub max_delay: Mutex<Duration>,
    /// Added to the delay of all bytes to or from each origin.
    pub site_delays_ms: Mutex<[u64; 3]>,
    /// The total size of the bodies of all requests but the log's.
    pub request_bytes: Mutex<u64>,
    /// The time that a connection needs to return one part. Later ones wait for it.
    pub part_transfer_time: Mutex<Duration>,
    random: Random,
}

/// The listeners of a running origin.
#[derive(Clone)]
pub struct Server {
    pub process: Process,
    pub replication: Router,
    pub ingest: Router,
}

/// One direction of the requests with one method, or of their responses.
#[derive(Clone, PartialEq)]
pub struct Route {
    pub from: usize,
    pub to: usize,
    pub method: Method,
}

pub struct SimulatedConnection {
    network: Arc<Network>,
    client: usize,
    server: usize,
    transfer_lock: tokio::sync::Mutex<()>,
}

impl Network {
    pub fn new(random: Random) -> Self {
        Self {
            servers: Mutex::default(),
            cuts: Mutex::default(),
            max_delay: Mutex::default(),
            site_delays_ms: Mutex::default(),
            request_bytes: Mutex::default(),
            part_transfer_time: Mutex::default(),
            random,
        }
    }

    pub fn connect_to(self: &Arc<Self>, client: usize, name: &str) -> SimulatedConnection {
        SimulatedConnection {
            network: self.clone(),
            client,
            transfer_lock: Default::default(),
            server: NAMES.iter().position(|&other| other == name).unwrap(),
        }
    }

    pub fn find_server(&self, index: usize) -> Option<Server> {
        let server = self.servers.lock()[index].clone();
        server.filter(|server| !server.process.killed.is_cancelled())
    }

    /// Completes when bytes that are sent now have arrived.
    fn transmit_bytes(self: &Arc<Self>, route: Route) -> impl Future<Output = ()> + use<> {
        let delay = self.max_delay.lock().mul_f64(self.random.lock().random());
        let site_delays_ms = *self.site_delays_ms.lock();
        let delay =
            delay + Duration::from_millis(site_delays_ms[route.from] + site_delays_ms[route.to]);
        let (network, arrival) = (self.clone(), Instant::now() + delay);
        async move {
            sleep_until(arrival).await;
            while network.cuts.lock().contains(&route) {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Delays each frame of a streamed `body`. Frames in transit outlive their sender.
    fn delay_frames(self: &Arc<Self>, route: Route, body: Body) -> Body {
        if body.size_hint().exact().is_some() {
            return body;
        }
        let (network, (sender, receiver)) = (self.clone(), mpsc::unbounded());
        let frames = body.into_data_stream();
        let frames = frames.map(move |frame| Ok((network.transmit_bytes(route.clone()), frame)));
        tokio::spawn(frames.forward(sender));
        Body::from_stream(receiver.then(|(arrival, frame)| async move {
            arrival.await;
            frame
        }))
    }
}

impl Connection for SimulatedConnection {
    fn wait_until_open(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            while self.network.find_server(self.server).is_none() {
                sleep(POLL_INTERVAL).await;
            }
        })
    }

    fn exchange_request(
        &self,
        request: Request<Body>,
    ) -> BoxFuture<'_, io::Result<Response<Body>>> {
        let [outbound, inbound] =
            [(self.client, self.server), (self.server, self.client)].map(|(from, to)| Route {
                from,
                to,
                method: request.method().clone(),
            });
        Box::pin(async move {
            let network = &self.network;
            let server = network
                .find_server(self.server)
                .ok_or(ErrorKind::NotConnected)?;
            *network.request_bytes.lock() += request.body().size_hint().exact().unwrap_or(0);
            let request = request.map(|body| network.delay_frames(outbound.clone(), body));
            let arrival = network.transmit_bytes(outbound.clone());
            let handler = server.process.spawn_task(async move {
                arrival.await;
                server.replication.oneshot(request).await
            });
            if network.cuts.lock().contains(&outbound) {
                if network.random.lock().random_bool(LOSS_PROBABILITY) {
                    handler.abort();
                }
                timeout(KEEPALIVE_TIMEOUT, network.transmit_bytes(outbound)).await?;
            }
            let Ok(response) = handler.await?.ok_or(ErrorKind::ConnectionReset)?;
            let transfer_time = *network.part_transfer_time.lock();
            if inbound.method == Method::GET && !transfer_time.is_zero() {
                let _guard = self.transfer_lock.lock().await;
                sleep(transfer_time).await;
            }
            timeout(KEEPALIVE_TIMEOUT, network.transmit_bytes(inbound)).await?;
            Ok(response)
        })
    }
}
