//! Excludes origins that a forced recovery has replaced. Two of them still form a quorum, and
//! acknowledge parts that no viewer gets.

use std::collections::BTreeSet;

use crate::api::GENERATION_REVISIONS;

#[derive(Default)]
pub(crate) struct GenerationFence {
    /// The number of forced recoveries.
    generation: u64,
    /// The indices of the origins that have replied from `generation`.
    origins: BTreeSet<usize>,
}

impl GenerationFence {
    /// Fails if `revision` precedes a recovery that other origins have reported. If `origin` has
    /// reported that recovery too, the cluster was restored from an older backup.
    pub fn check_revision(&mut self, origin: usize, revision: u64) -> anyhow::Result<()> {
        let generation = revision / GENERATION_REVISIONS;
        anyhow::ensure!(
            generation >= self.generation || self.origins.contains(&origin),
            "its state precedes a forced recovery; stop it if it was replaced, or else restart this process"
        );
        if std::mem::replace(&mut self.generation, generation) != generation {
            self.origins.clear();
        }
        self.origins.insert(origin);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_generation_is_accepted_only_after_a_restore() {
        let mut fence = GenerationFence::default();
        let replies = [
            (1, 0, true),
            (0, 1, true),
            (1, 0, false),
            (2, 0, false),
            (0, 0, true),
            (1, 0, true),
        ];
        for (origin, generation, expected) in replies {
            let result = fence.check_revision(origin, generation * GENERATION_REVISIONS + 5);
            assert_eq!(result.is_ok(), expected, "{origin} {generation}");
        }
    }
}
