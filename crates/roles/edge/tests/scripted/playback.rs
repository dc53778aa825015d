//! An edge and its viewers in virtual time.

use std::{sync::Arc, time::Duration};

use livetier_edge::testing::{ManualEdge, ManualResponse, RequestId};
use livetier_relay::{
    Event, Relay, RelayRole, read_clock,
    testing::{ScriptedUpstream, build_definition, build_relay_options},
};
use livetier_timeline::{Epoch, StreamDefinition};
use tokio::{sync::mpsc, time::sleep};

use crate::fixture::{STREAM, create_part};

/// An edge whose stream starts with 20 segments of 6 parts.
pub struct Playback {
    pub upstream: Arc<ScriptedUpstream>,
    pub relay: Relay,
    pub edge: ManualEdge,
    events: mpsc::Receiver<Event>,
    pub epoch: Epoch,
}

impl Playback {
    pub async fn start(uses_http1: bool) -> Self {
        Self::start_with_definition(uses_http1, build_definition(1)).await
    }

    pub async fn start_with_definition(uses_http1: bool, definition: StreamDefinition) -> Self {
        let mut playback = Self::start_without_media(definition);
        playback.edge.uses_http1 = uses_http1;
        playback.publish_segments(20).await;
        playback
    }

    pub fn start_without_media(definition: StreamDefinition) -> Self {
        let upstream = ScriptedUpstream::new();
        let epoch = upstream.create_stream(STREAM, definition);
        let options = build_relay_options(RelayRole::Edge, std::slice::from_ref(&upstream));
        let (relay, events) = Relay::start(options);
        let edge = ManualEdge::new(relay.clone(), read_clock());
        Self {
            upstream,
            relay,
            edge,
            events,
            epoch,
        }
    }

    /// Continues with a cold edge, which has seen no request.
    pub fn replace_edge(&mut self) {
        let options = build_relay_options(RelayRole::Edge, std::slice::from_ref(&self.upstream));
        (self.relay, self.events) = Relay::start(options);
        let uses_http1 = self.edge.uses_http1;
        self.edge = ManualEdge::new(self.relay.clone(), read_clock());
        self.edge.uses_http1 = uses_http1;
    }

    /// Admits the connections 100 to 199, and then no other.
    pub async fn fill_edge(&mut self) {
        for connection in 100..200 {
            self.fetch_file(connection, "s0.m4s").await;
        }
        self.edge.set_full(true);
        assert_eq!(self.fetch_file(200, "live.m3u8").await.status, Some(503));
    }

    /// Publishes in real time.
    pub async fn publish_segments(&mut self, segment_count: u64) {
        for _ in 0..6 * segment_count {
            self.upstream
                .publish_next_part(STREAM, "v0", create_part(0));
            for _ in 0..9 {
                self.advance_time(37).await;
            }
        }
    }

    /// Publishes a backlog in one batch.
    pub async fn publish_backlog(&mut self, segment_count: u64) {
        for _ in 0..6 * segment_count {
            self.upstream
                .publish_next_part(STREAM, "v0", create_part(0));
        }
        for _ in 0..20 {
            self.advance_time(37).await;
        }
    }

    pub async fn advance_time(&mut self, duration_ms: u64) {
        sleep(Duration::from_millis(duration_ms)).await;
        while let Ok(event) = self.events.try_recv() {
            self.edge.handle_event(event, read_clock());
        }
        self.edge.advance_to(read_clock());
    }

    /// `file` belongs to the track `v0`, or to the stream if it starts with a slash.
    pub async fn fetch_file(&mut self, connection: u64, file: &str) -> ManualResponse {
        let target = match file.starts_with('/') {
            true => format!("/live/{STREAM}{file}"),
            false => format!("/live/{STREAM}/{}/v0/{file}", self.epoch),
        };
        let id = RequestId {
            connection,
            stream: 1,
        };
        self.edge.send_request(id, &target, read_clock());
        loop {
            self.advance_time(1).await;
            if let Some((_, response)) = self.edge.poll_response() {
                return response;
            }
        }
    }

    pub async fn fetch_text(&mut self, connection: u64, file: &str) -> String {
        let response = self.fetch_file(connection, file).await;
        let text = String::from_utf8(response.body).unwrap();
        assert_eq!(response.status, Some(200), "{file}: {text}");
        text
    }
}
