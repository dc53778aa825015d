//! Turns the body of a playlist or steering manifest into text.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, Read};

use anyhow::{Context, ensure};
use flate2::bufread::GzDecoder;

use crate::exchange::{Exchange, MAX_DOCUMENT_BYTES};
use crate::site::TOKEN_PLACEHOLDER;

thread_local! {
    /// A decoder for each document fragments glibc's heap. See `journal/fleet-memory.md`.
    static DECODER: RefCell<GzDecoder<VecDeque<u8>>> = RefCell::new(GzDecoder::new(VecDeque::new()));
}

/// Decodes a document, and replaces the viewer's token in it by the placeholder.
pub fn decode_document(exchange: &Exchange) -> anyhow::Result<String> {
    let mut bytes = exchange.get_document().to_vec();
    if exchange.get_head().is_some_and(|head| head.is_gzip) {
        bytes = decompress_members(bytes.into()).context("cannot decode the body")?;
    } else if exchange.get_head().is_some_and(|head| head.is_brotli) {
        bytes.clear();
        let decoder = brotli::Decompressor::new(exchange.get_document(), 4096);
        (decoder
            .take(MAX_DOCUMENT_BYTES as u64 + 1)
            .read_to_end(&mut bytes))
        .context("cannot decode the body")?;
    }
    ensure!(
        bytes.len() <= MAX_DOCUMENT_BYTES,
        "the body is larger than {MAX_DOCUMENT_BYTES} bytes"
    );
    let text = String::from_utf8(bytes).context("cannot decode the body")?;
    Ok(match &exchange.request.viewer.token {
        Some(token) if text.contains(token) => text.replace(token, TOKEN_PLACEHOLDER),
        _ => text,
    })
}

/// Decompresses every gzip member of `input`, up to one byte beyond [`MAX_DOCUMENT_BYTES`].
fn decompress_members(mut input: VecDeque<u8>) -> io::Result<Vec<u8>> {
    DECODER.with_borrow_mut(|decoder| {
        let mut output = Vec::new();
        while !input.is_empty() && output.len() <= MAX_DOCUMENT_BYTES {
            decoder.reset(input);
            let limit = MAX_DOCUMENT_BYTES + 1 - output.len();
            decoder.take(limit as u64).read_to_end(&mut output)?;
            input = std::mem::take(decoder.get_mut());
        }
        Ok(output)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoder_recovers_from_a_truncated_body_and_joins_members() {
        let mut member = Vec::new();
        let mut encoder = flate2::read::GzEncoder::new(&b"text"[..], Default::default());
        encoder.read_to_end(&mut member).unwrap();
        for length in 1..member.len() {
            assert!(decompress_members(member[..length].to_vec().into()).is_err());
            assert_eq!(
                decompress_members(member.repeat(2).into()).unwrap(),
                b"texttext"
            );
        }
    }
}
