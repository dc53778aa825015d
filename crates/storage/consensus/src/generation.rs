//! The high half of a term is its *generation*. A new one begins whenever committed entries may have
//! been lost, and its first leader begins a [`crate::Branch`].
//!
//! The low bits of a generation state its [`RecoveryCause`]. The cause so reaches every leader of the
//! generation, and no crash can separate it from the recovery.

use serde::{Deserialize, Serialize};

use crate::ReplicaId;

const GENERATION_SHIFT: u32 = 32;
const CAUSE_BIT_COUNT: u32 = 4;
/// The highest bit, so that evidence of a loss prevails between concurrent recoveries.
const LOSS_BIT: u32 = 8;
const FORCE_BIT: u32 = 4;
const EXCLUSION_MASK: u32 = 3;

/// Why a generation began. The default means that fewer than two replicas could prove their disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryCause {
    /// Positions or copied files are evidence that committed entries are lost.
    pub has_lost_entries: bool,
    /// See [`crate::Replica::force_recovery`].
    pub is_forced: bool,
    /// The replica without which the recovery was forced.
    pub excluded: Option<ReplicaId>,
}

impl RecoveryCause {
    pub(crate) fn from_term(term: u64) -> Self {
        let generation = get_generation(term);
        let excluded_index = (generation & EXCLUSION_MASK).checked_sub(1);
        Self {
            has_lost_entries: generation & LOSS_BIT != 0,
            is_forced: generation & FORCE_BIT != 0,
            excluded: excluded_index.map(|index| ReplicaId::ALL[index as usize]),
        }
    }

    fn to_bits(self) -> u32 {
        (u32::from(self.has_lost_entries) * LOSS_BIT)
            | (u32::from(self.is_forced) * FORCE_BIT)
            | self.excluded.map_or(0, |id| id.index() as u32 + 1)
    }
}

pub(crate) fn get_generation(term: u64) -> u32 {
    (term >> GENERATION_SHIFT) as u32
}

/// Returns a term of at least `highest_term` whose generation follows that of `entry_term`, the term
/// of the newest entry, and that of `lost_term`, the highest term of a lost one. Replicas that recover
/// at the same time arrive at the same generation.
pub(crate) fn begin_generation(
    entry_term: u64,
    lost_term: u64,
    highest_term: u64,
    cause: RecoveryCause,
) -> u64 {
    let get_number = |term| get_generation(term) >> CAUSE_BIT_COUNT;
    let (number, pending) = match get_number(highest_term) > get_number(entry_term) {
        true => (
            get_number(highest_term),
            RecoveryCause::from_term(highest_term),
        ),
        false => (get_number(entry_term) + 1, RecoveryCause::default()),
    };
    let cause = RecoveryCause {
        has_lost_entries: cause.has_lost_entries || pending.has_lost_entries,
        is_forced: cause.is_forced || pending.is_forced,
        excluded: cause.excluded.or(pending.excluded),
    };
    let number = number.max(get_number(lost_term) + 1);
    let generation = number << CAUSE_BIT_COUNT | cause.to_bits();
    highest_term.max(u64::from(generation) << GENERATION_SHIFT)
}
