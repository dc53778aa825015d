//! Adaptive bitrate: the highest rendition that the measured throughput carries with a margin.

use crate::exchange::Exchange;

/// A rendition needs this multiple of its BANDWIDTH.
const SAFETY_FACTOR: f64 = 1.25;
/// A measurement loses half its weight for about this much newer media.
const HALF_LIFE_US: f64 = 2e6;
/// Less transfer time than this says more about timers than about the link.
const MIN_TRANSFER_US: f64 = 200e3;

/// Decaying sums over recent media responses.
#[derive(Default)]
pub struct ThroughputEstimate {
    /// Media duration times BANDWIDTH, so that thinned or variable-bitrate media adapts alike.
    nominal_bits: f64,
    /// From first to last byte, which leaves out the time for which a hint is held.
    transfer_us: f64,
}

impl ThroughputEstimate {
    /// Adds a complete response with `duration_us` of media.
    pub fn add_response(&mut self, exchange: &Exchange, duration_us: u64) {
        let bandwidth = exchange
            .request
            .source
            .as_ref()
            .map_or(0, |source| source.bandwidth);
        let transfer_us = exchange
            .first_byte_us
            .map_or(0, |first_byte_us| exchange.end_us - first_byte_us);
        let decay = HALF_LIFE_US / (HALF_LIFE_US + duration_us as f64);
        self.nominal_bits = self.nominal_bits * decay + bandwidth as f64 * duration_us as f64 / 1e6;
        self.transfer_us = self.transfer_us * decay + transfer_us as f64;
    }

    /// Whether the link carries a rendition of `bandwidth` bits per second.
    pub fn can_carry(&self, bandwidth: u64) -> bool {
        self.transfer_us < MIN_TRANSFER_US
            || self.nominal_bits * 1e6 >= SAFETY_FACTOR * bandwidth as f64 * self.transfer_us
    }
}
