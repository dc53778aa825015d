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

/// Returns the first term of a generation that follows that of `term`, and is at least `minimum`.
pub(crate) fn begin_generation(term: u64, minimum: u32, may_lack_entries: bool) -> u64 {
    let lowest = minimum.max(get_generation(term) + 1);
    let generation = lowest + u32::from((lowest % 2 == 1) != may_lack_entries);
    u64::from(generation) << GENERATION_SHIFT
}
