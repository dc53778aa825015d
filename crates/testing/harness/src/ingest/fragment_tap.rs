//! The proxy between an encoder and its gateway. It records each fragment, and can delay or discard it.

use std::{io, sync::Arc};

use anyhow::Result;
use axum::{
    Router,
    extract::{Request, State},
};
use bytes::Bytes;
use futures::{StreamExt, channel::mpsc};
use livetier_checker::time::convert_to_microseconds;
use livetier_cmaf::{Item, Splitter};
use livetier_synthetic::{compute_hash, get_unix_time_us};
use parking_lot::Mutex;
use reqwest::{Body, Client, header::CONNECTION};
use tokio::time::sleep;

use super::{
    POLL_INTERVAL,
    encoder::EncoderRun,
    record::{EncodedFragment, IngestRecord},
};
use crate::scenario::{IngestFault, IngestFaultKind};

pub struct FragmentTap {
    pub run: EncoderRun,
    pub record: Arc<Mutex<IngestRecord>>,
    pub client: Client,
    /// The stream's base URL on the gateway.
    pub url: String,
    pub token: String,
}

/// An item's arrival time, and its bytes or the error that cut the request.
type Arrival = (u64, io::Result<Bytes>);

impl FragmentTap {
    pub fn into_router(self) -> Router {
        // ffmpeg closes the connection without reading the reply, which cancels the handler.
        let handle_request = async |State(tap): State<Arc<Self>>, request| {
            let _ = tokio::spawn(tap.receive_file(request)).await;
        };
        Router::new()
            .fallback(handle_request)
            .with_state(Arc::new(self))
    }

    async fn receive_file(self: Arc<Self>, request: Request) -> Result<()> {
        let path = request.uri().path().to_owned();
        let mut chunks = request.into_body().into_data_stream();
        let Some((track, segment)) = parse_file_name(&path) else {
            while let Some(Ok(_)) = chunks.next().await {}
            return Ok(());
        };
        let (sender, receiver) = mpsc::unbounded();
        tokio::spawn(self.clone().forward_file(path, track, receiver));
        let (mut splitter, mut indices) = (Splitter::default(), 0..);
        while let Some(chunk) = chunks.next().await {
            let encoded_us = get_unix_time_us();
            match chunk {
                Ok(chunk) => splitter.push_bytes(&chunk),
                Err(error) => {
                    return Ok(sender.unbounded_send((encoded_us, Err(io::Error::other(error))))?);
                }
            }
            while let Some(item) = splitter.poll_item()? {
                if let Item::Fragment(bytes) = &item {
                    let fragment = EncodedFragment {
                        track,
                        encoder: self.run.encoder,
                        run: self.run.number,
                        segment,
                        index: indices.next().unwrap_or_default(),
                        encoded_us,
                    };
                    self.record
                        .lock()
                        .fragments
                        .insert(compute_hash(bytes), fragment);
                }
                let (Item::Init(bytes) | Item::Fragment(bytes)) = item;
                // The remainder of a request that has failed is still recorded.
                let _ = sender.unbounded_send((encoded_us, Ok(bytes)));
            }
        }
        Ok(())
    }

    /// Like ffmpeg, it ignores the reply and never repeats a request.
    async fn forward_file(
        self: Arc<Self>,
        path: String,
        track: usize,
        items: mpsc::UnboundedReceiver<Arrival>,
    ) {
        let request = self.client.put(format!("{}{path}", self.url));
        let request = request.bearer_auth(&self.token).header(CONNECTION, "close");
        let items = items.then(move |arrival| self.clone().apply_faults(track, arrival));
        let _ = request.body(Body::wrap_stream(items)).send().await;
    }

    async fn apply_faults(
        self: Arc<Self>,
        track: usize,
        (arrived_us, bytes): Arrival,
    ) -> io::Result<Bytes> {
        let is_delayed = |fault: &IngestFault| {
            get_unix_time_us() < arrived_us + convert_to_microseconds(fault.delay_s.unwrap_or(0.0))
        };
        while self.has_fault(track, is_delayed) {
            sleep(POLL_INTERVAL).await;
        }
        if self.has_fault(track, |fault| fault.kind == IngestFaultKind::Discard) {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        bytes
    }

    fn has_fault(&self, track: usize, predicate: impl Fn(&IngestFault) -> bool) -> bool {
        self.record.lock().faults.iter().any(|(fault, interval)| {
            interval.end_us == u64::MAX
                && fault.get_encoder_index() == self.run.encoder
                && fault.affects_track(track)
                && predicate(fault)
        })
    }
}

/// Returns the track and the segment of `/chunk-stream1-00002.m4s`. `/init-stream1.m4s` has segment 0.
fn parse_file_name(path: &str) -> Option<(usize, u64)> {
    let (_, numbers) = path.strip_suffix(".m4s")?.split_once("-stream")?;
    let (track, segment) = numbers.split_once('-').unwrap_or((numbers, "0"));
    track.parse().ok().zip(segment.parse().ok())
}
