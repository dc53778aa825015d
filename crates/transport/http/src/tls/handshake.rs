//! Drives a rustls handshake without I/O, and hands its keys to the record layer.

use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError};

use super::record::{RecordLayer, measure_record};
use super::{CHACHA_SUITES, HandshakeConfigs, TlsError};

/// The limit on all of a client's handshake records together.
const MAX_HANDSHAKE_BYTES: usize = 32 * 1024;

#[derive(Default)]
pub struct Handshake {
    /// Created when the first record is complete.
    connection: Option<UnbufferedServerConnection>,
    /// The length of the prefix of the input that rustls has seen and still needs.
    offered_bytes: usize,
    total_bytes: usize,
}

enum Step {
    Continue,
    NeedsRecord,
    Complete,
}

impl Handshake {
    /// Whether the first record, which causes the public-key operations, has been processed.
    pub fn has_started(&self) -> bool {
        self.connection.is_some()
    }

    /// Consumes handshake records from `input`, and appends the replies, or an alert, to `output`.
    /// When it returns the record layer, `input` holds the records that follow the handshake.
    pub fn advance(
        &mut self,
        configs: &HandshakeConfigs,
        input: &mut Vec<u8>,
        output: &mut Vec<u8>,
    ) -> Result<Option<RecordLayer>, TlsError> {
        loop {
            match self.run_step(input, output) {
                Ok(Step::Continue) => {}
                Ok(Step::NeedsRecord) if self.offer_record(configs, input)? => {}
                Ok(Step::NeedsRecord) => return Ok(None),
                Ok(Step::Complete) => {
                    return self
                        .connection
                        .take()
                        .map(|connection| RecordLayer::new(connection, configs.records_per_key))
                        .transpose();
                }
                Err(error) => {
                    // rustls has queued an alert that names the cause.
                    while self
                        .connection
                        .as_ref()
                        .is_some_and(|connection| connection.wants_write())
                    {
                        self.run_step(input, output)?;
                    }
                    return Err(error);
                }
            }
        }
    }

    /// Shows rustls one more record, if there is one. Given several, it would also decrypt the
    /// application data after the handshake.
    fn offer_record(&mut self, configs: &HandshakeConfigs, input: &[u8]) -> Result<bool, TlsError> {
        let Some(length) = measure_record(&input[self.offered_bytes..])? else {
            return Ok(false);
        };
        self.offered_bytes += length;
        self.total_bytes += length;
        if self.total_bytes > MAX_HANDSHAKE_BYTES {
            return Err(TlsError);
        }
        if self.connection.is_none() {
            let first_suite = find_first_cipher_suite(input);
            let prefers_chacha = CHACHA_SUITES
                .iter()
                .any(|suite| Some(suite.suite().into()) == first_suite);
            let config = if prefers_chacha {
                &configs.prefer_chacha
            } else {
                &configs.prefer_aes
            };
            self.connection = Some(UnbufferedServerConnection::new(config.clone())?);
        }
        Ok(true)
    }

    fn run_step(&mut self, input: &mut Vec<u8>, output: &mut Vec<u8>) -> Result<Step, TlsError> {
        let Some(connection) = &mut self.connection else {
            return Ok(Step::NeedsRecord);
        };
        let status = connection.process_tls_records(&mut input[..self.offered_bytes]);
        let discarded_bytes = status.discard;
        let step = match status.state {
            Ok(ConnectionState::EncodeTlsData(mut data)) => {
                let start = output.len();
                if let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) {
                    output.resize(start + size.required_size, 0);
                }
                data.encode(&mut output[start..])
                    .map(|_| Step::Continue)
                    .map_err(|_| TlsError)
            }
            Ok(ConnectionState::TransmitTlsData(data)) => {
                data.done();
                Ok(Step::Continue)
            }
            Ok(ConnectionState::BlockedHandshake) => Ok(Step::NeedsRecord),
            Ok(ConnectionState::WriteTraffic(_)) => Ok(Step::Complete),
            Ok(_) => Err(TlsError),
            Err(error) => Err(error.into()),
        };
        input.drain(..discarded_bytes);
        self.offered_bytes -= discarded_bytes;
        step
    }
}

/// Returns the first cipher suite of a ClientHello record that is not GREASE (RFC 8701). This
/// only selects a configuration: rustls parses and validates the message.
fn find_first_cipher_suite(record: &[u8]) -> Option<u16> {
    // The record header, the handshake header, the version and the random precede the session id.
    let (&session_id_length, rest) = record.get(5 + 4 + 2 + 32..)?.split_first()?;
    let (suites, _) = rest.get(usize::from(session_id_length) + 2..)?.as_chunks();
    suites
        .iter()
        .map(|&bytes| u16::from_be_bytes(bytes))
        .find(|suite| suite & 0x0f0f != 0x0a0a)
}
