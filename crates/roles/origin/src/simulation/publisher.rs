//! Clients that upload parts through the ingest API, with retries, hedging and racing values.

use std::{sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use http::{Request, StatusCode, header::AUTHORIZATION};
use livetier_sequencer::Command;
use livetier_timeline::Epoch;
use rand::RngExt;
use serde_json::json;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use tower::ServiceExt;

use super::{Random, network::Network};

/// The name and the window of each stream. The short window causes deletion and compaction.
pub const STREAMS: [(&str, u64); 3] = [("first", 7200), ("second", 7200), ("expiring", 6)];
const HEDGE_DELAY: Duration = Duration::from_millis(300);

/// A part for which an origin has answered 200 or 201.
pub struct AcknowledgedPart {
    pub stream: &'static str,
    pub msn: u64,
    pub bytes: Bytes,
    /// Counted from the first attempt, since the commit may precede the reply by far.
    pub expires_at: Instant,
}

#[derive(Clone)]
pub struct Publisher {
    pub network: Arc<Network>,
    pub random: Random,
    pub token: String,
    pub acknowledgements: mpsc::UnboundedSender<AcknowledgedPart>,
}

/// Returns the commands that create [`STREAMS`].
pub fn list_setup_commands() -> Vec<Command> {
    let create_commands = |(stream, window_s): (&str, u64)| {
        let definition = json!({
            "target_duration_s": 1, "part_target_s": 1, "window_s": window_s,
            "tracks": [{"name": "v0", "kind": "video", "bandwidth": 1, "codecs": "avc1"}],
        });
        [
            Command::CreateStream {
                stream: stream.into(),
                definition: serde_json::from_value(definition).unwrap(),
                epoch: Epoch(1),
            },
            Command::PutInit {
                stream: stream.into(),
                track: "v0".into(),
                writer: String::new(),
                bytes: "init".into(),
            },
        ]
    };
    STREAMS.map(create_commands).concat()
}

impl Publisher {
    /// Uploads one part for each segment, and never returns.
    pub async fn publish_stream(self, (stream, window_s): (&'static str, u64)) {
        for msn in 0.. {
            let expires_at = Instant::now() + Duration::from_secs(window_s);
            let (has_rival, is_hedged, repetition_count, pause_ms) = {
                let random = &mut self.random.lock();
                (
                    random.random_bool(0.2),
                    random.random(),
                    random.random_range(1..20),
                    random.random_range(0..400),
                )
            };
            let hedge_delay = if is_hedged {
                HEDGE_DELAY
            } else {
                Duration::MAX
            };
            let mut attempts = FuturesUnordered::new();
            loop {
                let is_rival = has_rival && self.random.lock().random();
                let bytes = format!("<{stream}/{msn}/{is_rival}>")
                    .repeat(repetition_count)
                    .into();
                let part = AcknowledgedPart {
                    stream,
                    msn,
                    bytes,
                    expires_at,
                };
                attempts.push(tokio::spawn(self.clone().upload_part(part)));
                match timeout(hedge_delay, attempts.next()).await {
                    Ok(Some(Ok(Some(status)))) if !status.is_server_error() => break,
                    _ => sleep(Duration::from_millis(20)).await,
                }
            }
            sleep(Duration::from_millis(pause_ms)).await;
        }
    }

    /// Returns `None` if the chosen origin is down or dies.
    async fn upload_part(self, part: AcknowledgedPart) -> Option<StatusCode> {
        let server = self
            .network
            .find_server(self.random.lock().random_range(0..3))?;
        let AcknowledgedPart { stream, msn, .. } = part;
        let uri =
            format!("/v1/streams/{stream}/tracks/v0/parts/{msn}/0?duration_us=1000000&last=true");
        let request = Request::put(uri).header(AUTHORIZATION, format!("Bearer {}", self.token));
        let request = request.body(Body::from(part.bytes.clone())).unwrap();
        let handler = server.process.spawn_task(server.ingest.oneshot(request));
        let Ok(response) = handler.await.unwrap()?;
        if response.status().is_success() {
            self.acknowledgements.send(part).ok()?;
        }
        Some(response.status())
    }
}
