//! Runs the real protocol and file encoding on simulated machines, in deterministic virtual time.

mod branches;
mod checker;
mod cluster;
mod failover;
mod identity;
mod machine;
mod network;
mod recovery;
mod restores;
mod schedule;
mod sites;

/// Its output for a seed is the same on every platform and in every release.
type Random = rand::rngs::Xoshiro256PlusPlus;
