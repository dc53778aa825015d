//! Warnings about an input that would otherwise repeat for each packet.

use std::collections::BTreeSet;

const MAX_WARNING_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct Warnings(BTreeSet<String>);

impl Warnings {
    pub fn warn_once(&mut self, message: String) {
        if self.0.len() < MAX_WARNING_COUNT && !self.0.contains(&message) {
            tracing::warn!("{message}");
            self.0.insert(message);
        }
    }
}
