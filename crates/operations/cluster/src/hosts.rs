//! The host list of `livetier init`: one line per node, `NAME ROLE HOST [KEY=VALUE]...`.
//! A name that ends in `-*` declares a pool.

use std::{
    collections::{BTreeMap, HashMap},
    fmt::Display,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use livetier_node::{Config, Listener, NodeConfig, Role};
use rustls::pki_types::ServerName;

use crate::{NodeSpec, build_config};

/// A listener's port is the node's base port plus the index of its key here.
const LISTENER_KEYS: [&str; 5] = ["https", "http", "internal", "replication", "admin"];
const POOL_SUFFIX: &str = "-*";
const OPTION_KEYS: &str = "region, provider, public_host, bind, base_port, https_port, cleartext, certificate or private_key";

/// Parses a host list into a configuration with default settings, which is not validated as a whole.
/// Each node's `data_dir` is `data_directory/NAME`.
pub fn parse_host_list(text: &str, data_directory: &Path) -> Result<Config> {
    let mut config = build_config(Vec::new());
    let mut first_lines = HashMap::new();
    for (line, line_number) in text.lines().flat_map(|line| line.split('\r')).zip(1..) {
        let words: Vec<_> = line
            .split_whitespace()
            .take_while(|word| !word.starts_with('#'))
            .collect();
        if words.is_empty() {
            continue;
        }
        let mut node = parse_node(&words).with_context(|| format!("line {line_number}"))?;
        node.data_dir = data_directory.join(&node.name);
        let host = node.admin.advertised_host();
        let ports = node.listeners().map(|(_, listener)| {
            (
                format!("port {} of {host}", listener.bind.port()),
                "base_port",
            )
        });
        for (resource, key) in [(format!("the name {}", node.name), "name")]
            .into_iter()
            .chain(ports)
        {
            if let Some(first_line) = first_lines.insert(resource.clone(), line_number) {
                bail!(
                    "line {line_number}: line {first_line} already uses {resource}; set another {key}"
                );
            }
        }
        match words[0].ends_with(POOL_SUFFIX) {
            true => config.pools.push(node),
            false => config.nodes.push(node),
        }
    }
    Ok(config)
}

/// Returns the keys and values of the line from which `node` results, without those that have their
/// default. `region` is always included.
pub fn list_host_options(node: &NodeConfig) -> Vec<(&'static str, String)> {
    let (host, admin) = (Host(node.admin.advertised_host()), node.admin.bind);
    let base_port = (admin.port()).saturating_sub(LISTENER_KEYS.len() as u16 - 1);
    let public_host = (node.https.as_ref().map(Listener::advertised_host))
        .filter(|public_host| *public_host != host.0);
    let https_port = node.https.as_ref().map(|listener| listener.bind.port());
    let has_public_cleartext = (node.http.as_ref())
        .is_some_and(|listener| listener.advertised_host() != Ipv4Addr::LOCALHOST.to_string());
    let format_path = |path: &Option<PathBuf>| Some(path.as_ref()?.display().to_string());
    let format_port = |port: u16, default: u16| (port != default).then(|| port.to_string());
    let options = [
        ("region", Some(node.region.clone())),
        ("provider", node.provider.clone()),
        ("public_host", public_host),
        (
            "bind",
            (admin.ip() != host.local_ip()).then(|| admin.ip().to_string()),
        ),
        (
            "base_port",
            format_port(base_port, get_default_base_port(node.role)),
        ),
        (
            "https_port",
            https_port.and_then(|port| format_port(port, base_port)),
        ),
        ("cleartext", has_public_cleartext.then(|| "true".into())),
        ("certificate", format_path(&node.https_certificate)),
        ("private_key", format_path(&node.https_private_key)),
    ];
    Vec::from_iter((options.into_iter()).filter_map(|(key, value)| Some((key, value?))))
}

fn get_default_base_port(role: Role) -> u16 {
    match role {
        Role::Origin => 8400,
        Role::Gateway => 8410,
        Role::Shield => 8420,
        Role::Edge => 8430,
    }
}

/// A lowercase hostname, which in a pool may begin with `*.`, or an IP address.
#[derive(Clone)]
struct Host(String);

/// The `KEY=VALUE` words of a line that have not been consumed yet.
struct Options<'a>(BTreeMap<String, &'a str>);

/// The addresses of one node.
struct Addresses {
    host: Host,
    public_host: Option<Host>,
    bind: Option<IpAddr>,
    base_port: u16,
    https_port: Option<u16>,
    has_public_cleartext: bool,
}

fn parse_node(words: &[&str]) -> Result<NodeConfig> {
    let [name, role, host, options @ ..] = words else {
        bail!("expected NAME ROLE HOST [KEY=VALUE]..., separated by spaces");
    };
    let role = Role::try_from(role.to_string()).map_err(anyhow::Error::msg)?;
    let mut options = Options::parse(options)?;
    let spec = NodeSpec {
        name: name
            .strip_suffix(POOL_SUFFIX)
            .unwrap_or(name)
            .to_lowercase(),
        role,
        region: options
            .take_label("region")
            .unwrap_or_else(|| "default".to_owned()),
        provider: options.take_label("provider"),
    };
    let addresses = Addresses {
        host: host
            .parse()
            .with_context(|| format!("invalid host {host:?}"))?,
        public_host: options.take_value("public_host")?,
        bind: options.take_value("bind")?,
        base_port: (options.take_value("base_port")?).unwrap_or(get_default_base_port(role)),
        https_port: options.take_value("https_port")?,
        has_public_cleartext: options.take_value("cleartext")?.unwrap_or(false),
    };
    let mut node = spec.build_entry(|key| addresses.build_listener(key))?;
    node.https_certificate = options.0.remove("certificate").map(Into::into);
    node.https_private_key = options.0.remove("private_key").map(Into::into);
    if let Some(key) = options.0.keys().next() {
        bail!("unknown key {key:?}, expected {OPTION_KEYS}");
    }
    node.validate()?;
    ensure!(
        name.ends_with(POOL_SUFFIX)
            || !node
                .listeners()
                .any(|(_, listener)| listener.advertised_host().starts_with('*')),
        "only a pool, whose name ends in {POOL_SUFFIX}, can have * in a host"
    );
    Ok(node)
}

impl<'a> Options<'a> {
    fn parse(words: &[&'a str]) -> Result<Self> {
        let mut options = BTreeMap::new();
        for word in words {
            let (key, value) = word
                .split_once('=')
                .with_context(|| format!("expected KEY=VALUE, not {word:?}"))?;
            ensure!(
                options.insert(key.to_lowercase(), value).is_none(),
                "{key}: given twice"
            );
        }
        Ok(Self(options))
    }

    fn take_label(&mut self, key: &str) -> Option<String> {
        self.0.remove(key).map(str::to_lowercase)
    }

    fn take_value<T: FromStr<Err: Display>>(&mut self, key: &str) -> Result<Option<T>> {
        let parse_value = |text: String| {
            text.parse()
                .map_err(|error| anyhow!("{key}: invalid value {text:?}: {error}"))
        };
        self.take_label(key).map(parse_value).transpose()
    }
}

impl Addresses {
    fn build_listener(&self, key: &str) -> Result<Listener> {
        let default_port = (self.base_port..=u16::MAX)
            .zip(LISTENER_KEYS)
            .find_map(|(port, candidate)| (candidate == key).then_some(port))
            .with_context(|| format!("base_port: {} leaves too few ports", self.base_port))?;
        let port = self
            .https_port
            .filter(|_| key == "https")
            .unwrap_or(default_port);
        let (host, default_ip) = match (key, &self.public_host) {
            ("http", _) if !self.has_public_cleartext => {
                return Ok(SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into());
            }
            ("http" | "https", Some(public_host)) => (public_host, self.host.wildcard_ip()),
            _ => (&self.host, self.host.local_ip()),
        };
        let bind = SocketAddr::new(self.bind.unwrap_or(default_ip), port);
        Ok(Listener {
            bind,
            advertise: Some(host.format_address(port))
                .filter(|address| *address != bind.to_string()),
        })
    }
}

impl Host {
    /// The narrowest bind address that is known to receive this host's traffic.
    fn local_ip(&self) -> IpAddr {
        match self.0.as_str() {
            "localhost" => Ipv4Addr::LOCALHOST.into(),
            host => host.parse().unwrap_or(self.wildcard_ip()),
        }
    }

    fn wildcard_ip(&self) -> IpAddr {
        if self.0.contains(':') {
            Ipv6Addr::UNSPECIFIED.into()
        } else {
            Ipv4Addr::UNSPECIFIED.into()
        }
    }

    fn format_address(&self, port: u16) -> String {
        self.0.parse().map_or_else(
            |_| format!("{}:{port}", self.0),
            |ip| SocketAddr::new(ip, port).to_string(),
        )
    }
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let host = text.trim_matches(['[', ']']).to_lowercase();
        ensure!(
            ServerName::try_from(host.strip_prefix("*.").unwrap_or(&host)).is_ok(),
            "expected a hostname or an IP address, without a port"
        );
        Ok(Self(host))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    fn parse(text: &str) -> Result<Vec<NodeConfig>> {
        Ok(parse_host_list(text, Path::new("data"))?.nodes)
    }

    #[test]
    fn only_the_https_listener_is_public_by_default() {
        let nodes =
            parse("e edge 10.0.0.9 provider=a public_host=e.example.com https_port=443").unwrap();
        let listeners: Vec<_> = nodes[0]
            .listeners()
            .map(|(key, listener)| {
                format!("{key} {} {}", listener.bind, listener.advertised_address())
            })
            .collect();
        assert_eq!(
            listeners,
            [
                "admin 10.0.0.9:8434 10.0.0.9:8434",
                "https 0.0.0.0:443 e.example.com:443",
                "http 127.0.0.1:8431 127.0.0.1:8431"
            ]
        );
    }

    #[test]
    fn listed_options_are_those_of_the_line() {
        for host in ["10.0.0.9", "fd00::1", "o.example.com"] {
            for options in [
                "region=eu",
                "region=eu base_port=9000 cleartext=true",
                "region=eu public_host=ingest.example.com https_port=443 certificate=a private_key=b",
                "region=eu bind=10.1.0.9",
            ] {
                let nodes = parse(&format!("o origin {host} {options}")).unwrap();
                let listed = list_host_options(&nodes[0]).into_iter();
                let words = Vec::from_iter(listed.map(|(key, value)| format!("{key}={value}")));
                assert_eq!(words.join(" "), options, "{host}");
            }
        }
    }

    #[test]
    fn letter_case_line_endings_and_comments_do_not_change_the_result() {
        assert_eq!(
            parse("# nodes\r\n\r\nS-1\tShield  [FD00::1] Region=EU # first\r\n").unwrap(),
            parse("s-1 shield fd00::1 region=eu").unwrap()
        );
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (text, expected) in [
            ("\na origin", "line 2: expected NAME ROLE HOST"),
            ("a cache h", "line 1: unknown role \"cache\""),
            ("a edge h", "line 1: provider: required for role edge"),
            ("a shield ../h", "line 1: invalid host \"../h\""),
            ("a edge *.h provider=a", "line 1: only a pool"),
            ("a shield h zone=1", "line 1: unknown key \"zone\""),
            (
                "a shield h base_port=65535",
                "line 1: base_port: 65535 leaves too few ports",
            ),
            (
                "a shield h\na shield i",
                "line 2: line 1 already uses the name a",
            ),
            (
                "a shield h\nb shield h",
                "line 2: line 1 already uses port 8424 of h",
            ),
        ] {
            let message = format!("{:#}", parse(text).unwrap_err());
            assert!(message.starts_with(expected), "{message}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..ProptestConfig::default() })]

        #[test]
        fn an_accepted_host_is_a_plain_directory_name(
            line in "[a-c]{1,2} (shield|origin|\\PC) [a1./:\\[\\]é-]{1,5}( (bind|base_port|public_host)=[0-9a.:]{0,6})?"
        ) {
            for node in parse(&line).unwrap_or_default() {
                let host = node.admin.advertised_host();
                prop_assert_eq!(Path::new(&host).file_name(), Some(host.as_ref()));
            }
        }
    }
}
