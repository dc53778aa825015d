//! Helpers for the unit tests.

use proptest::test_runner::{Config, RngSeed};

pub fn build_proptest_config() -> Config {
    Config {
        cases: 1000,
        rng_seed: RngSeed::Fixed(9113),
        failure_persistence: None,
        ..Config::default()
    }
}
