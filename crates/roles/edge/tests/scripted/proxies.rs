//! Load balancers and caches in front of an edge. A token for one network shows which address the
//! edge takes for the viewer's.

use livetier_cluster::testing::wait_until;
use livetier_edge::PlaybackKeys;
use livetier_node::{Config, TokenEntry, TokenScope};
use livetier_relay::testing::build_definition;
use reqwest::{RequestBuilder, Response, Version};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::fixture::{PROTECTED_STREAM, TestEdge};

const CACHE_TOKEN: &str = "cache-secret";
const SITE: &str = "https://www.example.com";

test_both_versions!(
    forwarded_address_counts_only_from_trusted_proxies,
    listed_origin_may_send_credentials,
    cache_token_makes_protected_files_cacheable,
    revoked_token_is_refused,
);

/// Also returns the directory of the protected stream's track.
async fn start_edge(version: Version, edit: impl FnOnce(&mut Config)) -> (TestEdge, String) {
    let edge = TestEdge::start_with_config(version, 1, edit).await;
    let epoch = (edge.upstream).create_stream(PROTECTED_STREAM, build_definition(1));
    (edge.upstream).publish_next_part(PROTECTED_STREAM, "v0", "bytes".into());
    (edge, format!("/live/paid/{epoch}/v0"))
}

fn create_token(edge: &TestEdge, expiry_s: u64, networks: Option<&str>) -> String {
    let keys = PlaybackKeys::load(&edge.context.config().playback_keys_path()).unwrap();
    let networks = networks.map(|text| text.parse().unwrap());
    (keys.create_restricted_token(PROTECTED_STREAM, "viewer", expiry_s, networks.as_ref())).unwrap()
}

/// Sends `request` until the answer is not 503, which an edge on a busy machine may rightly give.
async fn send_request(request: RequestBuilder) -> Response {
    let mut response = None;
    wait_until("the answer is not 503", async || {
        let answer = request.try_clone().unwrap().send().await.unwrap();
        response.insert(answer).status() != 503
    })
    .await;
    response.unwrap()
}

fn get_header<'a>(response: &'a Response, name: &str) -> &'a str {
    (response.headers().get(name)).map_or("", |value| value.to_str().unwrap())
}

async fn forwarded_address_counts_only_from_trusted_proxies(version: Version) {
    let send_forwarded = async |edge: &TestEdge, values: &[&str]| {
        let token = create_token(edge, u64::MAX, Some("192.0.2.0/24,2001:db8::/32"));
        let request = edge.build_request(&format!("/access/paid?token={token}"));
        let add_value =
            |request: RequestBuilder, value: &&str| request.header("X-Forwarded-For", *value);
        send_request(values.iter().fold(request, add_value)).await
    };
    let (edge, _) = start_edge(version, |_| ()).await;
    assert_eq!(send_forwarded(&edge, &["192.0.2.1"]).await.status(), 403);

    let (edge, _) = start_edge(version, |config| {
        config.edge.trusted_proxies = "127.0.0.1,10.0.0.0/8".parse().unwrap();
    })
    .await;
    for (values, expected) in [
        (&["192.0.2.1"][..], 200),
        (&[], 403),
        (&["junk, 192.0.2.1:5, 10.1.1.1"], 200),
        (&["[2001:db8::1]:5", "10.1.1.1"], 200),
        (&["192.0.2.1, 198.51.100.1"], 403),
        (&["192.0.2.1", "198.51.100.1"], 403),
        (&["192.0.2.1, unknown"], 403),
    ] {
        let response = send_forwarded(&edge, values).await;
        assert_eq!(response.status(), expected, "{values:?}");
        if expected == 200 {
            assert_eq!(get_header(&response, "vary"), "x-forwarded-for");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn listed_peer_must_send_a_proxy_header() {
    let fetch_status_line = async |edge: &TestEdge, header: &str| {
        let token = create_token(edge, u64::MAX, Some("192.0.2.1"));
        let address = edge.origin.strip_prefix("http://").unwrap();
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let request = format!("{header}GET /access/paid?token={token} HTTP/1.0\r\n\r\n");
        let mut response = String::new();
        // The edge resets a connection that it refuses.
        for piece in request.as_bytes().chunks(25) {
            let _ = socket.write_all(piece).await;
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        let _ = socket.read_to_string(&mut response).await;
        response.lines().next().unwrap_or_default().to_owned()
    };
    let header = "PROXY TCP4 192.0.2.1 192.0.2.9 5 80\r\n";
    let (edge, _) = start_edge(Version::HTTP_11, |_| ()).await;
    assert_eq!(
        fetch_status_line(&edge, header).await,
        "HTTP/1.1 400 Bad Request"
    );

    let (edge, _) = start_edge(Version::HTTP_11, |config| {
        config.edge.proxy_protocol_peers = "127.0.0.0/8".parse().unwrap();
    })
    .await;
    for (header, expected) in [
        (header, "HTTP/1.1 200 OK"),
        ("PROXY UNKNOWN\r\n", "HTTP/1.1 403 Forbidden"),
        ("", ""),
    ] {
        assert_eq!(fetch_status_line(&edge, header).await, expected);
    }
}

async fn listed_origin_may_send_credentials(version: Version) {
    let (edge, _) = start_edge(version, |config| {
        config.edge.credential_origins = vec![SITE.into()]
    })
    .await;
    for (origin, allowed_origin, credentials) in
        [(SITE, SITE, "true"), ("https://other.example.com", "*", "")]
    {
        let preflight = (edge.client).request(reqwest::Method::OPTIONS, edge.format_url("p0.m4s"));
        for (request, vary) in [
            (preflight, "origin"),
            (edge.build_request("/live/final/master.m3u8"), "origin"),
            (edge.build_request("/live/absent/master.m3u8"), "origin"),
            (edge.build_request("p0.m4s"), "origin"),
            (
                edge.build_request("p0.m4s").header("range", "bytes=1-2"),
                "origin",
            ),
            (
                edge.build_request("live.m3u8?_HLS_msn=0&_HLS_part=0"),
                "accept-encoding, origin",
            ),
        ] {
            let response = send_request(request.header("Origin", origin)).await;
            let names = [
                "access-control-allow-origin",
                "access-control-allow-credentials",
                "vary",
            ];
            let values = names.map(|name| get_header(&response, name));
            assert_eq!(
                values,
                [allowed_origin, credentials, vary],
                "{}",
                response.url()
            );
        }
    }
}

async fn cache_token_makes_protected_files_cacheable(version: Version) {
    let (edge, directory) = start_edge(version, |config| {
        config
            .tokens
            .push(TokenEntry::new(TokenScope::Cache, CACHE_TOKEN));
        config
            .tokens
            .push(TokenEntry::new(TokenScope::Ingest, "ingest"));
        config.tokens.push(TokenEntry {
            streams: Some(vec!["other".into()]),
            ..TokenEntry::new(TokenScope::Cache, "limited")
        });
    })
    .await;
    let fetch_caching = async |path: &str, cache_token: Option<&str>| {
        let mut request = edge.build_request(path);
        if let Some(token) = cache_token {
            request = request.header("Livetier-Cache-Token", token);
        }
        let response = send_request(request).await;
        format!(
            "{} {}",
            response.status().as_u16(),
            get_header(&response, "cache-control")
        )
    };
    let token = create_token(&edge, u64::MAX, None);
    for (file, for_cache, for_viewer) in [
        (
            "p0.m4s?",
            "200 max-age=86400, immutable",
            "200 private, max-age=86400, immutable",
        ),
        (
            "live.m3u8?_HLS_msn=0&_HLS_part=0",
            "200 max-age=1, stale-while-revalidate=0",
            "200 no-store",
        ),
        ("live.m3u8?", "200 no-store", "200 no-store"),
        ("p999.m4s?", "404 no-store", "404 no-store"),
    ] {
        let path = format!("{directory}/{file}");
        assert_eq!(fetch_caching(&path, Some(CACHE_TOKEN)).await, for_cache);
        assert_eq!(
            fetch_caching(&format!("{path}&token={token}"), None).await,
            for_viewer
        );
        for invalid in [
            None,
            Some(""),
            Some("wrong"),
            Some("ingest"),
            Some("limited"),
        ] {
            assert_eq!(fetch_caching(&path, invalid).await, "403 no-store");
        }
    }
    let expiring = create_token(&edge, jiff::Timestamp::now().as_second() as u64 + 29, None);
    for (path, expected) in [
        ("/live/paid/master.m3u8".into(), "403 no-store"),
        ("/access/paid".into(), "403 no-store"),
        ("/access/final".into(), "200 max-age=30,"),
        (format!("/access/paid?token={token}"), "200 max-age=30,"),
        (format!("/access/paid?token={expiring}"), "200 max-age=1,"),
    ] {
        let caching = fetch_caching(&path, Some(CACHE_TOKEN)).await;
        assert!(caching.starts_with(expected), "{path}: {caching}");
    }
}

async fn revoked_token_is_refused(version: Version) {
    let (edge, directory) = start_edge(version, |config| {
        config
            .edge
            .revoked_tokens
            .insert(format!("1.{}.viewer", u64::MAX));
    })
    .await;
    for (expiry_s, expected) in [(u64::MAX, 403), (u64::MAX - 1, 200)] {
        let token = create_token(&edge, expiry_s, None);
        for path in [
            format!("/t/{token}{directory}/p0.m4s"),
            format!("/access/paid?token={token}"),
        ] {
            assert_eq!(edge.fetch_status(&path).await, expected, "{path}");
        }
    }
}
