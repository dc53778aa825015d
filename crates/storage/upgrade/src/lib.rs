//! Converts what the origins of releases 0.1.0 (format version 1) and 0.2.0 (version 2) stored.
//!
//! A log holds commands, not their results, and each origin has its snapshot at another entry. All
//! three reach the timeline that viewers saw only if they replay the old commands by the old rules,
//! and convert the result at the same entry. So this crate has its own copy of those types and
//! rules, and depends on no live ones.
//!
//! The old encoding is positional, so the order and the types of fields never change here. Their
//! names are the tags of version 3: a conversion decodes by position and encodes by name.

pub mod files;
mod version_1;
mod version_2;

pub use version_2::OldState;

/// Throughout this crate, a function that returns `None` has rejected its command.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn compute_checksum(bytes: &[u8]) -> [u8; 16] {
    std::array::from_fn({
        let hash = blake3::hash(bytes);
        move |index| hash.as_bytes()[index]
    })
}

fn compute_identifier(bytes: &[u8]) -> u64 {
    u128::from_le_bytes(compute_checksum(bytes)) as u64
}

#[cfg(test)]
mod tests;
