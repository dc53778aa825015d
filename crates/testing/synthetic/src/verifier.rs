//! Checks a response body as it arrives, without buffering it.

use crate::{HEADER_BYTES, PayloadError, PayloadHeader, keystream};

/// Verifies that a byte stream is a sequence of payloads: a part, a segment or a prefix of either.
#[derive(Clone, Debug)]
pub struct Verifier {
    header_bytes: [u8; HEADER_BYTES],
    /// The header and key of the current payload, once its header is complete.
    current: Option<(PayloadHeader, u64)>,
    /// The number of bytes received of the current payload.
    offset: usize,
}

/// Verifies a complete body, and returns the header of each payload in it.
pub fn verify_payloads(bytes: &[u8]) -> Result<Vec<PayloadHeader>, PayloadError> {
    let (mut verifier, mut headers) = (Verifier::default(), Vec::new());
    verifier.verify_chunk(bytes, |header| headers.push(*header))?;
    verifier.verify_end()?;
    Ok(headers)
}

impl Verifier {
    /// Checks the next bytes of the body, and calls `on_payload` for each payload that they
    /// complete. After an error the verifier must be discarded.
    pub fn verify_chunk(
        &mut self,
        mut chunk: &[u8],
        mut on_payload: impl FnMut(&PayloadHeader),
    ) -> Result<(), PayloadError> {
        while !chunk.is_empty() {
            let end = self
                .current_header()
                .map_or(HEADER_BYTES, |header| header.length as usize);
            let (bytes, rest) = chunk.split_at(chunk.len().min(end - self.offset));
            self.consume_bytes(bytes)?;
            chunk = rest;
            let offset = self.offset;
            if let Some((header, _)) = self
                .current
                .take_if(|(header, _)| header.length as usize == offset)
            {
                self.offset = 0;
                on_payload(&header);
            }
        }
        Ok(())
    }

    /// Fails if the body ended inside a payload. An empty body passes: count the payloads too.
    pub fn verify_end(&self) -> Result<(), PayloadError> {
        match self.offset {
            0 => Ok(()),
            received_bytes => Err(PayloadError::Truncated { received_bytes }),
        }
    }

    /// The header of the incomplete payload, once it has arrived.
    pub fn current_header(&self) -> Option<&PayloadHeader> {
        self.current.as_ref().map(|(header, _)| header)
    }

    /// `bytes` lies within one header or one payload's body.
    fn consume_bytes(&mut self, bytes: &[u8]) -> Result<(), PayloadError> {
        let offset = self.offset;
        match self.current {
            Some((_, key)) if keystream::matches_bytes(key, offset, bytes) => {}
            Some((PayloadHeader { msn, part, .. }, _)) => {
                return Err(PayloadError::CorruptBody { msn, part, offset });
            }
            None => {
                self.header_bytes[offset..][..bytes.len()].copy_from_slice(bytes);
                if offset + bytes.len() == HEADER_BYTES {
                    self.current = Some(PayloadHeader::decode_header(&self.header_bytes)?);
                }
            }
        }
        self.offset += bytes.len();
        Ok(())
    }
}

impl Default for Verifier {
    fn default() -> Self {
        Self {
            header_bytes: [0; HEADER_BYTES],
            current: None,
            offset: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use proptest::{prelude::*, sample::Index, test_runner::RngSeed};

    use super::*;

    fn create_header(seed: u64, length: u32) -> PayloadHeader {
        PayloadHeader {
            seed,
            length,
            track: 3,
            msn: u64::MAX - 9,
            part: 5,
            index: 77,
            duration_us: 333_333,
            scheduled_us: 1 << 50,
            independent: seed & 1 == 0,
            last: seed & 2 == 0,
            prefill: seed & 4 == 0,
            init: seed & 8 == 0,
        }
    }

    #[test]
    fn payload_is_incompressible() {
        let payload = create_header(1, 200_000).generate_payload();
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
        encoder.write_all(&payload).unwrap();
        assert!(encoder.finish().unwrap().len() >= payload.len());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn segment_verifies_in_chunks_of_any_size(
            parts in prop::collection::vec((any::<u64>(), 52..9000u32), 1..5),
            chunk_size in 1..5000usize,
        ) {
            let expected: Vec<_> = parts.iter().map(|&(seed, length)| create_header(seed, length)).collect();
            let segment: Vec<_> = expected.iter().flat_map(|header| header.generate_payload()).collect();
            let (mut verifier, mut headers) = (Verifier::default(), Vec::new());
            for chunk in segment.chunks(chunk_size) {
                verifier.verify_chunk(chunk, |header| headers.push(*header))?;
            }
            verifier.verify_end()?;
            prop_assert_eq!(headers, expected);
        }

        #[test]
        fn flipped_bit_is_detected(seed: u64, length in 52..9000u32, index: Index, bit in 0..8) {
            let mut payload = create_header(seed, length).generate_payload();
            *index.get_mut(&mut payload) ^= 1u8 << bit;
            prop_assert!(verify_payloads(&payload).is_err());
        }

        #[test]
        fn prefix_is_reported_as_truncated(seed: u64, length in 52..9000u32, index: Index) {
            let payload = create_header(seed, length).generate_payload();
            let received_bytes = 1 + index.index(payload.len() - 1);
            let result = verify_payloads(&payload[..received_bytes]);
            prop_assert_eq!(result, Err(PayloadError::Truncated { received_bytes }));
        }
    }
}
