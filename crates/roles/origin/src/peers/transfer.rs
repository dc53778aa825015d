//! The body that carries parts to a peer: the length of a list (4 bytes), that list of checksums and
//! lengths, and the bytes of each part. The sender copies no large part, and the receiver each once.

use std::io::{self, ErrorKind};

use axum::body::Body;
use bytes::{BufMut, Bytes};
use futures::{TryStreamExt, stream};
use livetier_timeline::{Checksum, MAX_PART_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::io::StreamReader;

/// A chunk of its own costs more than a copy of this size.
const MAX_COPIED_BYTES: usize = 16 << 10;
const MAX_LIST_BYTES: u32 = 1 << 20;

pub(super) fn encode_parts(parts: &[(Checksum, Bytes)]) -> Body {
    let list = parts
        .iter()
        .map(|(checksum, bytes)| (checksum, bytes.len()));
    let list = livetier_encoding::encode(&Vec::from_iter(list));
    let (mut chunks, mut buffer) = (
        Vec::new(),
        [&(list.len() as u32).to_be_bytes(), &list[..]].concat(),
    );
    for (_, bytes) in parts {
        if bytes.len() <= MAX_COPIED_BYTES {
            buffer.extend_from_slice(bytes);
        } else {
            chunks.extend([std::mem::take(&mut buffer).into(), bytes.clone()]);
        }
    }
    if chunks.is_empty() {
        return buffer.into();
    }
    chunks.push(buffer.into());
    chunks.retain(|chunk: &Bytes| !chunk.is_empty());
    Body::from_stream(stream::iter(chunks.into_iter().map(io::Result::Ok)))
}

/// Returns the checksums that the sender states, and the bytes.
pub(super) async fn decode_parts(body: Body) -> io::Result<(Vec<Checksum>, Vec<Bytes>)> {
    let mut reader = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    let list_bytes = reader.read_u32().await?.min(MAX_LIST_BYTES);
    let list: Vec<(Checksum, u32)> =
        livetier_encoding::decode(&read_bytes(&mut reader, list_bytes).await?)
            .map_err(io::Error::other)?;
    let total_bytes: u64 = list.iter().map(|&(_, length)| u64::from(length)).sum();
    if total_bytes > u64::from(2 * MAX_PART_BYTES) {
        return Err(io::Error::other(format!(
            "the parts have {total_bytes} bytes"
        )));
    }
    let mut bodies = Vec::with_capacity(list.len());
    for &(_, length) in &list {
        bodies.push(read_bytes(&mut reader, length).await?);
    }
    // A body that is dropped before its end resets its stream.
    if reader.read(&mut [0]).await? != 0 {
        return Err(io::Error::other("bytes follow the last part"));
    }
    Ok((
        list.into_iter().map(|(checksum, _)| checksum).collect(),
        bodies,
    ))
}

/// Like [`decode_parts`], for the body of protocol version 3: one encoded list of checksums and bytes.
pub(super) async fn decode_version_3_parts(body: Body) -> io::Result<(Vec<Checksum>, Vec<Bytes>)> {
    let max_bytes = (MAX_PART_BYTES + MAX_LIST_BYTES) as usize;
    let encoded = (axum::body::to_bytes(body, max_bytes).await).map_err(io::Error::other)?;
    let parts: Vec<(Checksum, Bytes)> =
        livetier_encoding::decode(&encoded).map_err(io::Error::other)?;
    Ok(parts.into_iter().unzip())
}

async fn read_bytes(reader: &mut (impl AsyncRead + Unpin), length: u32) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(length as usize).limit(length as usize);
    while bytes.has_remaining_mut() {
        if reader.read_buf(&mut bytes).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(bytes.into_inner().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_complete_body_is_decoded() {
        for lengths in [&[1, 2][..], &[20_000], &[1, 20_000, 30_000, 2]] {
            let bodies = Vec::from_iter(
                lengths
                    .iter()
                    .map(|&length| Bytes::from(vec![length as u8; length])),
            );
            let checksums = Vec::from_iter(bodies.iter().map(|bytes| Checksum::compute(bytes)));
            let parts = Vec::from_iter(checksums.iter().copied().zip(bodies.clone()));
            assert_eq!(
                decode_parts(encode_parts(&parts)).await.unwrap(),
                (checksums, bodies)
            );
            let encoded = axum::body::to_bytes(encode_parts(&parts), usize::MAX)
                .await
                .unwrap();
            decode_parts(encoded.slice(..encoded.len() - 1).into())
                .await
                .unwrap_err();
            decode_parts([&encoded[..], b"x"].concat().into())
                .await
                .unwrap_err();
        }
    }
}
