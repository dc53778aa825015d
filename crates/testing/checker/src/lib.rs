//! Judges a run against every promise and gate, from outside: see docs/checker.md.
//!
//! The evidence is the publisher's record, the players' history, and the observations of taps and
//! audits. A node's own counters are never used.

mod availability;
pub mod document;
mod evidence;
pub mod gates;
mod measurements;
mod node;
pub mod observation;
mod predicates;
pub mod publication;
pub mod report;
pub mod run;
pub mod selector;
pub mod time;

pub use evidence::Evidence;
pub use report::Report;
