//! Signed, expiring playback tokens.
//!
//! A token is `1.{expiry}.{viewer}.{signature}`: the format version, Unix time in seconds, an
//! identifier that the issuer chooses, and the first 16 bytes, in unpadded base64url, of the
//! HMAC-SHA256 of `{stream}/1.{expiry}.{viewer}`.
//!
//! Version 2 is `2.{expiry}.{networks}.{viewer}.{signature}`. `networks` is a list of address ranges
//! with commas, in unpadded base64url.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::{constant_time, hmac};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use livetier_manifest::parse_decimal;
use livetier_node::{read_text_file, settings::Networks};

/// The largest number of keys in a key file. An invalid token costs one HMAC for each.
const MAX_KEY_COUNT: usize = 4;
const MIN_KEY_LENGTH: usize = 32;
pub(crate) const MAX_TOKEN_LENGTH: usize = 512;
pub(crate) const MAX_UNRESTRICTED_TOKEN_LENGTH: usize = 128;
const SIGNATURE_LENGTH: usize = 16;

/// The keys that edges accept, oldest first. The newest one signs.
#[derive(Clone, Default)]
pub struct PlaybackKeys {
    keys: Vec<(String, hmac::Key)>,
    /// The keys and the comments of the key file.
    lines: Vec<String>,
}

/// What a token states.
#[derive(Debug, PartialEq, Eq)]
pub struct Claims<'a> {
    /// The token without its signature.
    pub text: &'a str,
    pub expiry_s: u64,
    /// The end of `text`.
    pub viewer: &'a str,
    /// The token is valid only for clients in these.
    pub networks: Option<Networks>,
}

impl<'a> Claims<'a> {
    /// Parses a token without its signature.
    pub fn parse(text: &'a str) -> Option<Self> {
        let (version, rest) = text.split_once('.')?;
        let (expiry_s, rest) = rest.split_once('.')?;
        let (networks, viewer) = match version {
            "1" => (None, rest),
            "2" => {
                let (list, viewer) = rest.split_once('.')?;
                let list = BASE64_URL_SAFE_NO_PAD.decode(list).ok()?;
                (Some(str::from_utf8(&list).ok()?.parse().ok()?), viewer)
            }
            _ => return None,
        };
        Some(Self {
            text,
            expiry_s: parse_decimal(expiry_s.as_bytes())?,
            viewer,
            networks,
        })
    }
}

impl PlaybackKeys {
    /// Reads the key file at `path`, which has one key on each line. A word that begins with `#` starts
    /// a comment.
    pub fn load(path: &Path) -> Result<Self> {
        Self::parse(&read_text_file(path)?).with_context(|| path.display().to_string())
    }

    /// Returns the content of the key file.
    pub fn to_text(&self) -> String {
        self.lines.iter().flat_map(|line| [line, "\n"]).collect()
    }

    /// Identifies the keys, whatever their order, without revealing them.
    pub fn compute_checksum(&self) -> String {
        let tags = self
            .keys
            .iter()
            .map(|(_, key)| hmac::sign(key, b"checksum"));
        let mut tags: Vec<_> = tags
            .map(|tag| BASE64_URL_SAFE_NO_PAD.encode(&tag.as_ref()[..6]))
            .collect();
        tags.sort_unstable();
        tags.concat()
    }

    /// Appends a random key.
    pub fn add_key(&mut self) -> Result<()> {
        self.push_secret(&BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()))
    }

    /// Removes the oldest key, which invalidates the tokens that it signed.
    pub fn retire_key(&mut self) -> Result<()> {
        ensure!(
            self.keys.len() > 1,
            "the only playback key cannot be retired: add another first"
        );
        let (secret, _) = self.keys.remove(0);
        let index = self.lines.iter().position(|line| *line == secret);
        self.lines.remove(index.expect("each key has a line"));
        Ok(())
    }

    /// Creates a token that lets `viewer` play `stream_name` until the Unix time `expiry_s`.
    pub fn create_token(&self, stream_name: &str, viewer: &str, expiry_s: u64) -> Result<String> {
        self.create_restricted_token(stream_name, viewer, expiry_s, None)
    }

    /// Like [`Self::create_token`], but only for clients in `networks`, if there are any.
    pub fn create_restricted_token(
        &self,
        stream_name: &str,
        viewer: &str,
        expiry_s: u64,
        networks: Option<&Networks>,
    ) -> Result<String> {
        let (_, key) = self.keys.last().context("there is no playback key")?;
        livetier_timeline::validate_name("stream", stream_name)?;
        livetier_timeline::validate_name("viewer", viewer)?;
        let claims = match networks.map(|list| BASE64_URL_SAFE_NO_PAD.encode(list.to_string())) {
            Some(networks) => format!("2.{expiry_s}.{networks}.{viewer}"),
            None => format!("1.{expiry_s}.{viewer}"),
        };
        let tag = sign_claims(key, stream_name, &claims);
        let signature = BASE64_URL_SAFE_NO_PAD.encode(&tag.as_ref()[..SIGNATURE_LENGTH]);
        let token = format!("{claims}.{signature}");
        ensure!(
            token.len() <= MAX_TOKEN_LENGTH,
            "networks has too many ranges for a token of {MAX_TOKEN_LENGTH} characters"
        );
        Ok(token)
    }

    /// Returns the claims of `token` if one of the keys signed it for `stream_name`. Such a token
    /// is safe without escaping in a URL and in a playlist.
    pub fn verify_token<'a>(&self, stream_name: &str, token: &'a str) -> Option<Claims<'a>> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if token.len() > MAX_TOKEN_LENGTH || !token.bytes().all(is_allowed) {
            return None;
        }
        let (claims, encoded_signature) = token.rsplit_once('.')?;
        let mut signature = [0; MAX_TOKEN_LENGTH];
        let length = BASE64_URL_SAFE_NO_PAD
            .decode_slice(encoded_signature, &mut signature)
            .ok()?;
        self.keys.iter().rfind(|(_, key)| {
            let tag = sign_claims(key, stream_name, claims);
            constant_time::verify_slices_are_equal(
                &tag.as_ref()[..SIGNATURE_LENGTH],
                &signature[..length],
            )
            .is_ok()
        })?;
        Claims::parse(claims)
    }

    fn parse(text: &str) -> Result<Self> {
        let mut keys = Self::default();
        for (index, line) in text.lines().enumerate() {
            let mut rest = line.trim();
            while !rest.is_empty() && !rest.starts_with('#') {
                let (secret, later) = rest.split_once(char::is_whitespace).unwrap_or((rest, ""));
                (keys.push_secret(secret)).with_context(|| format!("line {}", index + 1))?;
                rest = later.trim_start();
            }
            if !rest.is_empty() {
                keys.lines.push(rest.into());
            }
        }
        ensure!(!keys.keys.is_empty(), "the file has no key");
        Ok(keys)
    }

    fn push_secret(&mut self, secret: &str) -> Result<()> {
        ensure!(
            self.keys.len() < MAX_KEY_COUNT,
            "at most {MAX_KEY_COUNT} playback keys are allowed"
        );
        ensure!(
            secret.len() >= MIN_KEY_LENGTH,
            "a playback key needs at least {MIN_KEY_LENGTH} characters"
        );
        ensure!(
            secret.chars().any(char::is_alphanumeric),
            "a playback key needs letters or digits; start a comment with #"
        );
        self.lines.push(secret.into());
        self.keys.push((
            secret.to_owned(),
            hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()),
        ));
        Ok(())
    }
}

fn sign_claims(key: &hmac::Key, stream_name: &str, claims: &str) -> hmac::Tag {
    let mut context = hmac::Context::with_key(key);
    for text in [stream_name, "/", claims] {
        context.update(text.as_bytes());
    }
    context.sign()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SECRET: &str = "0123456789abcdef0123456789abcdef\r\n";

    #[test]
    fn token_matches_the_documented_construction() {
        let token =
            PlaybackKeys::parse(SECRET)
                .unwrap()
                .create_token("final", "viewer-1", 1_800_000_000);
        assert_eq!(
            token.unwrap(),
            "1.1800000000.viewer-1.nRcW_qI06Dt-fZRPKzecFQ"
        );
    }

    #[test]
    fn token_is_valid_for_its_stream_until_its_key_is_retired() {
        let mut keys = PlaybackKeys::parse(SECRET).unwrap();
        let old_token = keys.create_token("final", "viewer", 100).unwrap();
        keys.add_key().unwrap();
        let new_token = keys.create_token("final", "viewer", 200).unwrap();
        assert_eq!(
            keys.verify_token("final", &old_token).unwrap().expiry_s,
            100
        );
        assert_eq!(keys.verify_token("other", &old_token), None);
        keys.retire_key().unwrap();
        assert_eq!(keys.verify_token("final", &old_token), None);
        assert_eq!(
            keys.verify_token("final", &new_token).unwrap().expiry_s,
            200
        );
        assert!(keys.retire_key().is_err());
    }

    #[test]
    fn comment_is_no_key_and_survives_a_rotation() {
        let (ruler, secret) = ("#".repeat(40), SECRET.trim());
        let text = format!("{ruler}\r\n# Created in May\n{secret} # current\n{ruler}");
        let mut keys = PlaybackKeys::parse(&text).unwrap();
        let expected = PlaybackKeys::parse(SECRET).unwrap();
        assert_eq!(keys.compute_checksum(), expected.compute_checksum());
        keys.add_key().unwrap();
        keys.retire_key().unwrap();
        let comments = format!("{ruler}\n# Created in May\n# current\n{ruler}\n");
        assert_eq!(keys.to_text().strip_prefix(&comments).unwrap().len(), 44);
        assert!(PlaybackKeys::parse(&ruler).is_err());
        assert!(PlaybackKeys::parse(&format!("{}\n{SECRET}", "-".repeat(40))).is_err());
    }

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn altered_token_is_refused(start in 0..35usize, length in 0..35usize, replacement in "[0-9A-Za-z.é]{0,3}") {
            let keys = PlaybackKeys::parse(SECRET).unwrap();
            let token = keys.create_token("final", "viewer", 100).unwrap();
            let mut altered = token.clone();
            altered.replace_range(start..(start + length).min(token.len()), &replacement);
            prop_assert_eq!(keys.verify_token("final", &altered).is_some(), altered == token);
        }
    }
}
