//! The TLS record layer, against a rustls client.

use std::io::{Read, Write};

use rustls::ClientConnection;

use crate::TlsConfig;
use crate::batch::Batch;
use crate::tls::{Handshake, HandshakeConfigs, KeyState, PeerState, RecordLayer};

/// Interprets `script` as writes in both directions, key updates, refused records and corruption.
///
/// The client must get exactly the records that were not discarded. The server must get a prefix of
/// the client's bytes, and all of them unless one is corrupt.
pub fn run_record_script(config: &TlsConfig, mut client: ClientConnection, script: &[u8]) {
    client.set_buffer_limit(None);
    let mut layer = complete_handshake(config, &mut client);
    let (mut sent, mut received, mut in_transit, mut unread) = (vec![], vec![], vec![], vec![]);
    let (mut is_corrupt, mut key_update_count) = (false, 0);
    let final_read = [[2, u8::MAX, u8::MAX]];
    for &[operation, high, low] in script.as_chunks().0.iter().chain(&final_read) {
        let length = usize::from(u16::from_be_bytes([high, low]));
        let create_bytes = || Vec::from_iter((0..length).map(|index| (index % 251) as u8 ^ low));
        match operation % 8 {
            0 | 1 => {
                client.writer().write_all(&create_bytes()).unwrap();
                sent.extend(create_bytes());
            }
            2 | 3 => {
                let is_complete = length == usize::from(u16::MAX) || length > in_transit.len();
                unread.extend(in_transit.drain(
                    ..if is_complete {
                        in_transit.len()
                    } else {
                        length
                    },
                ));
                let mut remainder = &mut unread[..];
                let result = layer.open_records(&mut remainder, &mut received);
                let remaining_length = remainder.len();
                assert!(sent.starts_with(&received));
                if result != Ok(PeerState::Open) {
                    return assert!(is_corrupt, "an intact record gives {result:?}");
                }
                unread.drain(..unread.len() - remaining_length);
            }
            // Both sides limit the number of key updates without data between them.
            4 if key_update_count < 8 => {
                key_update_count += 1;
                // It fails in TLS 1.2.
                let _ = client.refresh_traffic_keys();
            }
            5 if length < in_transit.len() => {
                in_transit[length] ^= 1 << (operation / 32);
                is_corrupt = true;
            }
            6 | 7 => {
                let (mut batch, mut output) = (Batch::default(), Vec::new());
                if layer.update_key_if_due(&mut output) != Ok(KeyState::Usable) {
                    return;
                }
                batch.push_bytes(&create_bytes());
                layer
                    .seal_batch(&batch, &mut Vec::new(), &mut output)
                    .unwrap();
                let mut records =
                    Vec::from_iter(batch.iter_records().map(|slices| slices.concat()));
                let unsent =
                    records.split_off(records.len().saturating_sub(usize::from(operation / 64)));
                layer.discard_unsent_records(unsent.len());
                let unsent_lengths = unsent
                    .iter()
                    .map(|record| record.len() + layer.get_record_overhead());
                output.truncate(output.len() - unsent_lengths.sum::<usize>());
                assert!(deliver_to_client(&mut client, &output) == records.concat());
            }
            _ => {}
        }
        while client.wants_write() {
            client.write_tls(&mut in_transit).unwrap();
        }
    }
    assert!(is_corrupt || sent == received);
}

fn complete_handshake(config: &TlsConfig, client: &mut ClientConnection) -> RecordLayer {
    let configs = HandshakeConfigs::new(config).expect("the cipher suites are supported");
    let (mut handshake, mut input) = (Handshake::default(), Vec::new());
    loop {
        let mut output = Vec::new();
        client.write_tls(&mut input).unwrap();
        let layer = handshake
            .advance(&configs, &mut input, &mut output)
            .unwrap();
        deliver_to_client(client, &output);
        if let Some(layer) = layer {
            return layer;
        }
    }
}

/// Returns the application data of `records`.
fn deliver_to_client(client: &mut ClientConnection, mut records: &[u8]) -> Vec<u8> {
    let mut plaintext = Vec::new();
    while !records.is_empty() {
        client.read_tls(&mut records).unwrap();
        client.process_new_packets().unwrap();
        // It ends with WouldBlock.
        let _ = client.reader().read_to_end(&mut plaintext);
    }
    plaintext
}
