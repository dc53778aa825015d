//! The encoding of everything that nodes store or send to each other: MessagePack in which each
//! field and each variant has its name as a tag. `docs/formats.md` has the rules for changes.
//!
//! A reader ignores an unknown field, and gives an absent one its `#[serde(default)]`. An unknown
//! variant is an error, because a reader that skipped a command or a record would hold another
//! timeline than its peers.

mod blob;
mod frame;
pub mod protocol;

pub use blob::{Blob, BlobId};
pub use frame::{append_frame, decode_frame, encode_frame, take_frame};
pub use rmp_serde::decode::Error as DecodeError;
use serde::{Serialize, de::DeserializeOwned};

/// Returns the encoding of `value`.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::new();
    encode_into(value, &mut output);
    output
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into(value: &impl Serialize, output: &mut Vec<u8>) {
    rmp_serde::encode::write_named(output, value).expect("a derived serializer does not fail");
}

/// Decodes the value at the start of `encoded`.
pub fn decode<T: DeserializeOwned>(encoded: &[u8]) -> Result<T, DecodeError> {
    rmp_serde::from_slice(encoded)
}

/// For `skip_serializing_if`, on a field that has `#[serde(default)]`.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Older {
        Part { index: u64 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Newer {
        Event,
        Part {
            #[serde(default)]
            keys: Vec<String>,
            index: u64,
        },
    }

    #[test]
    fn added_field_is_ignored_by_an_older_reader_and_defaulted_by_a_newer_one() {
        let create_newer = |keys| Newer::Part { keys, index: 7 };
        let older = Older::Part { index: 7 };
        let encoded = encode(&create_newer(vec!["key".into()]));
        assert_eq!(decode::<Older>(&encoded).unwrap(), older);
        assert_eq!(
            decode::<Newer>(&encode(&older)).unwrap(),
            create_newer(vec![])
        );
    }

    #[test]
    fn unknown_variant_is_an_error_that_names_it() {
        let error = decode::<Older>(&encode(&Newer::Event)).unwrap_err();
        assert!(
            error.to_string().contains("unknown variant `Event`"),
            "{error}"
        );
    }
}
