//! A serde adapter that makes large maps compress well.
//!
//! Neighbouring entries differ by a constant step in most numbers, dates and paths. Each entry is
//! stored as the bytewise difference from the previous one, so those steps become repeated strings.

use std::collections::BTreeMap;

use serde::de::{DeserializeOwned, Error as _};
use serde::ser::{Error as _, SerializeSeq};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<S: Serializer>(
    map: &BTreeMap<impl Serialize, impl Serialize>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut sequence = serializer.serialize_seq(Some(map.len()))?;
    let mut previous = Vec::new();
    for entry in map {
        let bytes = postcard::to_vec(&entry).map_err(S::Error::custom)?;
        sequence.serialize_element(&combine_bytes(&bytes, &previous, u8::wrapping_sub))?;
        previous = bytes;
    }
    sequence.end()
}

pub fn deserialize<'de, D, K, V>(deserializer: D) -> Result<BTreeMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: DeserializeOwned + Ord,
    V: DeserializeOwned,
{
    let mut bytes = Vec::new();
    Vec::<Vec<u8>>::deserialize(deserializer)?
        .iter()
        .map(|difference| {
            bytes = combine_bytes(difference, &bytes, u8::wrapping_add);
            postcard::from_bytes(&bytes).map_err(D::Error::custom)
        })
        .collect()
}

/// Applies `operation` to each of `bytes` and the byte of `previous` at the same index, or 0.
fn combine_bytes(bytes: &[u8], previous: &[u8], operation: fn(u8, u8) -> u8) -> Vec<u8> {
    let padded = previous.iter().chain(std::iter::repeat(&0));
    bytes
        .iter()
        .zip(padded)
        .map(|(byte, previous)| operation(*byte, *previous))
        .collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Map(#[serde(with = "super")] BTreeMap<u64, String>);

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn entries_of_any_length_round_trip(entries: BTreeMap<u64, String>) {
            let map = Map(entries);
            let bytes = postcard::to_vec(&map).unwrap();
            prop_assert_eq!(postcard::from_bytes::<Map>(&bytes).unwrap(), map);
        }
    }
}
