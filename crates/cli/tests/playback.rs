//! Playback across the edges of a running cluster.

use std::sync::atomic::{AtomicU64, Ordering};

use livetier_cluster::{
    Topology,
    testing::{TEST_TIMEOUT, TestCluster, wait_until},
};
use livetier_node::Role;
use livetier_synthetic::verify_payloads;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};

const PROGRAM: &str = env!("CARGO_BIN_EXE_livetier");
const PUBLISH_COMMAND: [&str; 5] = ["publish", "--stream", "final", "--size-scale", "0.02"];
const PLAYER_COUNT: usize = 12;

/// A media sequence number and the index of a part within that segment.
type Position = (u64, u64);

/// A player that sends each request to a random edge.
struct Player<'a> {
    cluster: &'a TestCluster,
    track_directory: &'a str,
    random: StdRng,
}

impl Player<'_> {
    async fn play_forever(mut self, part_count: &AtomicU64) {
        let mut last_position = self.fetch_parts(String::new()).await.pop().unwrap().0;
        let mut last_index = None;
        loop {
            let is_blocking = self.random.random_bool(0.2);
            let directive = format!(
                "_HLS_msn={}&_HLS_part={}",
                last_position.0,
                last_position.1 + 1
            );
            let mut parts = self
                .fetch_parts(if is_blocking {
                    directive
                } else {
                    String::new()
                })
                .await;
            let newest = parts.last().unwrap().0;
            assert!(
                newest > last_position || (newest == last_position && !is_blocking),
                "{newest:?} follows {last_position:?}"
            );
            // On a busy machine the player can fall behind the parts that a playlist lists.
            last_index = last_index.filter(|_| parts[0].0 <= last_position);
            parts.retain(|(position, _)| *position > last_position);
            for (position, uri) in parts {
                let headers = verify_payloads(&self.fetch_body(&uri).await).unwrap();
                let [header] = headers[..] else {
                    panic!("{uri} has {} payloads", headers.len())
                };
                assert_eq!((header.msn, header.part.into()), position);
                assert!(
                    last_index.is_none_or(|index| header.index == index + 1),
                    "gap before {uri}"
                );
                (last_position, last_index) = (position, Some(header.index));
                part_count.fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    async fn fetch_parts(&mut self, query: String) -> Vec<(Position, String)> {
        let playlist = self.fetch_body(&format!("live.m3u8?{query}")).await;
        let (mut parts, mut position) = (Vec::new(), (0, 0));
        for line in str::from_utf8(&playlist).unwrap().lines() {
            if let Some(msn) = line.strip_prefix("#EXT-X-MEDIA-SEQUENCE:") {
                position = (msn.parse().unwrap(), 0);
            } else if line.starts_with("#EXTINF:") {
                position = (position.0 + 1, 0);
            } else if line.starts_with("#EXT-X-PART:") {
                parts.push((position, line.split('"').nth(1).unwrap().to_owned()));
                position.1 += 1;
            }
        }
        parts
    }

    /// Retries after a network error or a 503. Any other error breaks continuity.
    async fn fetch_body(&mut self, uri: &str) -> bytes::Bytes {
        loop {
            let edge = self
                .cluster
                .config()
                .nodes_with_role(Role::Edge)
                .choose(&mut self.random)
                .unwrap();
            let origin = if self.random.random() {
                edge.https_url()
            } else {
                edge.http_url()
            };
            let url = format!(
                "{}/live/final/{}/{uri}",
                origin.unwrap(),
                self.track_directory
            );
            let Ok(response) = self.cluster.client().get(&url).send().await else {
                continue;
            };
            if response.status() == 503 && response.headers().contains_key("retry-after") {
                continue;
            }
            assert_eq!(response.status(), 200, "{url}");
            if let Ok(body) = response.bytes().await {
                return body;
            }
        }
    }
}

/// Returns the first variant's URI from `edge-1`, once the stream exists.
async fn fetch_variant_uri(cluster: &TestCluster, query: &str) -> String {
    let url = format!(
        "{}/live/final/master.m3u8?{query}",
        cluster.node("edge-1").http_url().unwrap()
    );
    let mut playlist = String::new();
    wait_until("the stream exists", async || {
        playlist = cluster
            .client()
            .get(&url)
            .send()
            .await
            .unwrap()
            .text()
            .await
            .unwrap();
        playlist.starts_with("#EXTM3U")
    })
    .await;
    playlist
        .lines()
        .find(|line| !line.starts_with('#'))
        .unwrap()
        .to_owned()
}

#[tokio::test]
async fn players_that_change_edges_see_no_gap_while_a_node_of_each_tier_is_killed() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(2, 4)).await;
    let _publisher = cluster.spawn_command(&PUBLISH_COMMAND);
    let variant_uri = fetch_variant_uri(&cluster, "").await;
    let (track_directory, _) = variant_uri.rsplit_once('/').unwrap();
    let part_counts: [AtomicU64; PLAYER_COUNT] = Default::default();
    let players = part_counts.iter().zip(0..).map(|(part_count, seed)| {
        Player {
            cluster: &cluster,
            track_directory,
            random: StdRng::seed_from_u64(seed),
        }
        .play_forever(part_count)
    });
    let wait_for_progress = async || {
        part_counts
            .iter()
            .for_each(|count| count.store(0, Ordering::Relaxed));
        let has_progressed = async || {
            part_counts
                .iter()
                .all(|count| count.load(Ordering::Relaxed) >= 4)
        };
        wait_until("every player has 4 more parts", has_progressed).await;
    };
    let inject_faults = async {
        let node_names = ["edge-1", "shield-1", "origin-1"];
        for name in node_names {
            wait_for_progress().await;
            cluster.kill_node(name).await.unwrap();
        }
        for name in node_names {
            wait_for_progress().await;
            cluster.restart_node(name).await;
        }
        wait_for_progress().await;
    };
    tokio::select! {
        _ = futures::future::join_all(players) => unreachable!("players never return"),
        () = inject_faults => {}
    }
}

#[tokio::test]
async fn token_from_the_command_plays_a_protected_stream_and_stays_out_of_the_log() {
    let cluster = TestCluster::create(PROGRAM, Topology::new(1, 1), |config| {
        config.edge.protected_streams = vec!["final".into()];
        config.edge.access_log_rate = 1_000_000;
    });
    let create_command = ["playback-token", "create", "--stream", "final"];
    assert_eq!(
        cluster.run_command(&create_command).await.status.code(),
        Some(2)
    );
    assert!(
        cluster
            .run_command(&["playback-token", "add-key"])
            .await
            .status
            .success()
    );
    let output = cluster.run_command(&create_command).await.stdout;
    let token = str::from_utf8(&output).unwrap().trim();
    cluster.start_all(TEST_TIMEOUT).await.unwrap();
    let _publisher = cluster.spawn_command(&PUBLISH_COMMAND);

    let variant_uri = fetch_variant_uri(&cluster, &format!("token={token}")).await;
    let url = format!(
        "{}/live/final/{variant_uri}?CMCD=bl%3D1234",
        cluster.node("edge-1").http_url().unwrap()
    );
    let fetch_status = async |url: &str| cluster.client().get(url).send().await.unwrap().status();
    wait_until("the playlist is served", async || {
        fetch_status(&url).await == 200
    })
    .await;
    assert_eq!(
        fetch_status(&url.replace(&format!("/t/{token}"), "")).await,
        403
    );
    let read_log = || std::fs::read_to_string(&cluster.spec("edge-1").unwrap().log_path).unwrap();
    wait_until("the request is logged", async || {
        read_log().contains("bl=1234")
    })
    .await;
    assert!(!read_log().contains(token));
}
