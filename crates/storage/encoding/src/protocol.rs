//! How two nodes agree on a version of their protocol.
//!
//! The caller states the range that it supports, and the server answers with the highest version
//! that is in both ranges. Releases with overlapping ranges can replace each other node by node.

use std::fmt;

/// In a request it has a [`VersionRange`], and in a response the selected version.
pub const PROTOCOL_HEADER: &str = "livetier-protocol";
/// The versions of this release, between tiers and between origins.
pub const SUPPORTED_VERSIONS: VersionRange = VersionRange {
    minimum: VERSION_3,
    maximum: VERSION_4,
};
/// The version of release 0.3.0.
pub const VERSION_3: u16 = 3;
/// The version of release 0.4.0.
pub const VERSION_4: u16 = 4;

/// Inclusive. Its text is `MINIMUM-MAXIMUM`, or one number for a single version.
#[derive(Clone, Copy, Debug)]
pub struct VersionRange {
    minimum: u16,
    maximum: u16,
}

/// The two nodes have no version in common.
#[derive(Debug, thiserror::Error)]
#[error(
    "protocol version {supported} is supported, but the peer states {peer:?}; upgrade the older node"
)]
pub struct VersionError {
    supported: VersionRange,
    peer: String,
}

impl VersionRange {
    /// Returns the highest version that `header`, the peer's [`PROTOCOL_HEADER`], includes too.
    pub fn select_version(self, header: Option<impl AsRef<[u8]>>) -> Result<u16, VersionError> {
        let peer = String::from_utf8_lossy(header.as_ref().map_or(&[], AsRef::as_ref));
        let (minimum, maximum) = peer.split_once('-').unwrap_or((&peer, &peer));
        if let (Ok(minimum), Ok(maximum)) = (minimum.parse(), maximum.parse())
            && self.minimum.max(minimum) <= self.maximum.min(maximum)
        {
            return Ok(self.maximum.min(maximum));
        }
        Err(VersionError {
            supported: self,
            peer: peer.into(),
        })
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.minimum == self.maximum {
            true => write!(formatter, "{}", self.minimum),
            false => write!(formatter, "{}-{}", self.minimum, self.maximum),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn highest_common_version_is_selected() {
        let range = VersionRange {
            minimum: 3,
            maximum: 5,
        };
        for (header, expected) in [
            (&*range.to_string(), Some(5)),
            ("3", Some(3)),
            ("1-4", Some(4)),
            ("5-9", Some(5)),
            ("2", None),
            ("6-7", None),
            ("5-3", None),
            ("3-x", None),
        ] {
            assert_eq!(
                range.select_version(Some(header)).ok(),
                expected,
                "{header}"
            );
        }
        range.select_version(None::<&str>).unwrap_err();
    }
}
