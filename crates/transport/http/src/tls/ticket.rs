//! Session tickets that every server with the same secret can decrypt.
//!
//! The secret of each hour is a one-way function of the previous hour's. Servers therefore rotate
//! together without communicating, and a stolen secret opens no ticket that has expired.

use std::collections::BTreeMap;
use std::time::SystemTime;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use aws_lc_rs::{digest, hkdf};
use parking_lot::RwLock;
use rustls::server::ProducesTickets;

const HOUR_SECONDS: u64 = 3600;
const LIFETIME_HOURS: u64 = 6;
const FORMAT_VERSION: u8 = 2;
/// The format version, the hour of issue (8 bytes) and 24 random bytes.
const HEADER_BYTES: usize = 33;

/// The secret of one hour, from which those of all later hours follow.
#[derive(Clone, PartialEq, Eq)]
pub struct TicketSecret {
    /// Hours since the Unix epoch.
    pub hour: u64,
    pub bytes: [u8; 32],
}

/// Encrypts each ticket under its own key, derived from its hour's secret and its random header, so
/// servers need no coordination of nonces. It issues no ticket before [`Self::rotate_keys`].
#[derive(Debug, Default)]
pub struct SharedTicketer {
    keys_by_hour: RwLock<BTreeMap<u64, hkdf::Prk>>,
}

impl TicketSecret {
    /// Hashes `seed`, which needs at least 128 bits of entropy.
    pub fn from_seed(hour: u64, seed: &[u8]) -> Self {
        let mut context = digest::Context::new(&digest::SHA256);
        context.update(b"livetier ticket secret");
        context.update(seed);
        let mut bytes = [0; 32];
        bytes.copy_from_slice(context.finish().as_ref());
        Self { hour, bytes }
    }
}

impl SharedTicketer {
    /// Installs the keys for the hour of `now` and the next one, and for the tickets that are still
    /// valid. Returns the oldest secret that is still needed, which should replace `secret` wherever
    /// that is stored.
    pub fn rotate_keys(&self, mut secret: TicketSecret, now: SystemTime) -> TicketSecret {
        let hour = to_hour(now);
        let advance_secret = |secret: &TicketSecret| {
            TicketSecret::from_seed(secret.hour.saturating_add(1), &secret.bytes)
        };
        while secret.hour < hour.saturating_sub(LIFETIME_HOURS) {
            secret = advance_secret(&secret);
        }
        let salt = hkdf::Salt::new(hkdf::HKDF_SHA256, b"livetier session ticket");
        *self.keys_by_hour.write() =
            std::iter::successors(Some(secret.clone()), |secret| Some(advance_secret(secret)))
                .take_while(|secret| secret.hour <= hour + 1)
                .map(|secret| (secret.hour, salt.extract(&secret.bytes)))
                .collect();
        secret
    }

    fn encrypt_at(&self, plaintext: &[u8], now: SystemTime) -> Option<Vec<u8>> {
        let mut header = [FORMAT_VERSION; HEADER_BYTES];
        header[1..9].copy_from_slice(&to_hour(now).to_be_bytes());
        aws_lc_rs::rand::fill(&mut header[9..]).ok()?;
        let (key, nonce) = self.derive_key(&header)?;
        let mut ticket = header.to_vec();
        key.seal_out_of_place_append(nonce, Aad::empty(), plaintext, &[], &mut ticket)
            .ok()?;
        Some(ticket)
    }

    /// The nonce is constant because each key encrypts one ticket.
    fn derive_key(&self, header: &[u8; HEADER_BYTES]) -> Option<(LessSafeKey, Nonce)> {
        let hour = u64::from_be_bytes(*header[1..].first_chunk()?);
        let (keys, context) = (self.keys_by_hour.read(), [header.as_slice()]);
        let key = keys.get(&hour)?.expand(&context, &AES_256_GCM).ok()?;
        let nonce = Nonce::assume_unique_for_key([0; NONCE_LEN]);
        Some((LessSafeKey::new(key.into()), nonce))
    }
}

impl ProducesTickets for SharedTicketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        (LIFETIME_HOURS * HOUR_SECONDS) as u32
    }

    fn encrypt(&self, plaintext: &[u8]) -> Option<Vec<u8>> {
        self.encrypt_at(plaintext, SystemTime::now())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (header, ciphertext) = ticket.split_first_chunk()?;
        let (key, nonce) = self.derive_key(header)?;
        let mut buffer = ciphertext.to_vec();
        let plaintext = key.open_in_place(nonce, Aad::empty(), &mut buffer).ok()?;
        Some(plaintext.to_vec())
    }
}

fn to_hour(time: SystemTime) -> u64 {
    let elapsed = time.duration_since(SystemTime::UNIX_EPOCH);
    elapsed.unwrap_or_default().as_secs() / HOUR_SECONDS
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn to_time(hour: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(hour * HOUR_SECONDS)
    }

    /// Returns a ticketer that has rotated `secret` at `hour`, and the secret that it would store.
    fn start_ticketer(secret: TicketSecret, hour: u64) -> (SharedTicketer, TicketSecret) {
        let ticketer = SharedTicketer::default();
        let stored_secret = ticketer.rotate_keys(secret, to_time(hour));
        (ticketer, stored_secret)
    }

    #[test]
    fn ticket_needs_the_same_secret_and_unmodified_bytes() {
        let (ticketer, _) = start_ticketer(TicketSecret::from_seed(0, b"secret"), 100);
        let ticket = ticketer.encrypt_at(b"state", to_time(100)).unwrap();
        assert_eq!(ticketer.decrypt(&ticket).unwrap(), b"state");
        let (other, _) = start_ticketer(TicketSecret::from_seed(0, b"other"), 100);
        assert_eq!(other.decrypt(&ticket), None);
        for index in 0..ticket.len() {
            let mut modified = ticket.clone();
            modified[index] ^= 1;
            assert_eq!(ticketer.decrypt(&modified), None, "byte {index} modified");
            assert_eq!(
                ticketer.decrypt(&ticket[..index]),
                None,
                "cut at byte {index}"
            );
        }
    }

    #[test]
    fn servers_that_rotate_separately_agree_until_the_ticket_expires() {
        let seed = TicketSecret::from_seed(0, b"secret");
        let (issuer, _) = start_ticketer(start_ticketer(seed.clone(), 50).1, 100);
        let ticket = issuer.encrypt_at(b"state", to_time(100)).unwrap();
        for (hour, is_valid) in [(98, false), (99, true), (106, true), (107, false)] {
            let (ticketer, _) = start_ticketer(seed.clone(), hour);
            assert_eq!(ticketer.decrypt(&ticket).is_some(), is_valid, "hour {hour}");
        }
    }

    #[test]
    fn stored_secret_cannot_open_an_expired_ticket_whatever_the_clock_says() {
        let (issuer, secret) = start_ticketer(TicketSecret::from_seed(0, b"secret"), 100);
        let ticket = issuer.encrypt_at(b"state", to_time(100)).unwrap();
        let later_secret = issuer.rotate_keys(secret, to_time(107));
        assert_eq!(issuer.decrypt(&ticket), None);
        assert_eq!(start_ticketer(later_secret, 100).0.decrypt(&ticket), None);
    }
}
