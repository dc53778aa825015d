//! Finds the viewer's address behind trusted proxies.

use std::net::{IpAddr, SocketAddr};

use livetier_http::{ExtraHeader, Request};
use livetier_node::settings::EdgeSettings;

/// Returns the address from which `request` reached the first trusted proxy. `peer` is the last one.
///
/// A viewer can begin `X-Forwarded-For` with anything, so the list is read from its end.
pub fn find_client(settings: &EdgeSettings, peer: IpAddr, request: &Request) -> IpAddr {
    let values = request.extra_headers.iter_values(ExtraHeader::ForwardedFor);
    let elements = values.flat_map(|value| value.rsplit(|&byte| byte == b','));
    let mut client = peer;
    for address in elements.map_while(parse_address) {
        client = address;
        if !settings.trusted_proxies.contains_address(client) {
            break;
        }
    }
    client
}

/// Some proxies add the port.
fn parse_address(element: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(element.trim_ascii()).ok()?;
    let parse_with_port = || Some(text.parse::<SocketAddr>().ok()?.ip());
    let address: IpAddr = text.parse().ok().or_else(parse_with_port)?;
    Some(address.to_canonical())
}
