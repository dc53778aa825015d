//! Every URL in a document keeps the path prefix that a proxy has removed.

use livetier_edge::PlaybackKeys;
use livetier_relay::testing::build_definition;
use livetier_timeline::StreamDefinition;
use reqwest::{Url, Version};

use crate::fixture::{PROTECTED_STREAM, TestEdge};

const PROXY_URL: &str = "https://proxy.invalid/tv";

/// Resolves `reference` in the document at `path`, and returns the path that the edge then gets.
fn resolve_path(path: &str, reference: &str) -> String {
    let base = Url::parse(&format!("{PROXY_URL}{path}")).unwrap();
    let url = base.join(&reference.replace("&amp;", "&")).unwrap();
    let path = url.as_str().strip_prefix(PROXY_URL);
    path.unwrap_or_else(|| panic!("{url} lacks the prefix"))
        .into()
}

/// Returns the text after the first `start` and then `opening`, up to the next quote or tag.
fn find_reference<'a>(text: &'a str, start: &str, opening: &str) -> Option<&'a str> {
    let (_, rest) = text.split_once(start)?.1.split_once(opening)?;
    rest.split(['"', '<']).next()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn playlists_and_manifests_have_only_relative_urls() {
    let edge = TestEdge::start(Version::HTTP_11, 1).await;
    let definition = StreamDefinition {
        segment_duration_us: Some(2_000_000),
        ..build_definition(1)
    };
    let keys = PlaybackKeys::load(&edge.context.config().playback_keys_path()).unwrap();
    for stream in ["free", PROTECTED_STREAM] {
        edge.upstream.create_stream(stream, definition.clone());
        edge.upstream.publish_next_part(stream, "v0", "a".into());
        let token = keys.create_token(stream, "viewer", u64::MAX).unwrap();
        let path = format!("/live/{stream}/master.m3u8?token={token}");
        let playlist = edge.fetch_text(&path).await;
        edge.fetch_text(&resolve_path(&path, playlist.lines().last().unwrap()))
            .await;

        let mut path = format!("/live/{stream}/manifest.mpd?token={token}");
        for _ in 0..2 {
            let text = edge.fetch_text(&path).await;
            let base = resolve_path(&path, find_reference(&text, "<BaseURL", ">").unwrap_or(""));
            let init_url = find_reference(&text, "initialization", "=\"").unwrap();
            let time_url = find_reference(&text, "<UTCTiming", "value=\"").unwrap();
            for (base, url) in [(&base, init_url), (&base, time_url), (&path, time_url)] {
                edge.fetch_text(&resolve_path(base, url)).await;
            }
            path = resolve_path(&path, find_reference(&text, "<Location", ">").unwrap());
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn player_page_finds_its_script() {
    let edge = TestEdge::start(Version::HTTP_11, 1).await;
    for path in ["/", "/player", "/player/"] {
        let page = edge.fetch_text(path).await;
        let url = find_reference(&page, "<script", "src=\"").unwrap();
        assert_eq!(resolve_path(path, url), "/player/page.js");
    }
}
