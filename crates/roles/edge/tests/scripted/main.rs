//! One edge between scripted clients and a scripted shield, on real sockets.

/// Defines a test that runs on HTTP/1.1 without TLS and on HTTP/2 with TLS.
macro_rules! test_both_versions {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn http1() {
                super::$name(reqwest::Version::HTTP_11).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn http2() {
                super::$name(reqwest::Version::HTTP_2).await;
            }
        }
    )*};
}

mod clips;
mod dash;
mod fills;
mod fixture;
mod held_documents;
mod incarnations;
mod media;
mod metrics;
mod playback;
mod playlists;
mod proxies;
mod proxy_prefix;
mod raised_limits;
mod refusals;
mod returning_viewers;
mod stream_end;
mod subtitles;
mod tokens;
mod unloaded_streams;
