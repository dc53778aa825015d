//! The high half of a term is its *generation*, which only a forced recovery or a restore raises.
//!
//! A generation may lack entries that were committed before it. As it is part of each entry's
//! identifier, no crash can separate that fact from the recovery.

const GENERATION_SHIFT: u32 = 32;

/// Whether committed entries may have been lost between two consecutive entries with these terms.
pub fn follows_data_loss(previous_term: u64, term: u64) -> bool {
    get_generation(term) != get_generation(previous_term)
}

pub(crate) fn get_generation(term: u64) -> u32 {
    (term >> GENERATION_SHIFT) as u32
}

/// Returns the first term of a generation that follows that of `term`, and is at least `minimum`.
pub(crate) fn begin_generation(term: u64, minimum: u32) -> u64 {
    let generation = minimum.max(get_generation(term) + 1);
    u64::from(generation) << GENERATION_SHIFT
}
