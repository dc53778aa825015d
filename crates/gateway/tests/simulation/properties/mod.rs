//! Judges a history. It knows the scenario, and nothing of the state of the code under test.

mod ambiguity;
mod input;
mod liveness;
mod output;
mod safety;

use input::Input;
use output::Output;

use crate::{history::History, scenario::Scenario};

/// No wrong assignment explains these.
const LOSS_KINDS: [&str; 2] = [
    "1: removed from its recording",
    "1: confirmed and not retrievable",
];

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

pub fn check_history(scenario: &Scenario, history: &History) -> Verdict<Coverage> {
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
    let result = check_properties(scenario, history);
    let is_excused = |violation: &Violation| {
        (!scenario.has_run_names || scenario.reuses_run_names)
            && !LOSS_KINDS.contains(&violation.kind)
            && ambiguity::find_ambiguous_sequence(scenario, &Input::new(scenario, history))
                .is_some()
    };
    match result {
        Err(violation) if is_excused(&violation) => Ok(Coverage {
            ambiguous_seeds: 1,
            ..Coverage::default()
        }),
        result => result,
    }
}

fn check_properties(scenario: &Scenario, history: &History) -> Verdict<Coverage> {
    let output = Output::decode(scenario, history)?;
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
        published_samples: checker.check_decoding()?,
        ..Coverage::default()
    };
    checker.check_order()?;
    checker.check_deletions()?;
    if !scenario.has_random_planner && !scenario.reuses_run_names {
        checker.check_order_of_runs()?;
        checker.check_declarations()?;
        coverage.required_samples = checker.check_completeness()?;
        coverage.switches = checker.check_switches()?;
        coverage.resumptions = checker.check_resumption()?;
    }
    Ok(coverage)
}

impl std::ops::AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        self.confirmed_samples += other.confirmed_samples;
        self.published_samples += other.published_samples;
        self.required_samples += other.required_samples;
        self.switches += other.switches;
        self.resumptions += other.resumptions;
        self.ambiguous_seeds += other.ambiguous_seeds;
    }
}
