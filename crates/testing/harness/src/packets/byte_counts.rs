//! Counts the bytes that cross each packet link, without the packets that it has lost.
//!
//! TCP is counted at its sockets. QUIC is counted on the link, with its headers and duplicates.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use livetier_checker::observation::{Observation, Traffic};
use livetier_synthetic::get_unix_time_us;
use tokio::{task::spawn_blocking, time::sleep};
use tokio_util::sync::CancellationToken;

use super::{FIRST_PORT, namespace::run_program};
use crate::Recorder;

/// What a connection receives after its last sample is not counted.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Those of IPv4 and UDP.
const DATAGRAM_HEADER_BYTES: u64 = 28;

/// The client's socket of one connection.
#[derive(Debug, PartialEq)]
struct Sample<'a> {
    local_address: &'a str,
    link_index: usize,
    received_bytes: u64,
}

/// Samples the sockets until `finished` is cancelled, and then records each connection of `ends`,
/// which has the client's and the server's name by the link's index.
pub async fn record_byte_counts(
    ends: BTreeMap<usize, [String; 2]>,
    recorder: Recorder,
    finished: CancellationToken,
) -> Result<()> {
    let (mut connections, start_us) = (BTreeMap::new(), get_unix_time_us());
    while !finished.is_cancelled() {
        finished.run_until_cancelled(sleep(SAMPLE_INTERVAL)).await;
        let arguments = ["--tcp", "--info", "--numeric", "--oneline", "--no-header"];
        let sockets = spawn_blocking(move || run_program("ss", &arguments, "")).await??;
        for sample in sockets.lines().filter_map(parse_sample) {
            let Some([client, server]) = ends.get(&sample.link_index) else {
                continue;
            };
            let connection = connections.entry(sample.local_address.to_owned());
            let traffic = connection.or_insert_with(|| Traffic {
                client: client.clone(),
                server: server.clone(),
                start_us: get_unix_time_us(),
                is_opaque: true,
                ..Traffic::default()
            });
            traffic.end_us = get_unix_time_us();
            traffic.total_bytes = traffic.total_bytes.max(sample.received_bytes);
        }
    }
    let arguments = ["list", "set", "ip", "links", "datagrams"];
    let counters = spawn_blocking(move || run_program("nft", &arguments, "")).await??;
    let datagrams = parse_datagram_counters(&counters).filter_map(|(link_index, total_bytes)| {
        let [client, server] = ends.get(&link_index)?.clone();
        Some(Traffic {
            client,
            server,
            start_us,
            end_us: get_unix_time_us(),
            total_bytes,
            is_opaque: true,
            ..Traffic::default()
        })
    });
    for traffic in connections.into_values().chain(datagrams) {
        recorder.record(Observation::Traffic(traffic));
    }
    Ok(())
}

fn parse_sample(line: &str) -> Option<Sample<'_>> {
    let mut fields = line.split_whitespace();
    let local_address = fields.nth(3)?;
    let port: u16 = fields.next()?.strip_prefix("127.0.0.1:")?.parse().ok()?;
    let received_bytes = fields.find_map(|field| field.strip_prefix("bytes_received:"))?;
    Some(Sample {
        local_address,
        link_index: port.checked_sub(FIRST_PORT)?.into(),
        received_bytes: received_bytes.parse().ok()?,
    })
}

/// Returns the index of each link in a listing of nftables, with the UDP payload that its client has received.
fn parse_datagram_counters(text: &str) -> impl Iterator<Item = (usize, u64)> {
    text.split(['{', ',', '}']).filter_map(|element| {
        let [port, "counter", "packets", packets, "bytes", bytes] =
            Vec::from_iter(element.split_whitespace())[..]
        else {
            return None;
        };
        let link_index = port.parse::<u16>().ok()?.checked_sub(FIRST_PORT)?;
        let header_bytes = packets.parse::<u64>().ok()? * DATAGRAM_HEADER_BYTES;
        Some((link_index.into(), bytes.parse::<u64>().ok()? - header_bytes))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_are_counted_without_their_headers() {
        let text = "set datagrams {\n elements = { 10003 counter packets 2 bytes 156,\n 10007 counter packets 1 bytes 30 }\n}";
        assert_eq!(
            Vec::from_iter(parse_datagram_counters(text)),
            [(3, 100), (7, 2)]
        );
    }

    #[test]
    fn only_the_socket_of_the_client_is_counted() {
        let details = "bbr bytes_sent:900 bytes_retrans:20 bytes_received:4321 segs_out:7";
        let client = format!("ESTAB 0 0 127.1.39.19:40000 127.0.0.1:10003 {details}");
        let expected = Sample {
            local_address: "127.1.39.19:40000",
            link_index: 3,
            received_bytes: 4321,
        };
        assert_eq!(parse_sample(&client), Some(expected));
        let server = format!("ESTAB 0 0 127.0.0.1:20001 127.1.39.19:40000 {details}");
        assert_eq!(parse_sample(&server), None);
    }
}
