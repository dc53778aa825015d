//! Identifiers of streams, tracks, parts and their bytes.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! define_hexadecimal_identifier {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                u64::from_str_radix(text, 16).map(Self)
            }
        }
    };
}

define_hexadecimal_identifier! {
    /// A random number chosen when a stream is created. Media URIs contain it, so a stream that is
    /// deleted and created again under the same name never reuses a URI.
    Epoch
}

define_hexadecimal_identifier! {
    /// A random number chosen whenever the origins may have lost records: see [`crate::Incarnations`].
    Incarnation
}

define_hexadecimal_identifier! {
    /// Identifies an initialization section by its content.
    InitId
}

impl InitId {
    /// Returns the identifier of `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self(u128::from_le_bytes(Checksum::compute(bytes).0) as u64)
    }
}

/// The index of a track in its stream's definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TrackId(pub u8);

impl From<TrackId> for usize {
    fn from(track: TrackId) -> Self {
        track.0.into()
    }
}

/// The cache key of a part at every tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartKey {
    pub epoch: Epoch,
    pub track: TrackId,
    /// Counts the track's parts from 0, across segments. Gaps use no index, so the key of the next
    /// part is known before its position is.
    pub index: u64,
}

impl fmt::Display for PartKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}/{}", self.epoch, self.track.0, self.index)
    }
}

/// A part's position as encoders and players name it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The media sequence number of the segment.
    pub msn: u64,
    /// The index of the part within the segment.
    pub part: u32,
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.msn, self.part)
    }
}

/// The first 128 bits of a BLAKE3 hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Checksum(#[serde(with = "serde_bytes")] pub [u8; 16]);

impl Checksum {
    /// Returns the checksum of `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        let mut hasher = ChecksumHasher::default();
        hasher.update(bytes);
        hasher.finalize()
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for Checksum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Checksum {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u128::from_str_radix(text, 16).map(|value| Self(value.to_be_bytes()))
    }
}

/// Computes a [`Checksum`] from chunks.
#[derive(Clone, Debug, Default)]
pub struct ChecksumHasher(blake3::Hasher);

impl ChecksumHasher {
    /// Appends `chunk` to the input.
    pub fn update(&mut self, chunk: &[u8]) {
        self.0.update(chunk);
    }

    /// Returns the checksum of the input so far.
    pub fn finalize(&self) -> Checksum {
        let mut bytes = [0; 16];
        self.0.finalize_xof().fill(&mut bytes);
        Checksum(bytes)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn identifiers_round_trip_through_text(value: u64, bytes: [u8; 16]) {
            prop_assert_eq!(Epoch(value).to_string().parse(), Ok(Epoch(value)));
            prop_assert_eq!(Checksum(bytes).to_string().parse(), Ok(Checksum(bytes)));
        }

        #[test]
        fn checksum_is_independent_of_chunk_boundaries(bytes: Vec<u8>, chunk_size in 1..64usize) {
            let mut hasher = ChecksumHasher::default();
            bytes.chunks(chunk_size).for_each(|chunk| hasher.update(chunk));
            prop_assert_eq!(hasher.finalize(), Checksum::compute(&bytes));
        }
    }
}
