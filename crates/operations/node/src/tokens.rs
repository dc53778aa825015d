//! Ingest and admin tokens. The configuration holds only their SHA-256 hashes.

use aws_lc_rs::{constant_time, digest};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use http::{HeaderMap, StatusCode, header};
use serde::{Deserialize, Serialize};

use crate::{Config, build_error_response};

/// The kind of a token. Neither kind includes the other.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase", ascii_case_insensitive)]
pub enum TokenScope {
    Ingest,
    Admin,
}

/// One `[[tokens]]` entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenEntry {
    pub scope: TokenScope,
    #[serde(with = "hex::serde")]
    pub sha256: [u8; 32],
    /// The streams that an ingest token may publish. The default is all streams.
    pub streams: Option<Vec<String>>,
}

/// What a request must be allowed to do.
#[derive(Clone, Copy, Debug)]
pub enum Permission<'a> {
    Ingest { stream: &'a str },
    Admin,
}

/// The request has no token with the required permission. As a response, it is a 401.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the token is missing, invalid or lacks the required permission")]
pub struct InvalidToken;

impl Config {
    /// Checks the `Authorization` header in `headers`, in constant time.
    pub fn authorize_request(
        &self,
        headers: &HeaderMap,
        permission: Permission,
    ) -> Result<(), InvalidToken> {
        let token = extract_token(headers).ok_or(InvalidToken)?;
        let mut candidates = self
            .tokens
            .iter()
            .filter(|entry| entry.has_permission(permission));
        candidates
            .any(|entry| entry.matches_token(&token))
            .then_some(())
            .ok_or(InvalidToken)
    }

    /// Returns a checksum of the tokens and of the protected streams, whatever their order.
    pub(crate) fn compute_access_checksum(&self) -> String {
        let tokens = self
            .tokens
            .iter()
            .map(|entry| serde_json::json!(entry).to_string());
        let mut rules: Vec<_> = tokens.chain(self.edge.protected_streams.clone()).collect();
        rules.sort_unstable();
        hex::encode(hash_token(&rules.join("\n")))
    }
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

    fn has_permission(&self, permission: Permission) -> bool {
        match permission {
            Permission::Admin => self.scope == TokenScope::Admin,
            Permission::Ingest { stream } => {
                self.scope == TokenScope::Ingest
                    && self
                        .streams
                        .as_ref()
                        .is_none_or(|names| names.iter().any(|name| name == stream))
            }
        }
    }
}

impl IntoResponse for InvalidToken {
    fn into_response(self) -> Response {
        // Encoders send Basic credentials only after a Basic challenge.
        let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"livetier\"")];
        (
            challenge,
            build_error_response(StatusCode::UNAUTHORIZED, self),
        )
            .into_response()
    }
}

/// Returns the bearer token, or the password of Basic authentication.
pub fn extract_token(headers: &HeaderMap) -> Option<String> {
    let (scheme, credentials) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(credentials.trim().to_owned()),
        "basic" => {
            let decoded =
                String::from_utf8(BASE64_STANDARD.decode(credentials.trim()).ok()?).ok()?;
            Some(decoded.split_once(':')?.1.to_owned())
        }
        _ => None,
    }
}

fn hash_token(token: &str) -> [u8; 32] {
    let hash = digest::digest(&digest::SHA256, token.as_bytes());
    hash.as_ref()
        .try_into()
        .expect("a SHA-256 hash has 32 bytes")
}
