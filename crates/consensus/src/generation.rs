//! The high half of a term is its *generation*, which only a recovery without a quorum's logs raises.
//!
//! An odd generation may lack entries that were committed before it. As that fact is part of each
//! entry's identifier, no crash can separate it from the recovery.

const GENERATION_SHIFT: u32 = 32;

/// Whether committed entries may have been lost between two consecutive entries with these terms.
pub fn follows_data_loss(previous_term: u64, term: u64) -> bool {
    let generation = get_generation(term);
    generation != get_generation(previous_term) && generation % 2 == 1
}

pub(crate) fn get_generation(term: u64) -> u32 {
    (term >> GENERATION_SHIFT) as u32
}
