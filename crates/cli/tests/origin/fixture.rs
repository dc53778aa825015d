//! Three origins with controllable links and disks, and one stream of parts that verify themselves.

use std::{
    ops::{Deref, Range},
    time::Duration,
};

use bytes::Bytes;
use futures::TryStreamExt;
use livetier_cluster::{
    Signal, Topology,
    testing::{TEST_TIMEOUT, TestCluster, wait_until},
};
use livetier_harness::{
    disk::{DiskControl, DiskFault},
    link::{Flow, Impairment, Link},
};
use livetier_node::{Config, TokenScope, settings::OriginSettings, status::NodeStatus};
use livetier_timeline::{Epoch, MAX_PART_BYTES, PartKey, TrackId};
use livetier_wire::{FetchError, FetchRequest, Priority, client::Connection};
use reqwest::{Method, RequestBuilder, Response, StatusCode, header::HeaderMap};
use serde_json::{Value, json};
use tokio::{net::TcpStream, task::JoinSet};

pub const NAMES: [&str; 3] = ["origin-1", "origin-2", "origin-3"];
pub const STREAM_PATH: &str = "/v1/streams/test";
pub const REVISION_HEADER: &str = "livetier-revision";
pub const PART_BYTES: u64 = 80_000;

pub struct Origins {
    pub cluster: TestCluster,
    /// Each with the origin that dials it and the origin behind it.
    links: Vec<(&'static str, &'static str, Link)>,
    disks: Vec<(&'static str, DiskControl)>,
    pub epoch: Epoch,
}

/// A fault of one origin that the other two must hide.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    Pause,
    CutBothWays,
    CutOutgoing,
    CutIncoming,
    FailFsync,
    Terminate,
}

pub const FAULTS: [Fault; 7] = [
    Fault::Kill,
    Fault::Pause,
    Fault::CutBothWays,
    Fault::CutOutgoing,
    Fault::CutIncoming,
    Fault::FailFsync,
    Fault::Terminate,
];

pub fn list_peers(name: &str) -> Vec<&'static str> {
    NAMES.into_iter().filter(|&peer| peer != name).collect()
}

pub fn create_definition(window_s: u32) -> Value {
    json!({
        "target_duration_s": 1, "part_target_s": 1.0, "window_s": window_s,
        "tracks": [{"name": "v0", "kind": "video", "bandwidth": 400_000, "codecs": "avc1.64001e"}],
    })
}

pub fn create_part_bytes(index: u64) -> Vec<u8> {
    index.to_le_bytes().repeat(PART_BYTES as usize / 8)
}

/// Repeats `request` while its outcome is unknown, as the API requires of every client. Once an
/// origin has asked for a precondition, it states the revision of the latest reply.
pub async fn send_with_retries(request: RequestBuilder) -> Response {
    let (mut response, mut headers) = (None, HeaderMap::new());
    wait_until("a request has a definite outcome", async || {
        let attempt = request.try_clone().unwrap().headers(headers.clone());
        let Ok(reply) = attempt.send().await else {
            return false;
        };
        let needs_precondition = reply.status() == StatusCode::PRECONDITION_REQUIRED;
        if needs_precondition || !headers.is_empty() {
            headers.insert(REVISION_HEADER, reply.headers()[REVISION_HEADER].clone());
        }
        !needs_precondition && response.insert(reply).status() != StatusCode::SERVICE_UNAVAILABLE
    })
    .await;
    response.unwrap()
}

pub async fn fetch_key(
    connection: &Connection,
    key: PartKey,
    priority: Priority,
) -> Result<Vec<u8>, FetchError> {
    let fetch = connection.fetch_part(FetchRequest::new(key, priority));
    let response = tokio::time::timeout(TEST_TIMEOUT, fetch)
        .await
        .unwrap()
        .unwrap()?;
    let chunks: Vec<_> = response.chunks.try_collect().await.unwrap();
    Ok(chunks.concat())
}

impl Origins {
    /// Writes the configuration. A shield is configured for its certificate, and never started.
    pub fn create(settings: OriginSettings) -> Self {
        Self::create_with_config(|config| config.origin = settings)
    }

    pub fn create_with_config(edit_config: impl FnOnce(&mut Config)) -> Self {
        Self::create_with_topology(Topology::new(1, 0), edit_config)
    }

    pub fn create_with_topology(
        mut topology: Topology,
        edit_config: impl FnOnce(&mut Config),
    ) -> Self {
        // No test starts a gateway, and `end` needs each configured one to answer.
        topology
            .nodes
            .retain(|node| node.role != livetier_node::Role::Gateway);
        let program = env!("CARGO_BIN_EXE_livetier");
        let cluster = TestCluster::create(program, topology, edit_config);
        Self {
            cluster,
            links: Vec::new(),
            disks: Vec::new(),
            epoch: Epoch(0),
        }
    }

    /// Starts origins with default settings, a proxy on each link and a fault control on each disk.
    pub async fn start_with_fault_controls() -> Self {
        let mut origins = Self::create(OriginSettings::default());
        for name in NAMES {
            let mut config = origins.config().clone();
            for peer in list_peers(name) {
                let node = config
                    .nodes
                    .iter_mut()
                    .find(|node| node.name == peer)
                    .unwrap();
                let listener = node.replication.as_mut().unwrap();
                let link = Link::start(
                    ([127, 0, 0, 1], 0).into(),
                    listener.bind,
                    Duration::ZERO,
                    None,
                )
                .unwrap();
                listener.advertise = Some(link.address().to_string());
                origins.links.push((name, peer, link));
            }
            origins.cluster.set_node_config(name, &config).unwrap();
            let disk = DiskControl::create(origins.directory(), name).unwrap();
            origins.cluster.spec_mut(name).unwrap().environment = disk.build_environment();
            origins.disks.push((name, disk));
        }
        origins.start_nodes().await
    }

    /// Starts the origins, and creates the stream at [`STREAM_PATH`].
    pub async fn start_nodes(mut self) -> Self {
        self.restart_origins(&NAMES).await;
        self.create_stream(7200).await;
        self
    }

    pub async fn create_stream(&mut self, window_s: u32) {
        let init_path = format!("{STREAM_PATH}/tracks/v0/init");
        for request in [
            self.build_request(NAMES[0], Method::PUT, STREAM_PATH)
                .json(&create_definition(window_s)),
            self.build_request(NAMES[1], Method::PUT, &init_path)
                .body("init"),
        ] {
            send_with_retries(request).await.error_for_status().unwrap();
        }
        self.update_epoch(NAMES[2]).await;
    }

    pub async fn update_epoch(&mut self, name: &str) {
        self.epoch = self.get_stream(name).await["epoch"]
            .as_str()
            .unwrap()
            .parse()
            .unwrap();
    }

    pub async fn restart_origins(&self, names: &[&str]) {
        futures::future::join_all(names.iter().map(|name| self.restart_node(name))).await;
    }

    pub async fn kill_and_wipe(&self, name: &str) {
        self.kill_node(name).await.unwrap();
        self.wipe_data(name).unwrap();
    }

    pub fn build_anonymous_request(
        &self,
        name: &str,
        method: Method,
        path: &str,
    ) -> RequestBuilder {
        let url = self.node(name).http_url().unwrap() + path;
        self.client().request(method, url).timeout(TEST_TIMEOUT)
    }

    pub fn build_request(&self, name: &str, method: Method, path: &str) -> RequestBuilder {
        let is_admin = method == Method::DELETE || path == "/v1/steering";
        let token = self.read_token(if is_admin {
            TokenScope::Admin
        } else {
            TokenScope::Ingest
        });
        self.build_anonymous_request(name, method, path)
            .bearer_auth(token)
    }

    /// Part `index` is the only part of segment `index`.
    pub fn build_upload(&self, name: &str, index: u64) -> RequestBuilder {
        let path = format!("{STREAM_PATH}/tracks/v0/parts/{index}/0?duration_us=1000000&last=true");
        self.build_request(name, Method::PUT, &path)
            .body(create_part_bytes(index))
    }

    /// Uploads the parts `indices` to each of `names` in turn.
    pub async fn publish_parts(&self, names: &[&str], indices: Range<u64>) {
        for (index, name) in indices.zip(names.iter().cycle()) {
            send_with_retries(self.build_upload(name, index))
                .await
                .error_for_status()
                .unwrap();
        }
    }

    pub async fn get_stream(&self, name: &str) -> Value {
        let response = send_with_retries(self.build_request(name, Method::GET, STREAM_PATH)).await;
        response.error_for_status().unwrap().json().await.unwrap()
    }

    pub async fn fetch_status(&self, name: &str) -> Option<NodeStatus> {
        let request = self
            .client()
            .get(self.node(name).admin_url() + "/v1/status");
        request.send().await.ok()?.json().await.ok()
    }

    pub async fn has_state(&self, name: &str, state: &str) -> bool {
        let replication = self
            .fetch_status(name)
            .await
            .and_then(|status| status.replication);
        replication.is_some_and(|replication| replication.state == state)
    }

    pub async fn find_leader(&self) -> &'static str {
        let mut index = 0;
        wait_until("an origin leads", async || {
            index = (index + 1) % NAMES.len();
            self.has_state(NAMES[index], "leader").await
        })
        .await;
        NAMES[index]
    }

    pub async fn connect_as_shield(&self, name: &str) -> Connection {
        let (node, shield) = (self.node(name), self.load_context("shield-1"));
        let socket = TcpStream::connect(node.internal.as_ref().unwrap().bind)
            .await
            .unwrap();
        let transport = shield
            .tls()
            .connect_peer(socket, &node.identity())
            .await
            .unwrap();
        let (connection, driver) = Connection::perform_handshake(transport).await.unwrap();
        tokio::spawn(driver);
        connection
    }

    pub async fn fetch_part(
        &self,
        connection: &Connection,
        index: u64,
    ) -> Result<Vec<u8>, FetchError> {
        let key = PartKey {
            epoch: self.epoch,
            track: TrackId(0),
            index,
        };
        fetch_key(connection, key, Priority::Rewind).await
    }

    /// Sends parts of the largest size to a position that takes none. Each connection carries one
    /// upload over HTTP/1.1, or `stream_count` over HTTP/2. All of them start together.
    pub async fn flood_with_uploads(
        &self,
        name: &str,
        connection_count: usize,
        stream_count: Option<usize>,
    ) {
        let url = self.node(name).https_url().unwrap() + STREAM_PATH;
        let (token, body) = (
            self.read_token(TokenScope::Ingest),
            Bytes::from(vec![1; MAX_PART_BYTES as usize]),
        );
        let mut uploads = Vec::new();
        for _ in 0..connection_count {
            let builder = self.config().create_client_builder().unwrap();
            let builder = if stream_count.is_some() {
                builder
            } else {
                builder.http1_only()
            };
            let client = builder.build().unwrap();
            send_with_retries(client.get(&url).bearer_auth(&token))
                .await
                .bytes()
                .await
                .unwrap();
            let url = format!("{url}/tracks/v0/parts/0/1000?duration_us=1");
            let create_upload = |_| {
                client
                    .put(&url)
                    .bearer_auth(&token)
                    .body(body.clone())
                    .send()
            };
            uploads.extend((0..stream_count.unwrap_or(1)).map(create_upload));
        }
        JoinSet::from_iter(uploads).join_all().await;
    }

    pub fn read_peak_memory_mib(&self, name: &str) -> u64 {
        let path = format!("/proc/{}/status", self.process(name).unwrap().pid());
        let status = std::fs::read_to_string(path).unwrap();
        let mut words = status
            .split_whitespace()
            .skip_while(|&word| word != "VmHWM:");
        words.nth(1).unwrap().parse::<u64>().unwrap() / 1024
    }

    pub async fn assert_parts_served(&self, names: &[&str], indices: Range<u64>) {
        for name in names {
            let connection = self.connect_as_shield(name).await;
            for index in indices.clone() {
                let is_equal = self
                    .fetch_part(&connection, index)
                    .await
                    .map(|bytes| bytes == create_part_bytes(index));
                assert_eq!(is_equal, Ok(true), "part {index} on {name}");
            }
        }
    }

    pub fn set_disk_fault(&self, names: &[&str], fault: Option<DiskFault>) {
        for (_, disk) in self.disks.iter().filter(|(name, _)| names.contains(name)) {
            disk.set_fault(0, fault).unwrap();
        }
    }

    /// Applies `impairment` to the bytes for whose sender and recipient `is_affected` is true.
    pub fn impair_links(&self, impairment: &Impairment, is_affected: impl Fn(&str, &str) -> bool) {
        for (client, server, link) in &self.links {
            for (flow, from, to) in [
                (Flow::ToServer, client, server),
                (Flow::ToClient, server, client),
            ] {
                if is_affected(from, to) {
                    link.add_impairment(0, flow, impairment.clone());
                }
            }
        }
    }

    pub fn heal_links(&self) {
        self.links
            .iter()
            .for_each(|(_, _, link)| link.remove_impairments(0));
    }

    pub fn inject_fault(&self, name: &str, fault: Fault) {
        match fault {
            Fault::Kill => self.signal_node(name, Signal::KILL).unwrap(),
            Fault::Pause => self.signal_node(name, Signal::STOP).unwrap(),
            Fault::Terminate => self.signal_node(name, Signal::TERM).unwrap(),
            Fault::CutBothWays => {
                self.impair_links(&Impairment::Drop, |from, to| from == name || to == name)
            }
            Fault::CutOutgoing => self.impair_links(&Impairment::Drop, |from, _| from == name),
            Fault::CutIncoming => self.impair_links(&Impairment::Drop, |_, to| to == name),
            Fault::FailFsync => self.set_disk_fault(
                &[name],
                Some(DiskFault {
                    is_sync_failing: true,
                    ..DiskFault::default()
                }),
            ),
        }
    }

    /// Ends `fault`, and waits until the origin `name` is ready.
    pub async fn heal_fault(&self, name: &str, fault: Fault) {
        match fault {
            Fault::Kill | Fault::Terminate => {
                let status = self.process(name).unwrap().wait().await.unwrap();
                assert_eq!(status.success(), fault == Fault::Terminate);
                self.start_node(name).unwrap();
            }
            Fault::Pause => self.signal_node(name, Signal::CONT).unwrap(),
            Fault::FailFsync => self.set_disk_fault(&[name], None),
            Fault::CutBothWays | Fault::CutOutgoing | Fault::CutIncoming => self.heal_links(),
        }
        self.wait_until_ready(name, TEST_TIMEOUT).await.unwrap();
    }
}

impl Deref for Origins {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}
