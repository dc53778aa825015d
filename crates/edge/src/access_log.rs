//! A sampled access log with the players' CMCD reports. It never contains a token.

use std::{
    net::IpAddr,
    time::{Duration, Instant},
};

use livetier_http::Request;
use tokio::sync::mpsc;

use crate::route::{Route, decode_cmcd};

/// Entries are dropped while this many wait, so that a blocked log never blocks a worker.
const QUEUE_LENGTH: usize = 1024;
const MAX_FIELD_LENGTH: usize = 512;

/// One sampled request.
pub struct Entry {
    client: IpAddr,
    path: String,
    cmcd: String,
    /// The number of requests that this entry stands for.
    request_count: u64,
}

/// Selects the requests of one thread that are logged.
pub struct Sampler {
    sender: mpsc::Sender<Entry>,
    next_sample_at: Instant,
    request_count: u64,
}

/// Starts the task that writes the entries, and returns its queue.
pub fn spawn_writer() -> mpsc::Sender<Entry> {
    let (sender, mut entries) = mpsc::channel(QUEUE_LENGTH);
    tokio::spawn(async move {
        while let Some(Entry {
            client,
            path,
            cmcd,
            request_count,
        }) = entries.recv().await
        {
            tracing::info!(%client, path, cmcd, request_count, "playback request");
        }
    });
    sender
}

impl Sampler {
    pub fn new(sender: mpsc::Sender<Entry>, now: Instant) -> Self {
        Self {
            sender,
            next_sample_at: now,
            request_count: 0,
        }
    }

    /// Logs at most `rate` requests per second.
    #[inline]
    pub fn record_request(
        &mut self,
        rate: u32,
        request: &Request,
        route: &Route,
        client: IpAddr,
        now: Instant,
    ) {
        self.request_count += 1;
        if now >= self.next_sample_at && rate > 0 {
            self.next_sample_at = now + Duration::from_secs(1) / rate;
            self.send_entry(request, route, client);
        }
    }

    #[cold]
    fn send_entry(&mut self, request: &Request, route: &Route, client: IpAddr) {
        let truncate = |text: &str| text.chars().take(MAX_FIELD_LENGTH).collect();
        let token_prefix_length = route.token.map_or(0, |token| "/t/".len() + token.len());
        let _ = self.sender.try_send(Entry {
            client,
            path: truncate(&request.path[token_prefix_length..]),
            cmcd: truncate(&decode_cmcd(request)),
            request_count: std::mem::take(&mut self.request_count),
        });
    }
}
