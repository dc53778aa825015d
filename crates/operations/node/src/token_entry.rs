//! How the configuration stores a token, and what the token permits.

use aws_lc_rs::{constant_time, digest};
use serde::{Deserialize, Serialize};

/// The kind of a token. No kind includes another.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase", ascii_case_insensitive)]
pub enum TokenScope {
    Ingest,
    Admin,
    /// A cache in front of the edges, which checks playback tokens itself.
    Cache,
}

/// One `[[tokens]]` entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenEntry {
    pub scope: TokenScope,
    #[serde(with = "hex::serde")]
    pub sha256: [u8; 32],
    /// The streams that an ingest token may publish, or a cache token may read. The default is all streams.
    pub streams: Option<Vec<String>>,
}

/// What a request must be allowed to do.
#[derive(Clone, Copy, Debug)]
pub enum Permission<'a> {
    Ingest { stream: &'a str },
    Admin,
    Cache { stream: &'a str },
}

impl TokenEntry {
    /// Creates the entry that accepts `token`, for all streams.
    pub fn new(scope: TokenScope, token: &str) -> Self {
        Self {
            scope,
            sha256: hash_token(token),
            streams: None,
        }
    }

    /// The start of the hash, which names the token without revealing it.
    pub fn id(&self) -> String {
        hex::encode(&self.sha256[..6])
    }

    /// Whether this entry has the hash of `token`. The comparison takes constant time.
    pub fn matches_token(&self, token: &str) -> bool {
        constant_time::verify_slices_are_equal(&self.sha256, &hash_token(token)).is_ok()
    }

    pub(crate) fn has_permission(&self, permission: Permission) -> bool {
        let (scope, stream) = match permission {
            Permission::Admin => return self.scope == TokenScope::Admin,
            Permission::Ingest { stream } => (TokenScope::Ingest, stream),
            Permission::Cache { stream } => (TokenScope::Cache, stream),
        };
        self.scope == scope
            && (self.streams.as_ref()).is_none_or(|names| names.iter().any(|name| name == stream))
    }
}

pub(crate) fn hash_token(token: &str) -> [u8; 32] {
    let hash = digest::digest(&digest::SHA256, token.as_bytes());
    hash.as_ref()
        .try_into()
        .expect("a SHA-256 hash has 32 bytes")
}
