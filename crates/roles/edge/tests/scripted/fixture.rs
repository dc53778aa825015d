//! An in-process edge whose stream `final` has the tracks `v0` and `v1`.

use std::ops::Range;

use bytes::Bytes;
use livetier_cluster::{
    Topology,
    testing::{TEST_TIMEOUT, TestCluster, wait_until},
};
use livetier_edge::{Edge, PlaybackKeys};
use livetier_node::{Config, NodeContext};
use livetier_relay::{
    Relay, RelayRole,
    testing::{ScriptedUpstream, build_definition, build_relay_options},
};
use livetier_sequencer::Command;
use livetier_timeline::{Epoch, PartKey, StreamDefinition, TrackId};
use reqwest::{Client, RequestBuilder, Response, StatusCode, Version};
use tokio::task::JoinHandle;

pub const STREAM: &str = "final";
/// Streams whose names start with this need a token.
pub const PROTECTED_STREAM: &str = "paid";
pub const PART_LENGTH: usize = 8000;

pub struct TestEdge {
    pub upstream: std::sync::Arc<ScriptedUpstream>,
    pub context: NodeContext,
    pub client: Client,
    pub origin: String,
    pub epoch: Epoch,
    pub task: JoinHandle<anyhow::Result<()>>,
    version: Version,
    _cluster: TestCluster,
}

impl TestEdge {
    /// Starts a cold edge after `part_count` parts of `v0`, in segments of 6, and waits until it is ready.
    pub async fn start(version: Version, part_count: u64) -> Self {
        Self::start_with_config(version, part_count, |_| ()).await
    }

    pub async fn start_with_config(
        version: Version,
        part_count: u64,
        edit: impl FnOnce(&mut Config),
    ) -> Self {
        let cluster = TestCluster::create("", Topology::new(1, 2), |config| {
            config.edge.threads = 2.try_into().ok();
            config.edge.drain_timeout_s = 1;
            config.edge.protected_streams = vec![format!("{PROTECTED_STREAM}*")];
            edit(config);
        });
        let mut keys = PlaybackKeys::default();
        keys.add_key().unwrap();
        std::fs::write(cluster.config().playback_keys_path(), keys.to_text()).unwrap();
        let upstream = ScriptedUpstream::new();
        let definition = StreamDefinition {
            segment_duration_us: Some(2_000_000),
            ..build_definition(2)
        };
        let epoch = upstream.create_stream(STREAM, definition);
        for index in 0..part_count {
            upstream.publish_next_part(STREAM, "v0", create_part(index));
        }
        let context = cluster.load_context("edge-1");
        let (relay, events) = Relay::start(build_relay_options(
            RelayRole::Edge,
            std::slice::from_ref(&upstream),
        ));
        let task = tokio::spawn(Edge::start(context.clone(), relay, events).unwrap().run());
        wait_until("the edge is ready", async || context.is_ready()).await;
        let origin = if version == Version::HTTP_2 {
            context.node().https_url()
        } else {
            context.node().http_url()
        };
        let client = create_client(&context);
        Self {
            upstream,
            context,
            client,
            origin: origin.unwrap(),
            epoch,
            task,
            version,
            _cluster: cluster,
        }
    }

    pub fn get_part_key(&self, index: u64) -> PartKey {
        PartKey {
            epoch: self.epoch,
            track: TrackId(0),
            index,
        }
    }

    /// Publishes the parts of `v0` with `indices`, which must be the next ones.
    pub fn publish_parts(&self, indices: Range<u64>) {
        for index in indices {
            assert_eq!(
                self.upstream
                    .publish_next_part(STREAM, "v0", create_part(index))
                    .index,
                index
            );
        }
    }

    pub fn end_stream(&self) {
        self.upstream
            .apply_command(Command::EndStream {
                stream: STREAM.into(),
            })
            .unwrap();
    }

    /// `path` is absolute, or relative to the directory of `v0`.
    pub fn format_url(&self, path: &str) -> String {
        match path.starts_with('/') {
            true => format!("{}{path}", self.origin),
            false => format!("{}/live/{STREAM}/{}/v0/{path}", self.origin, self.epoch),
        }
    }

    pub fn build_request(&self, path: &str) -> RequestBuilder {
        self.client.get(self.format_url(path))
    }

    pub async fn fetch_response(&self, path: &str) -> Response {
        let response = send_request(self.build_request(path)).await;
        assert_eq!(response.version(), self.version);
        response
    }

    pub async fn fetch_status(&self, path: &str) -> StatusCode {
        self.fetch_response(path).await.status()
    }

    pub async fn fetch_text(&self, path: &str) -> String {
        self.fetch_response(path)
            .await
            .error_for_status()
            .unwrap()
            .text()
            .await
            .unwrap()
    }

    pub async fn wait_until_refused(&self, path: &str) {
        wait_until(&format!("{path} gets 503"), async || {
            self.build_request(path).send().await.unwrap().status() == 503
        })
        .await;
    }

    /// Sends a request in the background, and checks that the edge holds it.
    pub async fn hold_request(&self, path: &str) -> JoinHandle<Response> {
        let task = tokio::spawn(send_request(self.build_request(path)));
        // Each of these takes a probe's round trip, which is longer than an answer without a hold.
        for _ in 0..3 {
            assert_eq!(self.fetch_status("/live/absent/master.m3u8").await, 404);
        }
        assert!(!task.is_finished(), "{path} was not held");
        task
    }
}

/// Creates a client with its own connections.
pub fn create_client(context: &NodeContext) -> Client {
    context
        .config()
        .create_client_builder()
        .unwrap()
        .timeout(TEST_TIMEOUT)
        .connect_timeout(TEST_TIMEOUT)
        .build()
        .unwrap()
}

/// Sends `request` until the answer is not 503, which an edge on a busy machine may rightly give.
pub async fn send_request(request: RequestBuilder) -> Response {
    let deadline = std::time::Instant::now() + TEST_TIMEOUT;
    loop {
        let response = request.try_clone().unwrap().send().await.unwrap();
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
        if response.status() != 503 || std::time::Instant::now() > deadline {
            return response;
        }
    }
}

pub fn create_part(index: u64) -> Bytes {
    (0..PART_LENGTH as u64 / 8)
        .flat_map(|word| (index << 32 | word).to_le_bytes())
        .collect()
}

pub fn join_parts(indices: Range<u64>) -> Bytes {
    indices.flat_map(create_part).collect()
}
