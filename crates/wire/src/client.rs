//! The requesting side of the protocol.

use std::{io, str::FromStr, time::Duration};

use bytes::Bytes;
use futures::stream::BoxStream;
use h2::{
    RecvStream, SendStream,
    client::{ResponseFuture, SendRequest},
};
use http::{Method, Request, Response, StatusCode};
use livetier_timeline::{MAX_PART_BYTES, Segment};
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncWrite};

pub use crate::framing::MessageReader;
use crate::{
    CHECKSUM_HEADER, Cursor, FeedMessage, FetchError, FetchRequest, HistoryRequest,
    PROTOCOL_VERSION, PartHeader, Probe, ProbeAnswer, VERSION_HEADER, WireError,
    callers::MAX_REQUESTS,
    framing::{MAX_RESPONSE_BYTES, encode_message, read_chunks},
};

/// 200 Mbit/s for one part at a round trip of 160 ms.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// 3 Gbit/s at a round trip of 160 ms.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

/// One HTTP/2 connection to a server. Clones share the connection.
#[derive(Clone)]
pub struct Connection(SendRequest<Bytes>);

/// The sending half of a probe stream.
pub struct ProbeSender(SendStream<Bytes>);

/// A successful response to a fetch.
pub struct PartResponse {
    pub header: PartHeader,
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
        let (sender, connection) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_max_send_streams(MAX_REQUESTS)
            .max_concurrent_reset_streams(MAX_REQUESTS)
            .max_local_error_reset_streams(None)
            .enable_push(false)
            .handshake(transport)
            .await?;
        Ok((Self(sender), connection))
    }

    /// Follows the records after `cursor`. Without a cursor, the first message is a tail.
    pub async fn open_feed(
        &self,
        cursor: Option<Cursor>,
    ) -> Result<MessageReader<FeedMessage>, WireError> {
        self.post_message("/v1/feed", &cursor).await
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
    pub async fn fetch_history(&self, request: HistoryRequest) -> Result<Vec<Segment>, WireError> {
        self.post_message("/v1/history", &request)
            .await?
            .read_message()
            .await
    }

    /// Requests a part. Dropping the future or the response cancels the request.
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
                return Ok(Err(FetchError::Unavailable { retry_after }));
            }
            _ => {}
        }
        let response = check_status(response).await?;
        let length = request
            .offset
            .saturating_add(parse_header(&response, "content-length")?);
        if length > MAX_PART_BYTES {
            return Err(WireError::MissingHeader("content-length"));
        }
        let header = PartHeader {
            length,
            checksum: parse_header(&response, CHECKSUM_HEADER)?,
        };
        Ok(Ok(PartResponse {
            header,
            chunks: read_chunks(response.into_body()),
        }))
    }

    async fn post_message<T: DeserializeOwned>(
        &self,
        path: &str,
        message: &impl Serialize,
    ) -> Result<MessageReader<T>, WireError> {
        let (response, mut stream) = self.send_request(Method::POST, path).await?;
        stream.send_data(encode_message(message)?, true)?;
        read_messages(response).await
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
    ) -> Result<(ResponseFuture, SendStream<Bytes>), WireError> {
        let has_no_body = method == Method::GET;
        let request = Request::builder()
            .method(method)
            .uri(format!("https://livetier{path}"))
            .header(VERSION_HEADER, PROTOCOL_VERSION)
            .body(())?;
        Ok(self
            .0
            .clone()
            .ready()
            .await?
            .send_request(request, has_no_body)?)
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
