//! Reads the client's address from a header of the PROXY protocol, version 1 or 2.

use std::net::SocketAddr;

use ppp::{HeaderResult, PartialResult, v1, v2};

/// The longest header of version 1.
const MAX_TEXT_LENGTH: usize = 107;

/// What the first bytes of a connection hold.
#[derive(Debug, PartialEq, Eq)]
pub enum ProxyHeader {
    Incomplete,
    Invalid,
    Complete {
        length: usize,
        /// Absent if the connection is the proxy's own, such as a health check.
        source: Option<SocketAddr>,
    },
}

impl ProxyHeader {
    pub fn parse(input: &[u8]) -> Self {
        // The parser takes some prefixes of a valid line for errors.
        if input.starts_with(b"PROXY") && input.len() < MAX_TEXT_LENGTH && !input.contains(&b'\n') {
            return Self::Incomplete;
        }
        match HeaderResult::parse(input) {
            HeaderResult::V1(Ok(header)) => Self::Complete {
                length: header.header.len(),
                source: match header.addresses {
                    v1::Addresses::Tcp4(ip) => Some((ip.source_address, ip.source_port).into()),
                    v1::Addresses::Tcp6(ip) => Some((ip.source_address, ip.source_port).into()),
                    v1::Addresses::Unknown => None,
                },
            },
            HeaderResult::V2(Ok(header)) => Self::Complete {
                length: header.len(),
                source: match header.addresses {
                    _ if header.command == v2::Command::Local => None,
                    v2::Addresses::IPv4(ip) => Some((ip.source_address, ip.source_port).into()),
                    v2::Addresses::IPv6(ip) => Some((ip.source_address, ip.source_port).into()),
                    _ => None,
                },
            },
            HeaderResult::V2(result) if result.is_incomplete() => Self::Incomplete,
            _ if b"PROXY".starts_with(input) => Self::Incomplete,
            _ => Self::Invalid,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HEADERS: [(&[u8], Option<&str>); 5] = [
        (
            b"PROXY TCP4 192.0.2.1 192.0.2.2 5 443\r\n",
            Some("192.0.2.1:5"),
        ),
        (
            b"PROXY TCP6 2001:db8::1 ::1 5 443\r\n",
            Some("[2001:db8::1]:5"),
        ),
        (b"PROXY UNKNOWN\r\n", None),
        (
            b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xc0\0\x02\x01\xc0\0\x02\x02\0\x05\x01\xbb",
            Some("192.0.2.1:5"),
        ),
        (b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0", None),
    ];

    #[test]
    fn header_is_complete_at_its_last_byte() {
        for (header, source) in HEADERS {
            let input = [header, b"\x16\x03\x01\xff\r\n"].concat();
            for length in 1..=input.len() {
                let expected = match length < header.len() {
                    true => ProxyHeader::Incomplete,
                    false => ProxyHeader::Complete {
                        length: header.len(),
                        source: source.map(|text| text.parse().unwrap()),
                    },
                };
                assert_eq!(ProxyHeader::parse(&input[..length]), expected, "{length}");
            }
        }
    }

    #[test]
    fn other_protocols_are_invalid() {
        for input in [
            &b"GET / HTTP/1.1\r\n"[..],
            b"\x16\x03\x01",
            b"PROXY TCP4 x\r\n",
        ] {
            assert_eq!(ProxyHeader::parse(input), ProxyHeader::Invalid);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), cases: 4096, ..Default::default() })]

        #[test]
        fn altered_header_stays_inside_its_input(index in 0..5usize, offset in 0..40usize, bytes in "(\r|\n|é| |0|\\PC){0,4}") {
            let mut input = HEADERS[index].0.to_vec();
            let offset = offset.min(input.len());
            input.splice(offset..offset, bytes.bytes());
            if let ProxyHeader::Complete { length, .. } = ProxyHeader::parse(&input) {
                prop_assert!(length <= input.len());
            }
        }
    }
}
