//! The requesting side of the protocol.

use std::{
    io,
    str::FromStr,
    sync::{
        Arc, OnceLock,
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
use livetier_encoding::protocol::{PROTOCOL_HEADER, SUPPORTED_VERSIONS, VERSION_3};
use livetier_timeline::Segment;
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Mutex, Notify, OwnedMappedMutexGuard, OwnedMutexGuard, watch},
};
use tokio_util::io::InspectReader;

pub use crate::progress::Progress;
use crate::{
    Feed, FeedMessage, FeedRequest, FetchError, FetchRequest, HistoryRequest, LOSS_HEADER,
    MAX_FETCH_PARTS, OVERLOAD_HEADER, PARTS_HEADER, PartHeader, Probe, ProbeAnswer, WireError,
    callers::MAX_REQUESTS,
    framing::{MAX_RESPONSE_BYTES, MessageReader, encode_message, read_chunks},
    load::{CompatibleAnswer, CompatibleProbe},
    mirror::Mirror,
    padding::PaddedTransport,
    progress::ProgressMonitor,
};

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
    loss_reports: Arc<Notify>,
    /// Set by the first subscription at a server of protocol version 3.
    mirror: Arc<Mutex<Option<Mirror>>>,
}

/// The messages of a feed.
pub struct FeedReader(FeedSource);

enum FeedSource {
    Server(MessageReader<FeedMessage>),
    Mirror(OwnedMappedMutexGuard<Option<Mirror>, Mirror>, Feed),
}

/// The sending half of a probe stream.
pub struct ProbeSender {
    stream: SendStream<Bytes>,
    /// Set when the server's response begins.
    version: Arc<OnceLock<u16>>,
}

/// The receiving half of a probe stream.
pub struct AnswerReader {
    messages: MessageReader<ProbeAnswer>,
    /// The length of the latest table, if the server has protocol version 3.
    entry_count: Option<u32>,
}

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
                loss_reports: Arc::default(),
                mirror: Arc::default(),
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

    /// Whether `other` is a clone of this connection.
    pub fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.monitor, &other.monitor)
    }

    /// Waits until the server could have written to this caller's connection for rewinds. A server with
    /// protocol version 3 refuses the request.
    pub async fn wait_for_rewind_turn(&self) -> Result<(), WireError> {
        let response = self.post_body("/v1/rewind-turn", Bytes::new()).await?;
        check_status(response.await?).await.map(drop)
    }

    /// Waits until the next response reports that this connection loses packets, and that it accepts QUIC.
    pub async fn wait_for_loss_report(&self) {
        self.loss_reports.notified().await;
    }

    /// Follows the records after the cursor of `request`. Without a cursor, they begin with a tail.
    /// With a subscription, it may wait until the connection's previous reader is dropped.
    pub async fn open_feed(&self, request: &FeedRequest) -> Result<FeedReader, WireError> {
        if request.subscription.is_none() {
            let (reader, _) = self.request_feed(request).await?;
            return Ok(FeedReader(FeedSource::Server(reader)));
        }
        let mut slot = self.mirror.clone().lock_owned().await;
        let mirror = match slot.take() {
            Some(mirror) => mirror,
            None => match self.request_feed(request).await? {
                (reader, VERSION_3) if request.cursor.is_none() => Mirror::new(reader),
                (_, VERSION_3) => Mirror::new(self.request_feed(&FeedRequest::default()).await?.0),
                (reader, _) => return Ok(FeedReader(FeedSource::Server(reader))),
            },
        };
        let feed = mirror.open_feed(request.clone());
        let mirror = OwnedMutexGuard::map(slot, |slot| slot.insert(mirror));
        Ok(FeedReader(FeedSource::Mirror(mirror, feed)))
    }

    /// Opens a probe stream. Probes can be sent before the future of the answers has completed.
    pub async fn open_probes(
        &self,
    ) -> Result<
        (
            ProbeSender,
            impl Future<Output = Result<AnswerReader, WireError>> + use<>,
        ),
        WireError,
    > {
        let (response, stream) = self.send_request(Method::POST, "/v1/probes").await?;
        let version = Arc::<OnceLock<u16>>::default();
        let sender = ProbeSender {
            stream,
            version: version.clone(),
        };
        let answers = async move {
            let (messages, selected) = read_messages(response).await?;
            _ = version.set(selected);
            Ok(AnswerReader {
                messages,
                entry_count: (selected == VERSION_3).then_some(0),
            })
        };
        Ok((sender, answers))
    }

    /// Returns one page of history. It is empty if the server has not loaded those segments.
    /// `report_progress` is called for each chunk of the page.
    pub async fn fetch_history(
        &self,
        request: HistoryRequest,
        mut report_progress: impl FnMut() + Send + 'static,
    ) -> Result<Vec<Segment>, WireError> {
        let response = (self
            .post_body("/v1/history", encode_message(&request)?)
            .await?)
            .await?;
        let chunks = read_chunks(check_status(response).await?.0.into_body());
        let chunks = chunks.inspect(move |_| report_progress()).boxed();
        MessageReader::from_chunks(chunks, MAX_RESPONSE_BYTES)
            .read_message()
            .await
    }

    /// Requests up to [`MAX_FETCH_PARTS`] parts. Dropping the future or the response cancels the request.
    pub async fn fetch_part(
        &self,
        mut request: FetchRequest,
    ) -> Result<Result<PartResponse, FetchError>, WireError> {
        request.part_count = request.part_count.min(MAX_FETCH_PARTS);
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
        let (response, _) = check_status(response).await?;
        if response.headers().contains_key(LOSS_HEADER) {
            self.loss_reports.notify_waiters();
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

    /// Also returns the selected protocol version.
    async fn request_feed(
        &self,
        request: &FeedRequest,
    ) -> Result<(MessageReader<FeedMessage>, u16), WireError> {
        let body = [
            encode_message(&request.cursor)?,
            encode_message(&request.subscription)?,
        ];
        read_messages(self.post_body("/v1/feed", body.concat().into()).await?).await
    }

    async fn post_body(&self, path: &str, body: Bytes) -> Result<ResponseFuture, WireError> {
        let (response, mut stream) = self.send_request(Method::POST, path).await?;
        stream.send_data(body, true)?;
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
        let message = match self.version.get() {
            None | Some(&VERSION_3) => encode_message(&CompatibleProbe::from(probe.clone())),
            Some(_) => encode_message(probe),
        };
        Ok(self.stream.send_data(message?, false)?)
    }
}

impl AnswerReader {
    /// Returns the next message. The end of the stream is an error. Cancellation loses no message.
    pub async fn read_message(&mut self) -> Result<ProbeAnswer, WireError> {
        let Some(entry_count) = &mut self.entry_count else {
            return self.messages.read_message().await;
        };
        let answer: CompatibleAnswer = self.messages.read_message_as().await?;
        Ok(answer.into_answer(entry_count))
    }
}

impl FeedReader {
    /// Returns the next message. The end of the stream is an error. Cancellation loses no message.
    pub async fn read_message(&mut self) -> Result<FeedMessage, WireError> {
        match &mut self.0 {
            FeedSource::Server(reader) => reader.read_message().await,
            FeedSource::Mirror(mirror, feed) => mirror.read_message(feed).await,
        }
    }
}

/// Also returns the selected protocol version.
async fn read_messages<T: DeserializeOwned>(
    response: ResponseFuture,
) -> Result<(MessageReader<T>, u16), WireError> {
    let (response, version) = check_status(response.await?).await?;
    Ok((
        MessageReader::new(response.into_body(), MAX_RESPONSE_BYTES),
        version,
    ))
}

/// Also returns the selected protocol version.
async fn check_status(
    mut response: Response<RecvStream>,
) -> Result<(Response<RecvStream>, u16), WireError> {
    let status = response.status();
    if status == StatusCode::OK {
        let version = SUPPORTED_VERSIONS.select_version(response.headers().get(PROTOCOL_HEADER))?;
        return Ok((response, version));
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
