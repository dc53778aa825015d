//! The address and the credential of the bridge.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, bail, ensure};
use reqwest::Url;

use crate::{feed::InputSink, rtmp, srt};

const DEFAULT_RTMP_PORT: u16 = 1935;

/// Accepts senders of one protocol.
pub struct Listener {
    protocol: Protocol,
    address: SocketAddr,
    /// The passphrase or the stream key.
    secret: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Protocol {
    Rtmp,
    Srt { latency_ms: u32 },
}

impl Listener {
    /// Validates the flags of these names. Only a loopback address may lack a credential.
    pub fn new(
        url: &Url,
        passphrase: Option<String>,
        stream_key: Option<String>,
        latency_ms: u32,
    ) -> Result<Self> {
        let (protocol, flag, secret, port) = match url.scheme() {
            "rtmp" => {
                ensure!(
                    passphrase.is_none(),
                    "rtmp:// takes --stream-key, not --passphrase"
                );
                let port = url.port().or(Some(DEFAULT_RTMP_PORT));
                (Protocol::Rtmp, "--stream-key", stream_key, port)
            }
            "srt" => {
                ensure!(
                    stream_key.is_none(),
                    "srt:// takes --passphrase, not --stream-key"
                );
                (
                    Protocol::Srt { latency_ms },
                    "--passphrase",
                    passphrase,
                    url.port(),
                )
            }
            _ => bail!("--listen {url} must begin with srt:// or rtmp://"),
        };
        ensure!(
            url.query().is_none() && url.path().matches('/').count() <= 1,
            "--listen takes no options or key in its URL; use {flag}"
        );
        let host = url
            .host_str()
            .context("--listen has no host, such as 0.0.0.0")?;
        let port = port.context("--listen has no port")?;
        let address = (format!("{host}:{port}").to_socket_addrs().ok())
            .and_then(|mut addresses| addresses.next())
            .with_context(|| format!("cannot resolve the host {host:?} of --listen"))?;
        let allowed_lengths = if protocol == Protocol::Rtmp {
            1..=255
        } else {
            10..=79
        };
        match &secret {
            Some(secret) => ensure!(
                allowed_lengths.contains(&secret.len()),
                "{flag} has {} bytes, and must have {} to {}",
                secret.len(),
                allowed_lengths.start(),
                allowed_lengths.end()
            ),
            None => ensure!(
                address.ip().is_loopback(),
                "anyone who reaches {address} could publish; set {flag}"
            ),
        }
        Ok(Self {
            protocol,
            address,
            secret,
        })
    }

    /// Returns after the sink's stop, or fails if the address cannot be used.
    pub(crate) async fn accept_inputs(self, sink: InputSink) -> Result<()> {
        let Self {
            address, secret, ..
        } = self;
        match self.protocol {
            Protocol::Rtmp => rtmp::accept_inputs(address, secret, sink).await,
            Protocol::Srt { latency_ms } => {
                srt::accept_inputs(address, secret, latency_ms, sink).await
            }
        }
        .with_context(|| format!("cannot listen on {address}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_flags_name_their_cause() {
        for (url, passphrase, stream_key, expected_error) in [
            ("udp://127.0.0.1:1", None, None, "must begin with srt://"),
            ("srt://127.0.0.1", None, None, "no port"),
            ("srt://0.0.0.0:1", None, None, "set --passphrase"),
            ("rtmp://[::]", None, None, "set --stream-key"),
            (
                "srt://0.0.0.0:1",
                Some("short"),
                None,
                "has 5 bytes, and must have 10 to 79",
            ),
            ("srt://0.0.0.0:1", None, Some("key"), "takes --passphrase"),
            ("rtmp://0.0.0.0/live", None, Some(""), "has 0 bytes"),
            ("rtmp://127.0.0.1/live/key", None, None, "use --stream-key"),
            (
                "srt://127.0.0.1:1?passphrase=0123456789",
                None,
                None,
                "use --passphrase",
            ),
        ] {
            let [passphrase, stream_key] =
                [passphrase, stream_key].map(|text| text.map(String::from));
            let result = Listener::new(&url.parse().unwrap(), passphrase, stream_key, 120);
            let error = result.err().expect(url).to_string();
            assert!(error.contains(expected_error), "{url}: {error}");
        }
    }
}
