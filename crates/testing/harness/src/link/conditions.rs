//! The impairments of a link, which faults add and remove while connections are open.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Timers fire up to a few milliseconds late. This much unused capacity is kept to make up for it.
const BURST_ALLOWANCE: Duration = Duration::from_millis(5);

/// The direction of bytes on a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    ToServer,
    ToClient,
}

/// What a fault does to one direction of a link.
#[derive(Clone, Debug)]
pub enum Impairment {
    /// Open and new connections are reset.
    Reset,
    /// Nothing passes, not even a close. As with TCP, the bytes arrive once the fault ends.
    Drop,
    /// Bytes arrive this much later.
    Delay(Duration),
    /// Bytes share the limiter's rate with all other links that use it.
    RateCap(Arc<RateLimiter>),
}

/// The present state of a link.
#[derive(Debug, Default)]
pub struct Conditions {
    /// The one-way delay without faults.
    pub base_delay: Duration,
    /// The impairments, by the identifier of the fault and the direction.
    pub impairments: BTreeMap<(usize, Flow), Impairment>,
}

/// A transmitter of a fixed rate that serves its users in order of arrival.
#[derive(Debug)]
pub struct RateLimiter {
    bytes_per_second: f64,
    idle_at: Mutex<Instant>,
}

impl Conditions {
    /// Whether connections are being reset.
    pub fn is_resetting(&self) -> bool {
        self.impairments
            .values()
            .any(|impairment| matches!(impairment, Impairment::Reset))
    }

    /// Whether `flow` is silently dropped.
    pub fn is_dropping(&self, flow: Flow) -> bool {
        self.list_impairments(flow)
            .any(|impairment| matches!(impairment, Impairment::Drop))
    }

    /// Returns the one-way delay of `flow`.
    pub fn compute_delay(&self, flow: Flow) -> Duration {
        self.list_impairments(flow)
            .fold(self.base_delay, |total, impairment| match impairment {
                Impairment::Delay(delay) => total + *delay,
                _ => total,
            })
    }

    /// Returns the limiters that `flow` passes.
    pub fn list_limiters(&self, flow: Flow) -> Vec<Arc<RateLimiter>> {
        let limiters = self
            .list_impairments(flow)
            .filter_map(|impairment| match impairment {
                Impairment::RateCap(limiter) => Some(limiter.clone()),
                _ => None,
            });
        limiters.collect()
    }

    fn list_impairments(&self, flow: Flow) -> impl Iterator<Item = &Impairment> {
        let entries = self.impairments.iter();
        entries
            .filter(move |((_, other), _)| *other == flow)
            .map(|(_, impairment)| impairment)
    }
}

impl RateLimiter {
    /// Returns a limiter of `mbit_per_s`, which must be positive.
    pub fn new(mbit_per_s: f64) -> Arc<Self> {
        let idle_at = Mutex::new(Instant::now());
        Arc::new(Self {
            bytes_per_second: mbit_per_s * 1e6 / 8.0,
            idle_at,
        })
    }

    /// Returns how many bytes one connection may send in a turn: 2 ms of the rate, or a packet.
    pub fn compute_quantum(&self) -> usize {
        ((self.bytes_per_second / 500.0) as usize).max(1460)
    }

    /// Reserves the transmitter for `byte_count` bytes, and returns when they will have left it.
    pub fn reserve_bytes(&self, byte_count: usize) -> Instant {
        let mut idle_at = self.idle_at.lock();
        let start = (*idle_at).max(Instant::now() - BURST_ALLOWANCE);
        *idle_at = start + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        *idle_at
    }
}
