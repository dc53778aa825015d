//! Session tickets that every server with the same secret can decrypt.

use std::time::SystemTime;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use aws_lc_rs::hkdf;
use rustls::server::ProducesTickets;

const LIFETIME_SECONDS: u32 = 6 * 3600;
const FORMAT_VERSION: u8 = 1;
/// The format version, the time of issue (8 bytes) and 24 random bytes.
const HEADER_BYTES: usize = 33;

/// Encrypts each ticket under its own key, derived from the secret and the ticket's random header.
/// Servers therefore need no coordination of nonces or of key rotation.
#[derive(Debug)]
pub struct SharedTicketer {
    root_key: hkdf::Prk,
}

impl SharedTicketer {
    pub fn new(secret: &[u8]) -> Self {
        Self {
            root_key: hkdf::Salt::new(hkdf::HKDF_SHA256, b"livetier session ticket")
                .extract(secret),
        }
    }

    fn encrypt_at(&self, plaintext: &[u8], unix_seconds: u64) -> Option<Vec<u8>> {
        let mut header = [FORMAT_VERSION; HEADER_BYTES];
        header[1..9].copy_from_slice(&unix_seconds.to_be_bytes());
        aws_lc_rs::rand::fill(&mut header[9..]).ok()?;
        let (key, nonce) = self.derive_key(&header)?;
        let mut ticket = header.to_vec();
        key.seal_out_of_place_append(nonce, Aad::empty(), plaintext, &[], &mut ticket)
            .ok()?;
        Some(ticket)
    }

    fn decrypt_at(&self, ticket: &[u8], unix_seconds: u64) -> Option<Vec<u8>> {
        let (header, ciphertext) = ticket.split_first_chunk::<HEADER_BYTES>()?;
        let issue_time = u64::from_be_bytes(*header[1..].first_chunk()?);
        if header[0] != FORMAT_VERSION
            || issue_time.abs_diff(unix_seconds) > LIFETIME_SECONDS.into()
        {
            return None;
        }
        let (key, nonce) = self.derive_key(header)?;
        Some(
            key.open_in_place(nonce, Aad::empty(), &mut ciphertext.to_vec())
                .ok()?
                .to_vec(),
        )
    }

    /// The nonce is constant because each key encrypts one ticket.
    fn derive_key(&self, header: &[u8]) -> Option<(LessSafeKey, Nonce)> {
        let key = LessSafeKey::new(self.root_key.expand(&[header], &AES_256_GCM).ok()?.into());
        Some((key, Nonce::assume_unique_for_key([0; NONCE_LEN])))
    }
}

impl ProducesTickets for SharedTicketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_SECONDS
    }

    fn encrypt(&self, plaintext: &[u8]) -> Option<Vec<u8>> {
        self.encrypt_at(plaintext, SystemTime::UNIX_EPOCH.elapsed().ok()?.as_secs())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.decrypt_at(ticket, SystemTime::UNIX_EPOCH.elapsed().ok()?.as_secs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticket_needs_the_same_secret_and_unmodified_bytes_within_its_lifetime() {
        let ticket = SharedTicketer::new(b"secret")
            .encrypt_at(b"state", 1000)
            .unwrap();
        let ticketer = SharedTicketer::new(b"secret");
        assert_eq!(ticketer.decrypt_at(&ticket, 2000).unwrap(), b"state");
        assert_eq!(
            ticketer.decrypt_at(&ticket, 1001 + u64::from(LIFETIME_SECONDS)),
            None
        );
        assert_eq!(
            SharedTicketer::new(b"other").decrypt_at(&ticket, 2000),
            None
        );
        for index in 0..ticket.len() {
            let mut modified = ticket.clone();
            modified[index] ^= 1;
            assert_eq!(
                ticketer.decrypt_at(&modified, 2000),
                None,
                "byte {index} modified"
            );
            assert_eq!(
                ticketer.decrypt_at(&ticket[..index], 2000),
                None,
                "cut at byte {index}"
            );
        }
    }
}
