//! Judges a history. It knows the scenario, and nothing of the state of the code under test.

mod ambiguity;
mod confusion;
mod input;
mod liveness;
mod output;
mod safety;
mod signals;

pub use confusion::prove_first_confusion;
use input::Input;
use output::Output;

use crate::{history::History, scenario::Scenario};

/// The properties that a test asserts.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    /// Properties 1 to 3.
    Safety,
    All,
}

/// A broken property.
#[derive(Debug)]
pub struct Violation {
    /// The property's number, and the kind of the violation.
    pub kind: &'static str,
    pub message: String,
}

/// Counts what the checks have judged, which shows that none passes for lack of cases.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub confirmed_samples: u64,
    pub published_samples: u64,
    pub required_samples: u64,
    pub switches: u64,
    pub resumptions: u64,
    pub advances: u64,
    pub signals: u64,
    /// Seeds in which a sequence that no gateway can assign has led to a wrong assignment.
    pub ambiguous_seeds: u64,
}

type Verdict<T = ()> = Result<T, Violation>;

struct Checker<'a> {
    scenario: &'a Scenario,
    history: &'a History,
    input: Input<'a>,
    output: Output,
}

macro_rules! require {
    ($condition:expr, $kind:expr, $($argument:tt)*) => {
        let is_met: bool = $condition;
        if !is_met {
            return Err($crate::properties::Violation {
                kind: $kind,
                message: format!($($argument)*),
            });
        }
    };
}
use require;

pub fn check_history(scenario: &Scenario, history: &History, scope: Scope) -> Verdict<Coverage> {
    require!(
        history.errors.is_empty(),
        "0: error",
        "{}",
        history.errors[0]
    );
    require!(
        history.unanswered_uploads.is_empty(),
        "0: unanswered request",
        "uploads {:?}",
        history.unanswered_uploads
    );
    let (output, violation) = Output::decode(scenario, history)?;
    let mut input = Input::new(scenario, history);
    input.mark_publishable(&output);
    let checker = Checker {
        scenario,
        history,
        input,
        output,
    };
    let mut coverage = Coverage {
        confirmed_samples: checker.check_retrieval()?,
        ..Coverage::default()
    };
    let result = violation.map_or_else(|| checker.check_publication(&mut coverage, scope), Err);
    if result.is_err()
        && scenario.reuses_run_names
        && ambiguity::find_ambiguous_sequence(scenario, &checker.input).is_some()
    {
        coverage.ambiguous_seeds += 1;
        return Ok(coverage);
    }
    result.map(|()| coverage)
}

impl Checker<'_> {
    fn check_publication(&self, coverage: &mut Coverage, scope: Scope) -> Verdict {
        coverage.published_samples = self.check_decoding()?;
        self.check_order()?;
        self.check_deletions()?;
        if !self.scenario.has_random_planner && !self.scenario.reuses_run_names {
            self.check_order_of_runs()?;
            self.check_declarations()?;
            if scope == Scope::Safety {
                return Ok(());
            }
            coverage.required_samples = self.check_completeness()?;
            coverage.switches = self.check_switches()?;
            coverage.resumptions = self.check_resumption()?;
            coverage.advances = self.check_advance()?;
            coverage.signals = self.check_signals()?;
        }
        Ok(())
    }
}

impl std::ops::AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        self.confirmed_samples += other.confirmed_samples;
        self.published_samples += other.published_samples;
        self.required_samples += other.required_samples;
        self.switches += other.switches;
        self.resumptions += other.resumptions;
        self.advances += other.advances;
        self.signals += other.signals;
        self.ambiguous_seeds += other.ambiguous_seeds;
    }
}
