//! The playout model: normal speed, and a stall whenever audio or video runs out.

/// The playhead. Media time counts from the point at which the viewer joined or sought to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Playout {
    /// The playhead stands at `position_us`.
    Waiting {
        reason: WaitReason,
        since_us: u64,
        position_us: i64,
    },
    /// Media time 0 was, or would have been, shown at `origin_us`.
    Playing { origin_us: u64 },
}

/// Why the playhead stands still.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    Join,
    Seek,
    Stall,
}

impl Playout {
    /// Creates a playhead that waits at media time 0.
    pub fn new(reason: WaitReason, since_us: u64) -> Self {
        Self::Waiting {
            reason,
            since_us,
            position_us: 0,
        }
    }

    /// Returns the media time at the playhead.
    pub fn get_position_us(self, now_us: u64) -> i64 {
        match self {
            Self::Waiting { position_us, .. } => position_us,
            Self::Playing { origin_us } => (now_us - origin_us) as i64,
        }
    }

    /// Whether the playhead is moving and has passed `loaded_us`.
    pub fn has_underrun(self, now_us: u64, loaded_us: i64) -> bool {
        matches!(self, Self::Playing { .. }) && self.get_position_us(now_us) > loaded_us
    }

    /// Starts a stall, from the moment at which the playhead reached `loaded_us`, if it has.
    pub fn detect_stall(&mut self, now_us: u64, loaded_us: i64) -> bool {
        match *self {
            Self::Playing { origin_us } if self.has_underrun(now_us, loaded_us) => {
                let since_us = origin_us.saturating_add_signed(loaded_us);
                *self = Self::Waiting {
                    reason: WaitReason::Stall,
                    since_us,
                    position_us: loaded_us,
                };
                true
            }
            _ => false,
        }
    }

    /// Starts playing if `min_buffer_us` is loaded past the playhead. Returns the reason for the
    /// wait that ended, and its length. Nothing is skipped, so a stall becomes lasting latency.
    pub fn try_start(
        &mut self,
        now_us: u64,
        loaded_us: i64,
        min_buffer_us: u64,
    ) -> Option<(WaitReason, u64)> {
        match *self {
            Self::Waiting {
                reason,
                since_us,
                position_us,
            } if loaded_us > position_us + min_buffer_us as i64 => {
                *self = Self::Playing {
                    origin_us: now_us.saturating_add_signed(-position_us),
                };
                Some((reason, now_us - since_us))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_lasts_from_the_empty_buffer_until_it_is_refilled() {
        let mut playout = Playout::new(WaitReason::Join, 1000);
        assert_eq!(playout.try_start(1050, 400, 500), None);
        assert_eq!(
            playout.try_start(1100, 1000, 500),
            Some((WaitReason::Join, 100))
        );
        assert!(!playout.detect_stall(2100, 1000));
        assert!(playout.detect_stall(2300, 1000));
        assert_eq!(playout.try_start(2300, 1333, 500), None);
        assert_eq!(
            playout.try_start(2400, 1666, 500),
            Some((WaitReason::Stall, 300))
        );
        assert_eq!(playout.get_position_us(2500), 1100);
    }
}
