//! Reads a request's body, which may be compressed with gzip.

use std::io::{self, Write};

use axum::{
    body::{Body, BodyDataStream},
    http::{HeaderMap, header},
};
use bytes::{Buf, Bytes};
use flate2::write::MultiGzDecoder;
use futures::StreamExt;

use crate::core::{Failure, FailureReason};

pub(crate) struct BodyReader {
    chunks: BodyDataStream,
    decoder: Option<MultiGzDecoder<Vec<u8>>>,
    /// Received bytes that the decoder has not taken yet.
    compressed: Bytes,
}

impl BodyReader {
    pub fn new(headers: &HeaderMap, body: Body) -> Result<Self, Failure> {
        let encoding = headers.get(header::CONTENT_ENCODING);
        let decoder = match encoding
            .map(|value| value.as_bytes().to_ascii_lowercase())
            .as_deref()
        {
            None | Some(b"identity") => None,
            Some(b"gzip" | b"x-gzip") => Some(MultiGzDecoder::new(Vec::new())),
            Some(other) => {
                return Err(FailureReason::InvalidInput.with_message(format!(
                    "Content-Encoding is \"{}\", but must be gzip or absent",
                    other.escape_ascii()
                )));
            }
        };
        Ok(Self {
            chunks: body.into_data_stream(),
            decoder,
            compressed: Bytes::new(),
        })
    }

    /// Returns the next decoded bytes, or `None` at the end. One call decompresses a bounded amount.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, Failure> {
        if self.compressed.is_empty() {
            let chunk = self.chunks.next().await.transpose().map_err(|error| {
                FailureReason::Interrupted
                    .with_message(format!("the upload was interrupted: {error}"))
            })?;
            match chunk {
                chunk if self.decoder.is_none() => return Ok(chunk),
                Some(chunk) if chunk.is_empty() => return Ok(Some(chunk)),
                chunk => self.compressed = chunk.unwrap_or_default(),
            }
        }
        self.decompress().map_err(|error| {
            FailureReason::InvalidInput.with_message(format!("the gzip body is invalid: {error}"))
        })
    }

    fn decompress(&mut self) -> io::Result<Option<Bytes>> {
        let Some(decoder) = &mut self.decoder else {
            return Ok(None);
        };
        if self.compressed.is_empty() {
            decoder.try_finish()?;
            return Ok(None);
        }
        self.compressed.advance(decoder.write(&self.compressed)?);
        decoder.flush()?;
        Ok(Some(std::mem::take(decoder.get_mut()).into()))
    }
}
