//! A cluster with two gateways, one shield and one edge.

use std::ops::Deref;

use livetier_cluster::{
    Topology,
    testing::{TEST_TIMEOUT, TestCluster, wait_until},
};
use livetier_node::{
    ClusterAccess, Config, Role, TokenScope,
    status::{EncoderStatus, NodeStatus},
};
use livetier_publisher::IngestClient;
use serde_json::Value;

use crate::playback::{Rendition, fetch_renditions};

pub const GATEWAY: &str = "gateway-1";
pub const STANDBY_GATEWAY: &str = "gateway-2";

pub struct Fixture {
    pub cluster: TestCluster,
    pub ingest: IngestClient,
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with_config(|_| {}).await
    }

    /// For input that has no holes, but whose connections a busy machine may reorder by seconds.
    pub async fn start_with_long_reorder_timeout() -> Self {
        Self::start_with_config(|config| config.gateway.reorder_timeout_ms = 5000).await
    }

    pub async fn start_with_config(edit_config: impl FnOnce(&mut Config)) -> Self {
        let fixture = Self::create(edit_config);
        fixture.start_all(TEST_TIMEOUT).await.unwrap();
        fixture
    }

    /// Writes the configuration, and starts no node.
    pub fn create(edit_config: impl FnOnce(&mut Config)) -> Self {
        let mut topology = Topology::new(1, 1);
        let mut standby = topology
            .nodes
            .iter()
            .find(|node| node.role == Role::Gateway)
            .unwrap()
            .clone();
        standby.name = STANDBY_GATEWAY.into();
        topology.nodes.push(standby);
        let cluster = TestCluster::create(env!("CARGO_BIN_EXE_livetier"), topology, edit_config);
        let access = ClusterAccess::load(&cluster.config_path()).unwrap();
        let ingest = IngestClient::new(
            &access.config,
            &access.origin_urls(),
            cluster.read_token(TokenScope::Ingest),
        )
        .unwrap();
        Self { cluster, ingest }
    }

    pub fn build_cmaf_url(&self, gateway: &str, stream: &str) -> String {
        format!(
            "{}/v1/cmaf/{stream}",
            self.node(gateway).http_url().unwrap()
        )
    }

    /// Waits until each track of `stream` has committed every part before `position`.
    pub async fn wait_for_position(&self, stream: &str, position: (u64, u32)) {
        wait_until(&format!("{stream} reaches {position:?}"), async || {
            let status = self.ingest.get_stream(stream).await.ok().flatten();
            status.is_some_and(|status| {
                status
                    .definition
                    .tracks
                    .iter()
                    .all(|track| (track.next_msn, track.next_part) >= position)
            })
        })
        .await;
    }

    pub async fn wait_for_empty_spool(&self, gateway: &str, stream: &str) {
        wait_until("the spool is empty", async || {
            self.fetch_encoder_status(gateway, stream)
                .await
                .pending_parts
                == 0
        })
        .await;
    }

    pub async fn wait_for_error(&self, stream: &str, expected: &str) {
        wait_until(&format!("the status shows {expected:?}"), async || {
            let status = self.fetch_encoder_status(GATEWAY, stream).await;
            status
                .last_error
                .is_some_and(|error| error.contains(expected))
        })
        .await;
    }

    pub async fn fetch_encoder_status(&self, gateway: &str, stream: &str) -> EncoderStatus {
        let request = self
            .client()
            .get(self.node(gateway).admin_url() + "/v1/status");
        let response = request
            .bearer_auth(self.read_token(TokenScope::Admin))
            .send()
            .await
            .unwrap();
        let status: NodeStatus = response.json().await.unwrap();
        status
            .encoders
            .into_iter()
            .find(|encoder| encoder.stream == stream)
            .unwrap_or_default()
    }

    /// Ends `stream` once the gateways have published all that they hold, and downloads it.
    pub async fn finish_stream(&self, stream: &str) -> Vec<Rendition> {
        for gateway in [GATEWAY, STANDBY_GATEWAY] {
            self.wait_for_empty_spool(gateway, stream).await;
        }
        wait_until("the stream ends", async || {
            self.ingest.end_stream(stream).await.is_ok()
        })
        .await;
        self.download_stream(stream).await
    }

    /// Waits until the edge lists the end of `stream`, and downloads it.
    pub async fn download_stream(&self, stream: &str) -> Vec<Rendition> {
        fetch_renditions(self.client(), self.build_dvr_url(stream)).await
    }

    /// Returns the recording of `track` in each source of `stream` that has it, oldest source first.
    pub async fn download_recordings(&self, stream: &str, track: &str) -> Vec<Vec<u8>> {
        let list = self.fetch_sources(stream, "").await.unwrap();
        let (list, mut recordings) = (serde_json::from_slice::<Value>(&list).unwrap(), Vec::new());
        for source in list["sources"].as_array().unwrap() {
            let path = format!("/{}/tracks/{track}", source["id"].as_str().unwrap());
            recordings.extend(self.fetch_sources(stream, &path).await);
        }
        recordings
    }

    /// Returns the body at `path` below the stream's sources, unless the reply is an error.
    pub async fn fetch_sources(&self, stream: &str, path: &str) -> Option<Vec<u8>> {
        let origin_url = self.node("origin-3").http_url().unwrap();
        let url = format!("{origin_url}/v1/streams/{stream}/sources{path}");
        let mut response = None;
        wait_until(&format!("{url} is served"), async || {
            let request = (self.client().get(&url)).bearer_auth(self.read_token(TokenScope::Admin));
            response.insert(request.send().await.unwrap()).status() != 503
        })
        .await;
        let response = response.unwrap().error_for_status().ok()?;
        Some(response.bytes().await.unwrap().to_vec())
    }

    pub fn build_dvr_url(&self, stream: &str) -> reqwest::Url {
        let edge_url = self.node("edge-1").http_url().unwrap();
        format!("{edge_url}/live/{stream}/dvr.m3u8")
            .parse()
            .unwrap()
    }
}

impl Deref for Fixture {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}
