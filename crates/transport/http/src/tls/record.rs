//! The record layer after the handshake: RFC 8446, section 5, and RFC 5246, section 6.2.
//!
//! It has the role that the kernel has in kernel TLS, and uses the interface that rustls provides
//! for that. It owns no buffer.

use aws_lc_rs::aead::{self, NONCE_LEN};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::{ConnectionTrafficSecrets, ProtocolVersion};

use super::TlsError;
use super::cipher::Cipher;
use crate::batch::{Batch, MAX_RECORD_BYTES};

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_CIPHERTEXT_BYTES: usize = MAX_RECORD_BYTES + 256;

const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

const KEY_UPDATE_NOT_REQUESTED: [u8; 5] = [24, 0, 0, 1, 0];

/// The limit on consecutive records without application data, such as key updates.
const MAX_EMPTY_RECORDS: u8 = 32;

pub struct RecordLayer {
    sender: Direction,
    receiver: Direction,
    key_schedule: Box<KernelConnection<ServerConnectionData>>,
    records_per_key: u32,
    is_key_update_requested: bool,
    empty_record_count: u8,
    /// Whether ALPN selected HTTP/2.
    pub is_http2: bool,
    /// Whether the handshake resumed a session.
    pub is_resumed: bool,
}

/// Whether the peer has sent an alert that ends its side of the connection.
#[derive(Debug, PartialEq, Eq)]
pub enum PeerState {
    Open,
    Closed,
}

/// Whether a connection may accept more requests.
#[derive(Debug, PartialEq, Eq)]
pub enum KeyState {
    Usable,
    /// The key is near its limit and cannot be changed, so the connection must drain.
    Expiring,
}

/// The level and the description of an alert.
#[derive(Clone, Copy)]
pub struct Alert([u8; 2]);

struct Direction {
    cipher: Cipher,
    iv: [u8; NONCE_LEN],
    sequence: u64,
    format: Format,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Format {
    Tls13,
    /// RFC 5288: the record carries the last 8 bytes of the nonce.
    Tls12Gcm,
    /// RFC 7905.
    Tls12Chacha,
}

/// Returns the length of the record at the start of `input`, or `None` if it is incomplete.
pub fn measure_record(input: &[u8]) -> Result<Option<usize>, TlsError> {
    let Some(&[content_type, _, _, high, low]) = input.first_chunk() else {
        return Ok(None);
    };
    let length = usize::from(u16::from_be_bytes([high, low]));
    if !(CHANGE_CIPHER_SPEC..=APPLICATION_DATA).contains(&content_type)
        || length > MAX_CIPHERTEXT_BYTES
    {
        return Err(TlsError);
    }
    Ok(Some(HEADER_BYTES + length).filter(|&total| total <= input.len()))
}

impl Alert {
    pub const CLOSE_NOTIFY: Self = Self([1, 0]);
    pub const BAD_RECORD_MAC: Self = Self([2, 20]);
}

impl RecordLayer {
    pub fn new(
        connection: UnbufferedServerConnection,
        records_per_key: u32,
    ) -> Result<Self, TlsError> {
        let is_http2 = connection.alpn_protocol() == Some(b"h2");
        let is_resumed = connection.handshake_kind() == Some(rustls::HandshakeKind::Resumed);
        let (secrets, key_schedule) = connection.dangerous_into_kernel_connection()?;
        let version = key_schedule.protocol_version();
        Ok(Self {
            sender: Direction::new(secrets.tx, version)?,
            receiver: Direction::new(secrets.rx, version)?,
            key_schedule: Box::new(key_schedule),
            records_per_key,
            is_key_update_requested: false,
            empty_record_count: 0,
            is_http2,
            is_resumed,
        })
    }

    /// Prefetches the sending key, and the receiving key if the connection `has_input`.
    pub fn prefetch_keys(&self, has_input: bool) {
        self.sender.cipher.prefetch_key();
        if has_input {
            self.receiver.cipher.prefetch_key();
        }
    }

    /// Decrypts and removes the complete records at the start of `input`, and appends their
    /// application data to `plaintext`.
    pub fn open_records(
        &mut self,
        input: &mut &mut [u8],
        plaintext: &mut Vec<u8>,
    ) -> Result<PeerState, TlsError> {
        while let Some(record) =
            measure_record(input)?.and_then(|length| input.split_off_mut(..length))
        {
            self.empty_record_count += 1;
            match self.receiver.open_record(record)? {
                (APPLICATION_DATA, []) => {}
                (APPLICATION_DATA, data) => {
                    self.empty_record_count = 0;
                    plaintext.extend_from_slice(data);
                }
                (ALERT, _) => return Ok(PeerState::Closed),
                (HANDSHAKE, &[24, 0, 0, 1, request_update @ (0 | 1)]) => {
                    self.receiver = Direction::new(
                        self.key_schedule.update_rx_secret()?,
                        ProtocolVersion::TLSv1_3,
                    )?;
                    self.is_key_update_requested |= request_update == 1;
                }
                _ => return Err(TlsError),
            }
            if self.empty_record_count > MAX_EMPTY_RECORDS {
                return Err(TlsError);
            }
        }
        Ok(PeerState::Open)
    }

    /// Appends one TLS record to `output` for each record of `batch`.
    pub fn seal_batch(
        &mut self,
        batch: &Batch,
        scratch: &mut Vec<u8>,
        output: &mut Vec<u8>,
    ) -> Result<(), TlsError> {
        batch.iter_records().try_for_each(|slices| {
            self.sender
                .seal_record(APPLICATION_DATA, slices, scratch, output)
        })
    }

    /// Takes back the sequence numbers of the last `count` records of the last sealed batch.
    ///
    /// No byte of those records may have left the process, or ever leave it: their nonces will be
    /// used again.
    pub fn discard_unsent_records(&mut self, count: usize) {
        self.sender.sequence -= count as u64;
    }

    /// The bytes that sealing adds to each record.
    pub fn get_record_overhead(&self) -> usize {
        HEADER_BYTES + self.sender.format.get_expansion()
    }

    /// Appends a KeyUpdate to `output` and changes the sending key, if the peer asked for that or
    /// the key is near its limit. TLS 1.2 cannot change keys.
    pub fn update_key_if_due(&mut self, output: &mut Vec<u8>) -> Result<KeyState, TlsError> {
        let (record_count, limit) = (self.sender.sequence, u64::from(self.records_per_key));
        if std::mem::take(&mut self.is_key_update_requested) || record_count >= limit {
            match self.sender.format {
                Format::Tls13 => {}
                _ if record_count < 2 * limit => return Ok(KeyState::Expiring),
                _ => return Err(TlsError),
            }
            let next = Direction::new(
                self.key_schedule.update_tx_secret()?,
                ProtocolVersion::TLSv1_3,
            )?;
            self.sender.seal_record(
                HANDSHAKE,
                [&KEY_UPDATE_NOT_REQUESTED, &[]],
                &mut Vec::new(),
                output,
            )?;
            self.sender = next;
        }
        Ok(KeyState::Usable)
    }

    pub fn seal_alert(&mut self, alert: Alert, output: &mut Vec<u8>) -> Result<(), TlsError> {
        self.sender
            .seal_record(ALERT, [&alert.0, &[]], &mut Vec::new(), output)
    }
}

impl Direction {
    fn new(
        (sequence, secrets): (u64, ConnectionTrafficSecrets),
        version: ProtocolVersion,
    ) -> Result<Self, TlsError> {
        let (algorithm, key, iv, tls12_format) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => {
                (&aead::AES_128_GCM, key, iv, Format::Tls12Gcm)
            }
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => {
                (&aead::AES_256_GCM, key, iv, Format::Tls12Gcm)
            }
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (&aead::CHACHA20_POLY1305, key, iv, Format::Tls12Chacha)
            }
            _ => return Err(TlsError),
        };
        Ok(Self {
            cipher: Cipher::new(algorithm, key.as_ref())?,
            iv: iv.as_ref().try_into().map_err(|_| TlsError)?,
            sequence,
            format: if version == ProtocolVersion::TLSv1_3 {
                Format::Tls13
            } else {
                tls12_format
            },
        })
    }

    fn seal_record(
        &mut self,
        content_type: u8,
        slices: [&[u8]; 2],
        scratch: &mut Vec<u8>,
        output: &mut Vec<u8>,
    ) -> Result<(), TlsError> {
        let [first, second] = if slices[0].is_empty() {
            [slices[1], &[]]
        } else {
            slices
        };
        let length = first.len() + second.len();
        let ciphertext_length = length + self.format.get_expansion();
        let nonce = self.compute_nonce();
        if self.format == Format::Tls13 {
            let header = encode_header(APPLICATION_DATA, ciphertext_length);
            output.extend_from_slice(&header);
            second.clone_into(scratch);
            scratch.push(content_type);
            self.cipher
                .seal_slices(nonce, &header, [first, scratch], output)?;
        } else {
            output.extend_from_slice(&encode_header(content_type, ciphertext_length));
            if self.format == Format::Tls12Gcm {
                output.extend_from_slice(&nonce[4..]);
            }
            let aad = self.build_tls12_aad(content_type, length);
            self.cipher
                .seal_slices(nonce, &aad, [first, second], output)?;
        }
        self.sequence += 1;
        Ok(())
    }

    /// Returns the content type and the content of `record`, which is decrypted in place.
    fn open_record<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), TlsError> {
        let (&mut header, mut body) = record
            .split_first_chunk_mut::<HEADER_BYTES>()
            .ok_or(TlsError)?;
        let length = body
            .len()
            .checked_sub(self.format.get_expansion())
            .filter(|&length| length <= MAX_RECORD_BYTES)
            .ok_or(TlsError)?;
        let mut nonce = self.compute_nonce();
        if self.format == Format::Tls12Gcm {
            nonce[4..].copy_from_slice(body.split_off_mut(..8).ok_or(TlsError)?);
        }
        let opened = if self.format == Format::Tls13 {
            let padded = self.cipher.open_in_place(nonce, &header, body)?;
            let type_index = padded.iter().rposition(|&byte| byte != 0).ok_or(TlsError)?;
            (padded[type_index], &padded[..type_index])
        } else {
            let aad = self.build_tls12_aad(header[0], length);
            (header[0], self.cipher.open_in_place(nonce, &aad, body)?)
        };
        self.sequence += 1;
        Ok(opened)
    }

    fn compute_nonce(&self) -> [u8; NONCE_LEN] {
        let mut nonce = self.iv;
        for (byte, sequence_byte) in nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()) {
            *byte ^= sequence_byte;
        }
        nonce
    }

    fn build_tls12_aad(&self, content_type: u8, length: usize) -> [u8; 13] {
        let mut bytes = [0; 13];
        bytes[..8].copy_from_slice(&self.sequence.to_be_bytes());
        bytes[8..].copy_from_slice(&encode_header(content_type, length));
        bytes
    }
}

impl Format {
    /// The length of a record's body minus the length of its content.
    fn get_expansion(self) -> usize {
        match self {
            Self::Tls13 => 1 + TAG_BYTES,
            Self::Tls12Gcm => 8 + TAG_BYTES,
            Self::Tls12Chacha => TAG_BYTES,
        }
    }
}

fn encode_header(content_type: u8, length: usize) -> [u8; HEADER_BYTES] {
    let [high, low] = (length as u16).to_be_bytes();
    [content_type, 3, 3, high, low]
}
