//! Length-prefixed messages in HTTP/2 bodies, and sending within the flow-control window.

use std::{future::poll_fn, io, marker::PhantomData};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use h2::{RecvStream, SendStream};
use serde::{Serialize, de::DeserializeOwned};
use tokio_util::{
    codec::{FramedRead, LengthDelimitedCodec},
    io::StreamReader,
};

use crate::WireError;

/// The limit for probes and history requests.
pub(crate) const MAX_REQUEST_BYTES: usize = 4 << 10;
/// A subscription takes up to 18 bytes for each stream.
pub(crate) const MAX_FEED_REQUEST_BYTES: usize = 128 << 10;
/// The limit for the other messages. A tail, with all initialization sections, is the largest.
pub(crate) const MAX_RESPONSE_BYTES: usize = 1 << 30;

pub(crate) type Chunks = BoxStream<'static, io::Result<Bytes>>;

/// Reads the messages of one body.
pub struct MessageReader<T> {
    frames: FramedRead<StreamReader<Chunks, Bytes>, LengthDelimitedCodec>,
    message_type: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> MessageReader<T> {
    pub(crate) fn new(body: RecvStream, max_bytes: usize) -> Self {
        Self::from_chunks(read_chunks(body), max_bytes)
    }

    pub(crate) fn from_chunks(chunks: Chunks, max_bytes: usize) -> Self {
        let frames = LengthDelimitedCodec::builder()
            .max_frame_length(max_bytes)
            .new_read(StreamReader::new(chunks));
        Self {
            frames,
            message_type: PhantomData,
        }
    }

    /// Returns the next message. The end of the body is an error. Cancellation loses no message.
    pub async fn read_message(&mut self) -> Result<T, WireError> {
        self.read_message_as().await
    }

    /// Like [`Self::read_message`], for a message of another type.
    pub(crate) async fn read_message_as<U: DeserializeOwned>(&mut self) -> Result<U, WireError> {
        let frame = self.frames.next().await.ok_or(WireError::Closed)??;
        livetier_encoding::decode(&frame).map_err(|error| WireError::Encoding(error.to_string()))
    }
}

/// Returns the chunks of `body`, and releases the window of each one as it is taken.
pub(crate) fn read_chunks(mut body: RecvStream) -> Chunks {
    let mut flow_control = body.flow_control().clone();
    body.inspect_ok(move |chunk| {
        let _ = flow_control.release_capacity(chunk.len());
    })
    .map_err(io::Error::other)
    .boxed()
}

pub(crate) fn encode_message(message: &impl Serialize) -> Result<Bytes, WireError> {
    let payload = livetier_encoding::encode(message);
    Ok([&(payload.len() as u32).to_be_bytes()[..], &payload]
        .concat()
        .into())
}

/// Sends `bytes` as the window opens, so that a slow reader causes no unbounded buffering.
pub(crate) async fn send_bytes(
    stream: &mut SendStream<Bytes>,
    mut bytes: Bytes,
    ends_stream: bool,
) -> Result<(), WireError> {
    while !bytes.is_empty() {
        stream.reserve_capacity(bytes.len());
        while stream.capacity() == 0 {
            poll_fn(|context| stream.poll_capacity(context))
                .await
                .ok_or(WireError::Closed)??;
        }
        let chunk = bytes.split_to(stream.capacity().min(bytes.len()));
        stream.send_data(chunk, ends_stream && bytes.is_empty())?;
    }
    Ok(())
}

/// Runs `work`, unless the requester cancels `stream` first.
pub(crate) async fn run_until_reset<T>(
    stream: &mut SendStream<Bytes>,
    work: impl Future<Output = T>,
) -> Result<T, WireError> {
    tokio::select! {
        biased;
        output = work => Ok(output),
        _ = poll_fn(|context| stream.poll_reset(context)) => Err(WireError::Closed),
    }
}
