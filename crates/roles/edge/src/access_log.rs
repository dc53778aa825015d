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
/// The length of a token's signature in base64url.
const ENCODED_SIGNATURE_LENGTH: usize = 22;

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
        let truncate = |text: &str| {
            redact_signatures(text)
                .chars()
                .take(MAX_FIELD_LENGTH)
                .collect()
        };
        let token_prefix_length = route.token.map_or(0, |token| "/t/".len() + token.len());
        let _ = self.sender.try_send(Entry {
            client,
            path: truncate(&request.path[token_prefix_length..]),
            cmcd: truncate(&decode_cmcd(request)),
            request_count: std::mem::take(&mut self.request_count),
        });
    }
}

/// Removes whatever has the form of a token's signature, which follows its third dot. Players put
/// URLs into several CMCD keys, percent-encoded or not.
fn redact_signatures(text: &str) -> String {
    let is_base64url = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_".contains(byte);
    let fields = text.split('.').enumerate().map(|(index, field)| {
        let length = field.bytes().take_while(is_base64url).count();
        let is_signature = index >= 3 && length == ENCODED_SIGNATURE_LENGTH;
        &field[if is_signature { length } else { 0 }..]
    });
    fields.collect::<Vec<_>>().join(".")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PlaybackKeys;

    #[test]
    fn signature_is_removed_from_every_form_of_url() {
        let mut keys = PlaybackKeys::default();
        keys.add_key().unwrap();
        let token = keys.create_token("final", "viewer", 1234).unwrap();
        for report in [
            r#"bl=100,nor="https://edge.example.com/t/TOKEN/live/final/s1.m4s""#,
            r#"nor="%2Ft%2FTOKEN%2Flive",cid="master.m3u8?token=TOKEN""#,
            "TOKEN",
        ] {
            assert_eq!(
                redact_signatures(&report.replace("TOKEN", &token)),
                report.replace("TOKEN", "1.1234.viewer.")
            );
        }
    }
}
