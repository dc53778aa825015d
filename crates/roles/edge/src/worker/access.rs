//! Checks playback tokens, once per connection and token.

use std::sync::Arc;

use arrayvec::ArrayString;
use livetier_timeline::MAX_NAME_LENGTH;

use crate::token::{MAX_TOKEN_LENGTH, PlaybackKeys};

/// One thread's keys and clock.
#[derive(Default)]
pub struct Authorizer {
    keys: Arc<PlaybackKeys>,
    /// Changes with `keys`, which invalidates every [`Grant`].
    generation: u32,
    unix_time_s: u64,
}

/// The token that a connection presented last. The strings are inline, to save two cache misses.
pub struct Grant {
    token: ArrayString<MAX_TOKEN_LENGTH>,
    stream_name: ArrayString<MAX_NAME_LENGTH>,
    expiry_s: u64,
    generation: u32,
}

impl Authorizer {
    pub fn update(&mut self, keys: &Arc<PlaybackKeys>, unix_time_s: u64) {
        if !Arc::ptr_eq(keys, &self.keys) {
            self.keys = keys.clone();
            self.generation += 1;
        }
        self.unix_time_s = unix_time_s;
    }

    /// Whether `token` allows playback of `stream_name` now. `grant` caches the signature check.
    pub fn authorize(&self, grant: &mut Option<Grant>, stream_name: &str, token: &str) -> bool {
        let is_current = |grant: &Grant| {
            grant.generation == self.generation
                && *grant.token == *token
                && *grant.stream_name == *stream_name
        };
        if !grant.as_ref().is_some_and(is_current) {
            *grant = self
                .keys
                .verify_token(stream_name, token)
                .and_then(|expiry_s| {
                    Some(Grant {
                        token: token.try_into().ok()?,
                        stream_name: stream_name.try_into().ok()?,
                        expiry_s,
                        generation: self.generation,
                    })
                });
        }
        grant
            .as_ref()
            .is_some_and(|grant| self.unix_time_s < grant.expiry_s)
    }
}
