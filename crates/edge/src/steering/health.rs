//! The report that each edge sends to the shields, which return the reports of the whole region.

use std::time::Duration;

const FORMAT_VERSION: u8 = 1;
const AGE_UNIT_MS: u64 = 100;

/// Whether an edge can take viewers, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr)]
#[repr(u8)]
pub enum Availability {
    Accepting,
    /// It serves its present viewers and refuses new ones.
    Full,
    /// It serves, but its viewers should leave.
    Draining,
    /// It is cold, stale or silent.
    Down,
}

/// The state of one edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Health {
    pub availability: Availability,
    /// The time since `availability` changed. A report saturates at 25.5 s.
    pub age: Duration,
    /// Unused worker time, in percent of one core.
    pub idle_percent: u16,
}

impl Health {
    /// The assumption about an edge while the shields supply no reports.
    pub const UNKNOWN: Self = Self {
        availability: Availability::Accepting,
        age: Duration::MAX,
        idle_percent: 100,
    };
    /// An edge that has stopped reporting.
    pub const SILENT: Self = Self {
        availability: Availability::Down,
        ..Self::UNKNOWN
    };

    pub fn encode(self) -> [u8; 5] {
        let age = (self.age.as_millis() / u128::from(AGE_UNIT_MS))
            .try_into()
            .unwrap_or(u8::MAX);
        let [low, high] = self.idle_percent.to_le_bytes();
        [FORMAT_VERSION, self.availability as u8, age, low, high]
    }

    /// Ignores trailing bytes, so that a later release can add fields.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let &[FORMAT_VERSION, availability, age, low, high, ..] = payload else {
            return None;
        };
        Some(Self {
            availability: Availability::from_repr(availability)?,
            age: Duration::from_millis(u64::from(age) * AGE_UNIT_MS),
            idle_percent: u16::from_le_bytes([low, high]),
        })
    }
}
