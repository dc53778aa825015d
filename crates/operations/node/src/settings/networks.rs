//! Lists of address ranges.

use std::{fmt, net::IpAddr, str::FromStr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Address ranges in CIDR notation. A single address needs no prefix length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct Networks(Vec<IpNet>);

/// The text is neither an address nor a range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} must be an IP address, or a range such as 192.0.2.0/24")]
pub struct InvalidNetwork(String);

impl Networks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// An IPv4 address that is mapped to IPv6 counts as the IPv4 address.
    pub fn contains_address(&self, address: IpAddr) -> bool {
        (self.0.iter()).any(|network| network.contains(&address.to_canonical()))
    }
}

impl TryFrom<Vec<String>> for Networks {
    type Error = InvalidNetwork;

    fn try_from(texts: Vec<String>) -> Result<Self, InvalidNetwork> {
        let parse_network = |text: String| {
            (text
                .parse()
                .or_else(|_| text.parse::<IpAddr>().map(IpNet::from)))
            .map_err(|_| InvalidNetwork(text))
        };
        let networks = texts.into_iter().map(parse_network);
        networks.collect::<Result<_, _>>().map(Self)
    }
}

impl From<Networks> for Vec<String> {
    fn from(networks: Networks) -> Self {
        networks.0.iter().map(IpNet::to_string).collect()
    }
}

/// The ranges are separated by commas.
impl FromStr for Networks {
    type Err = InvalidNetwork;

    fn from_str(text: &str) -> Result<Self, InvalidNetwork> {
        Vec::from_iter(text.split(',').map(str::to_owned)).try_into()
    }
}

impl fmt::Display for Networks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from(self.clone()).join(","))
    }
}
