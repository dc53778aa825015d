//! A record key, in the library that is fastest for it on this processor.

use aws_lc_rs::aead::{self, Aad, Algorithm, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::aead as ring_aead;

use super::TlsError;
use crate::prefetch::{prefetch_pointees, prefetch_value};

/// The size of AWS-LC's `EVP_AEAD_CTX`, which holds the round keys and the powers of the hash key.
const AWS_LC_KEY_BYTES: usize = 600;

pub enum Cipher {
    /// Encrypts without a copy.
    AwsLc(LessSafeKey),
    /// Copies the plaintext first, but has AES-GCM for VAES without AVX-512, as on AMD Zen 3.
    Ring(Box<ring_aead::LessSafeKey>),
}

impl Cipher {
    pub fn new(algorithm: &'static Algorithm, key: &[u8]) -> Result<Self, TlsError> {
        Self::with_preference(algorithm, key, has_vaes_without_avx512())
    }

    fn with_preference(
        algorithm: &'static Algorithm,
        key: &[u8],
        prefers_ring: bool,
    ) -> Result<Self, TlsError> {
        Ok(if prefers_ring && algorithm == &aead::AES_128_GCM {
            let key = ring_aead::UnboundKey::new(&ring_aead::AES_128_GCM, key)?;
            Self::Ring(Box::new(ring_aead::LessSafeKey::new(key)))
        } else {
            Self::AwsLc(LessSafeKey::new(UnboundKey::new(algorithm, key)?))
        })
    }

    /// Prefetches the expanded key, which both libraries keep on the heap.
    pub fn prefetch_key(&self) {
        match self {
            Self::AwsLc(key) => {
                let algorithm_address = std::ptr::from_ref(key.algorithm()).addr();
                prefetch_pointees(key, algorithm_address, AWS_LC_KEY_BYTES);
            }
            Self::Ring(key) => prefetch_value(&**key),
        }
    }

    /// Appends the ciphertext of `first` and `second`, and then the tag, to `output`.
    pub fn seal_slices(
        &self,
        nonce: [u8; NONCE_LEN],
        aad: &[u8],
        [first, second]: [&[u8]; 2],
        output: &mut Vec<u8>,
    ) -> Result<(), TlsError> {
        match self {
            Self::AwsLc(key) => {
                let nonce = Nonce::assume_unique_for_key(nonce);
                key.seal_out_of_place_append(nonce, Aad::from(aad), first, second, output)?;
            }
            Self::Ring(key) => {
                let (nonce, start) = (ring_aead::Nonce::assume_unique_for_key(nonce), output.len());
                output.extend_from_slice(first);
                output.extend_from_slice(second);
                let aad = ring_aead::Aad::from(aad);
                let tag = key.seal_in_place_separate_tag(nonce, aad, &mut output[start..])?;
                output.extend_from_slice(tag.as_ref());
            }
        }
        Ok(())
    }

    /// Authenticates and decrypts `body`, which ends with its tag, and returns the plaintext.
    pub fn open_in_place<'a>(
        &self,
        nonce: [u8; NONCE_LEN],
        aad: &[u8],
        body: &'a mut [u8],
    ) -> Result<&'a [u8], TlsError> {
        Ok(match self {
            Self::AwsLc(key) => {
                key.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(aad), body)?
            }
            Self::Ring(key) => {
                let nonce = ring_aead::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, ring_aead::Aad::from(aad), body)?
            }
        })
    }
}

impl From<ring::error::Unspecified> for TlsError {
    fn from(_: ring::error::Unspecified) -> Self {
        Self
    }
}

#[cfg(target_arch = "x86_64")]
fn has_vaes_without_avx512() -> bool {
    is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f")
}

#[cfg(not(target_arch = "x86_64"))]
fn has_vaes_without_avx512() -> bool {
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_libraries_produce_the_same_records_and_reject_modified_ones() {
        let (nonce, plaintext) = ([3; NONCE_LEN], [5; 5000]);
        let records = [false, true].map(|prefers_ring| {
            let cipher =
                Cipher::with_preference(&aead::AES_128_GCM, &[1; 16], prefers_ring).unwrap();
            let mut record = b"aad".to_vec();
            cipher
                .seal_slices(nonce, b"aad", plaintext.split_at(4990).into(), &mut record)
                .unwrap();
            let open_body = |aad| {
                cipher
                    .open_in_place(nonce, aad, &mut record[3..].to_vec())
                    .map(<[u8]>::to_vec)
            };
            assert_eq!(open_body(b"aad"), Ok(plaintext.to_vec()));
            assert_eq!(open_body(b"bad"), Err(TlsError));
            record
        });
        assert_eq!(records[0], records[1]);
    }
}
