//! The content keys that a track's segments use. The timeline has only their identifiers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{DefinitionError, InitId, definition::validate_text};

/// The placeholder in `fairplay_key_uri` for a key identifier, as 32 hexadecimal digits.
pub const KEY_ID_PLACEHOLDER: &str = "{key_id}";

/// The placeholder in `fairplay_key_uri` for the stream's name.
pub const STREAM_PLACEHOLDER: &str = "{stream}";

/// The key that encrypted fragments name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MediaKey {
    /// The initialization section of the fragments.
    pub init: InitId,
    pub key_id: [u8; 16],
    /// The `pssh` boxes of the fragments, concatenated. Without any, those of `init` apply.
    pub pssh: Bytes,
}

/// From segment `msn` on, the segments with the section `key.init` use `key`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    pub msn: u64,
    pub key: MediaKey,
}

/// Checks a FairPlay key URI. A valid one needs no escaping in a quoted playlist attribute.
pub fn validate_key_uri(uri: &str) -> Result<(), DefinitionError> {
    let uri = uri
        .replace(KEY_ID_PLACEHOLDER, "0")
        .replace(STREAM_PLACEHOLDER, "0");
    validate_uri("fairplay_key_uri", &uri)
}

/// Allows the characters of RFC 3986.
pub(crate) fn validate_uri(field: &str, uri: &str) -> Result<(), DefinitionError> {
    validate_text(field, uri, 1024, "-._~:/?#[]@!$&'()*+,;=%")
}

impl MediaKey {
    /// Whether this key adds nothing to `previous`. An encoder may put `pssh` boxes only in the first
    /// fragment of a key period.
    pub fn repeats(&self, previous: &Self) -> bool {
        (self.init, self.key_id) == (previous.init, previous.key_id)
            && (self.pssh.is_empty() || self.pssh == previous.pssh)
    }
}
