//! The `EXT-X-KEY` and `EXT-X-DATERANGE` tags of a media playlist.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use super::Attributes;

/// The keys that apply to the next segment: a hash of each tag, by its `KEYFORMAT`.
#[derive(Default)]
pub(super) struct ActiveKeys {
    hashes: BTreeMap<String, u64>,
    /// A tag has been read.
    pub is_stated: bool,
}

/// One `EXT-X-DATERANGE` tag. Several may have the same `id`.
#[derive(Clone, Debug)]
pub struct DateRange {
    pub id: String,
    pub start_us: Option<i64>,
    /// The name and value of every attribute.
    pub attributes: Vec<(String, String)>,
}

impl ActiveKeys {
    pub fn apply_tag(&mut self, attributes: Attributes) -> anyhow::Result<()> {
        self.is_stated = true;
        let method = attributes.require_text("METHOD")?;
        if method == "NONE" {
            self.hashes.clear();
            return Ok(());
        }
        // A query can hold a viewer's token.
        let uri = attributes.require_text("URI")?.split('?').next();
        let ids = ["KEYID", "IV"].map(|name| attributes.get_text(name));
        let format = attributes.get_text("KEYFORMAT").unwrap_or("identity");
        (self.hashes).insert(format.into(), compute_hash((method, uri, ids)));
        Ok(())
    }

    /// Returns a hash of all keys, which is 0 without any.
    pub fn compute_hash(&self) -> u64 {
        match self.hashes.is_empty() {
            true => 0,
            false => compute_hash(&self.hashes),
        }
    }
}

impl DateRange {
    pub(super) fn parse(attributes: Attributes) -> anyhow::Result<Self> {
        let start = attributes.get_text("START-DATE").map(str::parse);
        Ok(Self {
            id: attributes.require_text("ID")?.into(),
            start_us: start.transpose()?.map(jiff::Timestamp::as_microsecond),
            attributes: (attributes.iter_pairs())
                .map(|(name, value)| (name.into(), value.into()))
                .collect(),
        })
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
