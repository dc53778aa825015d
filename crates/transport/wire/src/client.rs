//! The requesting side of the protocol.

use std::{
    io,
    str::FromStr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use h2::{
    RecvStream, SendStream,
    client::{ResponseFuture, SendRequest},
};
use http::{Method, Request, Response, StatusCode};
use livetier_encoding::protocol::{PROTOCOL_HEADER, SUPPORTED_VERSIONS};
use livetier_timeline::Segment;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::watch,
};
use tokio_util::{io::InspectReader, sync::CancellationToken};

use crate::{
    FeedMessage, FeedRequest, FetchError, FetchRequest, HistoryRequest, LOSS_HEADER,
    OVERLOAD_HEADER, PARTS_HEADER, PartHeader, Probe, ProbeAnswer, WireError,
    callers::MAX_REQUESTS,
    framing::{MAX_RESPONSE_BYTES, encode_message, read_chunks},
    padding::PaddedTransport,
    progress::ProgressMonitor,
};
pub use crate::{framing::MessageReader, progress::Progress};

/// 200 Mbit/s for one part at a round trip of 160 ms.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// 3 Gbit/s at a round trip of 160 ms.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

/// One HTTP/2 connection to a server. Clones share the connection.
#[derive(Clone)]
pub struct Connection {
    sender: SendRequest<Bytes>,
    monitor: Arc<ProgressMonitor>,
    is_padded: Arc<AtomicBool>,
    loss_report: CancellationToken,
}

/// The sending half of a probe stream.
pub struct ProbeSender(SendStream<Bytes>);

/// A successful response to a fetch.
pub struct PartResponse {
    /// One for each part in `chunks`: at least one, and at most as many as were requested.
    pub headers: Vec<PartHeader>,
    /// The unverified bytes from the request's offset on.
    pub chunks: BoxStream<'static, io::Result<Bytes>>,
}

impl Connection {
    /// Starts HTTP/2 on `transport`. The connection works while the returned future is polled.
    pub async fn perform_handshake<T>(
        transport: T,
    ) -> Result<(Self, impl Future<Output = Result<(), h2::Error>>), WireError>
    where
        T: AsyncRead + AsyncWrite + Unpin,
    {
        let monitor = Arc::new(ProgressMonitor::default());
        let (read_monitor, ping_monitor) = (monitor.clone(), monitor.clone());
        let transport =
            InspectReader::new(transport, move |_| read_monitor.record_received_bytes());
        let is_padded = Arc::new(AtomicBool::new(false));
        let transport = PaddedTransport::new(transport, is_padded.clone());
        let (sender, mut connection) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_max_send_streams(MAX_REQUESTS)
            .max_concurrent_reset_streams(MAX_REQUESTS)
            .max_local_error_reset_streams(None)
            .enable_push(false)
            .handshake(transport)
            .await?;
        let ping_pong = connection.ping_pong().ok_or(WireError::Closed)?;
        let future = async move {
            tokio::select! {
                biased;
                result = connection => result,
                result = ping_monitor.send_pings(ping_pong) => result,
            }
        };
        Ok((
            Self {
                sender,
                monitor,
                is_padded,
                loss_report: CancellationToken::new(),
            },
            future,
        ))
    }

    /// Checks an idle connection's progress as if it had sent a request.
    pub fn request_progress_check(&self) {
        self.monitor.record_request();
    }

    /// Subscribes to whether the connection delivers bytes.
    pub fn watch_progress(&self) -> watch::Receiver<Progress> {
        self.monitor.progress.subscribe()
    }

    /// Waits until the server has reported that this connection loses packets, and that it accepts QUIC.
    pub async fn wait_for_loss_report(&self) {
        self.loss_report.cancelled().await;
    }

    /// Follows the records after `cursor`. Without a cursor, the first message is a tail.
    pub async fn open_feed(
        &self,
        request: &FeedRequest,
    ) -> Result<MessageReader<FeedMessage>, WireError> {
        read_messages(self.post_message("/v1/feed", request).await?).await
    }

    /// Opens a probe stream. Probes can be sent before the future of the answers has completed.
    pub async fn open_probes(
        &self,
    ) -> Result<
        (
            ProbeSender,
            impl Future<Output = Result<MessageReader<ProbeAnswer>, WireError>> + use<>,
        ),
        WireError,
    > {
        let (response, stream) = self.send_request(Method::POST, "/v1/probes").await?;
        Ok((ProbeSender(stream), read_messages(response)))
    }

    /// Returns one page of history. It is empty if the server has not loaded those segments.
    /// `report_progress` is called for each chunk of the page.
    pub async fn fetch_history(
        &self,
        request: HistoryRequest,
        mut report_progress: impl FnMut() + Send + 'static,
    ) -> Result<Vec<Segment>, WireError> {
        let response = self.post_message("/v1/history", &request).await?.await?;
        let chunks = read_chunks(check_status(response).await?.into_body());
        let chunks = chunks.inspect(move |_| report_progress()).boxed();
        MessageReader::from_chunks(chunks, MAX_RESPONSE_BYTES)
            .read_message()
            .await
    }

    /// Requests parts. Dropping the future or the response cancels the request.
    pub async fn fetch_part(
        &self,
        request: FetchRequest,
    ) -> Result<Result<PartResponse, FetchError>, WireError> {
        let response = self
            .send_request(Method::GET, &request.to_string())
            .await?
            .0
            .await?;
        match response.status() {
            StatusCode::GONE => return Ok(Err(FetchError::Gone)),
            StatusCode::SERVICE_UNAVAILABLE => {
                let retry_after =
                    Duration::from_secs(parse_header::<u8>(&response, "retry-after")?.into());
                return Ok(Err(
                    match response.headers().contains_key(OVERLOAD_HEADER) {
                        true => FetchError::Overloaded { retry_after },
                        false => FetchError::Unavailable { retry_after },
                    },
                ));
            }
            _ => {}
        }
        let response = check_status(response).await?;
        if response.headers().contains_key(LOSS_HEADER) {
            self.loss_report.cancel();
        }
        let headers = (response.headers().get(PARTS_HEADER))
            .and_then(|value| {
                value
                    .to_str()
                    .ok()?
                    .split(',')
                    .map(|text| text.parse().ok())
                    .collect()
            })
            .filter(|headers: &Vec<PartHeader>| {
                headers.len() <= request.part_count.into() && request.offset < headers[0].length
            })
            .ok_or(WireError::MissingHeader(PARTS_HEADER))?;
        Ok(Ok(PartResponse {
            headers,
            chunks: read_chunks(response.into_body()),
        }))
    }

    async fn post_message(
        &self,
        path: &str,
        message: &impl Serialize,
    ) -> Result<ResponseFuture, WireError> {
        let (response, mut stream) = self.send_request(Method::POST, path).await?;
        stream.send_data(encode_message(message)?, true)?;
        Ok(response)
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
    ) -> Result<(ResponseFuture, SendStream<Bytes>), WireError> {
        let is_fetch = method == Method::GET;
        let request = Request::builder()
            .method(method)
            .uri(format!("https://livetier{path}"))
            .header(PROTOCOL_HEADER, SUPPORTED_VERSIONS.to_string())
            .body(())?;
        (self.is_padded).fetch_or(is_fetch || path == "/v1/feed", Ordering::Relaxed);
        self.monitor.record_request();
        Ok(self
            .sender
            .clone()
            .ready()
            .await?
            .send_request(request, is_fetch)?)
    }
}

impl ProbeSender {
    /// Queues `probe` without waiting.
    pub fn send_probe(&mut self, probe: &Probe) -> Result<(), WireError> {
        Ok(self.0.send_data(encode_message(probe)?, false)?)
    }
}

async fn read_messages<T: DeserializeOwned>(
    response: ResponseFuture,
) -> Result<MessageReader<T>, WireError> {
    let body = check_status(response.await?).await?.into_body();
    Ok(MessageReader::new(body, MAX_RESPONSE_BYTES))
}

async fn check_status(
    mut response: Response<RecvStream>,
) -> Result<Response<RecvStream>, WireError> {
    let status = response.status();
    if status == StatusCode::OK {
        SUPPORTED_VERSIONS.select_version(response.headers().get(PROTOCOL_HEADER))?;
        return Ok(response);
    }
    let text = response
        .body_mut()
        .data()
        .await
        .transpose()?
        .unwrap_or_default();
    Err(WireError::Status {
        status,
        message: String::from_utf8_lossy(&text).into(),
    })
}

fn parse_header<T: FromStr>(
    response: &Response<RecvStream>,
    name: &'static str,
) -> Result<T, WireError> {
    let value = response.headers().get(name);
    value
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .ok_or(WireError::MissingHeader(name))
}
