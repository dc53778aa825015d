//! Checks playback tokens, once per connection and token, and the tokens of caches.

use std::{net::IpAddr, ops::Range, sync::Arc};

use arrayvec::ArrayString;
use livetier_http::{ExtraHeader, Request, Responder};
use livetier_manifest::TrackFile;
use livetier_node::{Config, Permission, settings::Networks};
use livetier_timeline::MAX_NAME_LENGTH;

use super::{Connection, Worker};
use crate::{
    heads::{ACCESS_LIFETIME_S, Caching, Response},
    refusal::Refusal,
    route::{Resource, Route, find_parameter},
    token::{MAX_UNRESTRICTED_TOKEN_LENGTH, PlaybackKeys},
};

/// Precedes the stream's name in the path at which a cache checks a viewer's token.
pub const ACCESS_PREFIX: &str = "/access/";

/// One thread's keys and revocations.
#[derive(Default)]
pub struct Authorizer {
    keys: Arc<PlaybackKeys>,
    config: Arc<Config>,
    /// Changes with `keys` and `config`, which invalidates every [`Grant`].
    generation: u32,
}

/// The token that a connection presented last. The strings are inline, to save two cache misses.
pub struct Grant {
    /// Empty if there is a `restriction`.
    token: ArrayString<MAX_UNRESTRICTED_TOKEN_LENGTH>,
    stream_name: ArrayString<MAX_NAME_LENGTH>,
    restriction: Option<Box<Restriction>>,
    expiry_s: u64,
    generation: u32,
    /// The position of the viewer's identifier in the token.
    viewer_range: Range<u16>,
}

/// A token that is valid only in some networks.
struct Restriction {
    token: String,
    networks: Networks,
}

impl Worker {
    /// Checks a request for a protected stream. A cache's token allows the files of its tracks, whose
    /// responses are the same for all viewers.
    pub(super) fn authorize_request(
        &self,
        connection: &mut Connection,
        request: &Request,
        route: &Route,
        responder: &mut dyn Responder,
    ) -> Result<(), Refusal> {
        let stream = route.stream_name;
        if let Resource::Track { file, .. } = route.resource
            && let Some(cache_token) = request.extra_headers.find_value(ExtraHeader::CacheToken)
        {
            let cache_token = String::from_utf8_lossy(cache_token);
            (self.environment.config)
                .authorize_token(&cache_token, Permission::Cache { stream })
                .map_err(|_| Refusal::InvalidCacheToken)?;
            let caching = match file {
                TrackFile::Media(_) => Caching::Immutable,
                _ if find_parameter(request.query, "_HLS_msn").is_some() => Caching::Briefly,
                _ => Caching::Never,
            };
            self.rewrites.apply(request, caching, responder);
            // The bytes are not those of a viewer whose token an earlier request had.
            connection.grant = None;
            return Ok(());
        }
        let token = route.find_token(request.query).unwrap_or_default();
        self.authorizer
            .authorize(connection, stream, token, read_unix_time_s())
            .map(drop)
    }

    /// Tells a cache for how long it may serve `stream_name` to the holder of the token in `request`.
    pub(super) fn create_access_response(
        &self,
        connection: &mut Connection,
        request: &Request,
        stream_name: &str,
    ) -> Result<Response, Refusal> {
        livetier_timeline::validate_name("stream", stream_name).map_err(|_| Refusal::NotFound)?;
        if !self.environment.config.edge.is_protected(stream_name) {
            return Ok(Response::create_access(Caching::Access, false));
        }
        let token = find_parameter(request.query, "token").unwrap_or_default();
        let now_s = read_unix_time_s();
        let grant = (self.authorizer).authorize(connection, stream_name, token, now_s)?;
        let caching = select_access_caching(grant.expiry_s - now_s);
        Ok(Response::create_access(
            caching,
            grant.restriction.is_some(),
        ))
    }
}

impl Authorizer {
    pub fn update(&mut self, keys: &Arc<PlaybackKeys>, config: &Arc<Config>) {
        if !Arc::ptr_eq(keys, &self.keys) || !Arc::ptr_eq(config, &self.config) {
            (self.keys, self.config) = (keys.clone(), config.clone());
            self.generation += 1;
        }
    }

    /// Checks that `token` lets the client of `connection` play `stream_name` at `now_s`. The connection
    /// caches the signature check.
    fn authorize<'a>(
        &self,
        connection: &'a mut Connection,
        stream_name: &str,
        token: &str,
        now_s: u64,
    ) -> Result<&'a Grant, Refusal> {
        let is_current = |grant: &Grant| {
            grant.generation == self.generation
                && grant.get_token() == token
                && *grant.stream_name == *stream_name
        };
        if !connection.grant.as_ref().is_some_and(is_current) {
            connection.grant = self.create_grant(stream_name, token);
        }
        (connection.grant.as_ref())
            .filter(|grant| now_s < grant.expiry_s && grant.allows(connection.client))
            .ok_or(Refusal::InvalidToken)
    }

    fn create_grant(&self, stream_name: &str, token: &str) -> Option<Grant> {
        let claims = self.keys.verify_token(stream_name, token)?;
        let revoked_tokens = &self.config.edge.revoked_tokens;
        if revoked_tokens.contains(claims.text) || revoked_tokens.contains(token) {
            return None;
        }
        let restriction = claims.networks.map(|networks| {
            let token = token.to_owned();
            Box::new(Restriction { token, networks })
        });
        Some(Grant {
            token: match restriction {
                Some(_) => ArrayString::new(),
                None => token.try_into().ok()?,
            },
            stream_name: stream_name.try_into().ok()?,
            restriction,
            expiry_s: claims.expiry_s,
            generation: self.generation,
            viewer_range: (claims.text.len() - claims.viewer.len()) as u16
                ..claims.text.len() as u16,
        })
    }
}

impl Grant {
    /// Returns the viewer's identifier, if the token is for `stream_name`.
    pub fn find_viewer(&self, stream_name: &str) -> Option<&str> {
        let range = self.viewer_range.start.into()..self.viewer_range.end.into();
        (*self.stream_name == *stream_name).then(|| &self.get_token()[range])
    }

    fn get_token(&self) -> &str {
        (self.restriction.as_ref()).map_or(&self.token, |restriction| &restriction.token)
    }

    fn allows(&self, client: IpAddr) -> bool {
        (self.restriction.as_ref())
            .is_none_or(|restriction| restriction.networks.contains_address(client))
    }
}

/// A time that a timer refreshes would accept a token after its expiry.
fn read_unix_time_s() -> u64 {
    jiff::Timestamp::now().as_second().unsigned_abs()
}

/// Returns the longest caching that ends before a token expires. `remaining_s` counts the current
/// second, and nginx keeps a response to the end of a second, which may be the next one.
fn select_access_caching(remaining_s: u64) -> Caching {
    match remaining_s.saturating_sub(2) {
        0 => Caching::Never,
        1..ACCESS_LIFETIME_S => Caching::Briefly,
        ACCESS_LIFETIME_S.. => Caching::Access,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cached_check_ends_before_its_token() {
        let expected = [
            Caching::Never,
            Caching::Briefly,
            Caching::Briefly,
            Caching::Access,
        ];
        assert_eq!([2, 3, 31, 32].map(select_access_caching), expected);
    }

    #[test]
    fn token_is_revoked_with_or_without_its_signature() {
        let mut keys = PlaybackKeys::default();
        keys.add_key().unwrap();
        let token = keys.create_token("final", "viewer", 100).unwrap();
        let (keys, mut authorizer) = (Arc::new(keys), Authorizer::default());
        for (entry, is_valid) in [("1.100.viewer", false), (&token, false), ("1.100.v", true)] {
            let mut config = Config::default();
            config.edge.revoked_tokens.insert(entry.into());
            authorizer.update(&keys, &Arc::new(config));
            assert_eq!(authorizer.create_grant("final", &token).is_some(), is_valid);
        }
    }
}
