//! Ingest, admin and cache tokens. The configuration holds only their SHA-256 hashes.

use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use http::{HeaderMap, StatusCode, header};

use crate::{Config, Permission, build_error_response, token_entry::hash_token};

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
        self.authorize_token(&extract_token(headers).ok_or(InvalidToken)?, permission)
    }

    /// Checks `token`, in constant time.
    pub fn authorize_token(&self, token: &str, permission: Permission) -> Result<(), InvalidToken> {
        let mut candidates = self
            .tokens
            .iter()
            .filter(|entry| entry.has_permission(permission));
        candidates
            .any(|entry| entry.matches_token(token))
            .then_some(())
            .ok_or(InvalidToken)
    }

    /// Returns a checksum of the tokens, the protected streams and the revocations, whatever their order.
    pub fn compute_access_checksum(&self) -> String {
        let tokens = self
            .tokens
            .iter()
            .map(|entry| serde_json::json!(entry).to_string());
        let mut rules: Vec<_> = tokens.chain(self.edge.protected_streams.clone()).collect();
        rules.extend(self.edge.revoked_tokens.iter().cloned());
        rules.sort_unstable();
        hex::encode(hash_token(&rules.join("\n")))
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
