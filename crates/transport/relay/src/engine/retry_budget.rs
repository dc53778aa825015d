//! Limits the retries and hedges below live priority, so that they cannot multiply an overload.

/// One retry costs this many completed fills.
const RETRY_COST: u32 = 10;
const MAX_DEBT: u32 = 100 * RETRY_COST;

#[derive(Default)]
pub(super) struct RetryBudget {
    debt: u32,
}

impl RetryBudget {
    /// Charges one retry, or returns `false` if the budget is exhausted.
    pub(super) fn try_acquire_retry(&mut self) -> bool {
        let is_available = self.debt < MAX_DEBT;
        if is_available {
            self.debt += RETRY_COST;
        }
        is_available
    }

    pub(super) fn record_completed_fill(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    /// Lets retries resume while no fill completes.
    pub(super) fn refill_one_retry(&mut self) {
        self.debt = self.debt.saturating_sub(RETRY_COST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exhaust_budget(budget: &mut RetryBudget) -> usize {
        (0..1000).filter(|_| budget.try_acquire_retry()).count()
    }

    #[test]
    fn burst_of_100_retries_is_followed_by_one_per_10_fills_or_per_refill() {
        let mut budget = RetryBudget::default();
        assert_eq!(exhaust_budget(&mut budget), 100);
        (0..30).for_each(|_| budget.record_completed_fill());
        assert_eq!(exhaust_budget(&mut budget), 3);
        budget.refill_one_retry();
        assert_eq!(exhaust_budget(&mut budget), 1);
    }
}
