//! Protected streams.

use livetier_cluster::{testing::wait_until, write_private_file};
use livetier_edge::PlaybackKeys;
use livetier_relay::testing::build_definition;
use reqwest::Version;

use crate::fixture::{PROTECTED_STREAM, TestEdge};

test_both_versions!(
    token_covers_every_file_and_pathway_until_its_key_is_retired,
    token_is_refused_from_the_start_of_its_expiry_second,
);

/// A delay only makes the token older, so a busy machine cannot fail this.
async fn token_is_refused_from_the_start_of_its_expiry_second(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let keys = PlaybackKeys::load(&edge.context.config().playback_keys_path()).unwrap();
    let read_time = || std::time::UNIX_EPOCH.elapsed().unwrap();
    for _ in 0..2 {
        let expiry = std::time::Duration::from_secs(read_time().as_secs() + 1);
        let token = keys.create_token(PROTECTED_STREAM, "viewer", expiry.as_secs());
        let path = format!("/access/{PROTECTED_STREAM}?token={}", token.unwrap());
        edge.fetch_status(&path).await;
        while let Some(remaining) = expiry.checked_sub(read_time()) {
            tokio::time::sleep(remaining).await;
        }
        assert_eq!(edge.fetch_status(&path).await, 403);
    }
}

async fn token_covers_every_file_and_pathway_until_its_key_is_retired(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let epoch = edge
        .upstream
        .create_stream(PROTECTED_STREAM, build_definition(1));
    edge.upstream
        .publish_next_part(PROTECTED_STREAM, "v0", "bytes".into());
    let key_path = edge.context.config().playback_keys_path();
    let mut keys = PlaybackKeys::load(&key_path).unwrap();
    let [token, expired, other_stream] = [("paid", u64::MAX), ("paid", 1), ("final", u64::MAX)]
        .map(|(stream, expiry_s)| keys.create_token(stream, "viewer", expiry_s).unwrap());

    for file in [
        "master.m3u8".into(),
        "steering.json".into(),
        format!("{epoch}/v0/live.m3u8"),
        format!("{epoch}/v0/p0.m4s"),
    ] {
        assert_eq!(
            edge.fetch_status(&format!("/t/{token}/live/paid/{file}"))
                .await,
            200,
            "{file}"
        );
        for invalid in ["", &expired, &other_stream] {
            assert_eq!(
                edge.fetch_status(&format!("/live/paid/{file}?token={invalid}"))
                    .await,
                403,
                "{file}"
            );
        }
    }
    assert_eq!(
        edge.fetch_status(&format!("/live/final/{epoch}/v0/p0.m4s"))
            .await,
        404
    );
    let part = edge
        .fetch_response(&format!("/live/paid/{epoch}/v0/p0.m4s?token={token}"))
        .await;
    assert!(
        part.headers()["cache-control"]
            .as_bytes()
            .starts_with(b"private")
    );
    for (query, expected_count) in [("", 1), ("&steering=true", 3)] {
        let playlist = edge
            .fetch_text(&format!("/live/paid/master.m3u8?token={token}{query}"))
            .await;
        assert_eq!(
            playlist.matches(&format!("/t/{token}/live/paid/")).count(),
            expected_count,
            "{playlist}"
        );
    }

    keys.add_key().unwrap();
    keys.retire_key().unwrap();
    write_private_file(&key_path, keys.to_text()).unwrap();
    for (token, expected) in [
        (token, 403),
        (keys.create_token("paid", "viewer", u64::MAX).unwrap(), 200),
    ] {
        let path = format!("/live/paid/master.m3u8?token={token}");
        wait_until("the edge has reloaded its keys", async || {
            edge.fetch_status(&path).await == expected
        })
        .await;
    }
}
