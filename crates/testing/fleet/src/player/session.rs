//! The state that a player's audio and video share, and its accounting for the gates.

use std::rc::Rc;

use livetier_history::{Cohort, CohortKey, LatePart, Position, RequestClass};

use super::Context;
use super::playout::{Playout, WaitReason};
use crate::audience::{Profile, Viewer};
use crate::clock::SECOND_US;
use crate::exchange::Request;
use crate::site::{EdgeId, Resource, Site};
use crate::validator::{Publication, Validator};

/// A part is on time if its lag is at most this.
pub const MAX_LAG_US: u64 = SECOND_US;
/// Parts are due from this long after the viewer starts playing.
const DUE_DELAY_US: u64 = 2 * SECOND_US;
/// A join, seek or resume that the viewer's departure cuts short counts once it has taken this long.
pub const MIN_UNFINISHED_WAIT_US: u64 = 2 * SECOND_US;

/// One viewer's playback.
pub struct Session {
    pub viewer: Rc<Viewer>,
    pub rng: fastrand::Rng,
    /// The site of the current route.
    pub site: Rc<Site>,
    pub playout: Playout,
    /// The media needed past the playhead to start playing.
    pub min_buffer_us: u64,
    /// Whether the player uses blocking reloads and, at the live edge, parts.
    pub is_low_latency: bool,
    /// Whether the viewer has left the live edge, or plays a stream that had already ended.
    pub is_rewinding: bool,
    /// Whether the viewer got a 503 while joining.
    pub was_refused: bool,
    /// The BANDWIDTH of the viewer's highest rendition.
    pub ceiling_bandwidth: u64,
    /// Parts scheduled from this time on are due.
    pub due_from_us: Option<u64>,
    pub stall_count: u32,
    cohort: usize,
    home_cohort: usize,
    /// The cohort in which the viewer last counted as stalled.
    stalled_cohort: Option<usize>,
}

impl Session {
    /// Starts the session of a viewer that was scheduled to arrive at `arrival_us`.
    pub fn new(viewer: Rc<Viewer>, arrival_us: u64, validator: &mut Validator) -> Self {
        let cohort = validator.intern_cohort(build_cohort_key(&viewer, None));
        validator.cohorts[cohort].arrived_viewers += 1;
        Self {
            rng: fastrand::Rng::with_seed(viewer.seed),
            site: viewer.plan.entries[viewer.home_entry].site.clone(),
            playout: Playout::new(WaitReason::Join, arrival_us),
            min_buffer_us: 0,
            is_low_latency: viewer.profile != Profile::WholeSegments,
            is_rewinding: false,
            was_refused: false,
            ceiling_bandwidth: 0,
            due_from_us: None,
            stall_count: 0,
            cohort,
            home_cohort: cohort,
            stalled_cohort: None,
            viewer,
        }
    }

    /// Whether the viewer has started playing.
    pub fn has_joined(&self) -> bool {
        !matches!(
            self.playout,
            Playout::Waiting {
                reason: WaitReason::Join,
                ..
            }
        )
    }

    /// Whether the player loads parts rather than whole segments.
    pub fn uses_parts(&self) -> bool {
        self.is_low_latency && !self.is_rewinding
    }

    /// Creates a request for `resource` on the current route.
    pub fn build_request(&self, class: RequestClass, resource: &Resource) -> Request {
        Request {
            viewer: self.viewer.clone(),
            class,
            site: resource.site.as_ref().unwrap_or(&self.site).clone(),
            resource: resource.clone(),
            source: None,
            position: None,
            is_delta: false,
            previous: None,
            truncated: Vec::new(),
            buffer_ms: 0,
        }
    }

    /// Returns the cohort in which the viewer now counts.
    pub fn get_cohort<'a>(&self, context: &'a mut Context) -> &'a mut Cohort {
        &mut context.validator.cohorts[self.cohort]
    }

    /// Counts the viewer among those that `edge` failed, or with its group again.
    pub fn set_failed_edge(&mut self, edge: Option<EdgeId>, validator: &mut Validator) {
        let name = edge.map(|edge| validator.sites.edge_names[edge].clone());
        self.cohort = validator.intern_cohort(build_cohort_key(&self.viewer, name));
    }

    /// Records a stall if the playhead has passed `loaded_us`, and returns whether it has.
    pub fn detect_stall(&mut self, loaded_us: i64, context: &mut Context) -> bool {
        let (true, Playout::Waiting { since_us, .. }) = (
            self.playout.detect_stall(context.now_us, loaded_us),
            self.playout,
        ) else {
            return false;
        };
        self.stall_count += 1;
        let cohort = self.get_cohort(context);
        cohort
            .seconds
            .entry(since_us / SECOND_US)
            .or_default()
            .stalls += 1;
        cohort.first_stalled_viewers += u64::from(self.stalled_cohort.is_none());
        if ![Some(self.cohort), Some(self.home_cohort)].contains(&self.stalled_cohort) {
            cohort.stalled_viewers += 1;
            self.stalled_cohort = Some(self.cohort);
        }
        true
    }

    /// Starts playing if `loaded_us` is enough, and records the wait.
    pub fn try_start(&mut self, loaded_us: i64, context: &mut Context) {
        let now_us = context.now_us;
        let Some((reason, wait_us)) = self
            .playout
            .try_start(now_us, loaded_us, self.min_buffer_us)
        else {
            return;
        };
        self.record_wait(reason, wait_us, context);
        if reason == WaitReason::Join {
            self.due_from_us = self.uses_parts().then_some(now_us + DUE_DELAY_US);
            let cohort = &mut context.validator.cohorts[self.home_cohort];
            cohort.joined_viewers += 1;
            cohort.seconds.entry(now_us / SECOND_US).or_default().joins += 1;
        }
    }

    /// Records that the viewer got a 503 while joining.
    pub fn record_refused_join(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.was_refused, true)
            && let Playout::Waiting { since_us, .. } = self.playout
        {
            let wait_us = context.now_us - since_us;
            self.get_cohort(context).first_refusal_us.record(wait_us);
        }
    }

    /// Records the wait that the viewer's departure or a new seek cuts short.
    pub fn abandon_wait(&self, context: &mut Context) {
        let Playout::Waiting {
            reason, since_us, ..
        } = self.playout
        else {
            return;
        };
        let wait_us = context.now_us - since_us;
        if reason == WaitReason::Join && self.was_refused {
            context.validator.cohorts[self.home_cohort].refused_viewers += 1;
        } else if reason == WaitReason::Stall || wait_us > MIN_UNFINISHED_WAIT_US {
            self.get_cohort(context).unjoined_viewers += u64::from(reason == WaitReason::Join);
            self.record_wait(reason, wait_us, context);
        }
    }

    /// Records that the part at `position` of `track` was verified at `end_us`.
    pub fn record_part(
        &self,
        track: usize,
        position: Position,
        publication: Publication,
        end_us: u64,
        context: &mut Context,
    ) {
        let scheduled_us = publication.time_us;
        if self
            .due_from_us
            .is_none_or(|from_us| scheduled_us < from_us)
        {
            return;
        }
        let lag_us = end_us.saturating_sub(scheduled_us);
        let is_measured = scheduled_us >= context.measure_from_us;
        let late_track =
            (lag_us > MAX_LAG_US).then(|| context.validator.get_track_id(track).clone());
        let cohort = self.get_cohort(context);
        cohort.unscheduled_parts += u64::from(!publication.is_scheduled);
        if is_measured {
            cohort.lag_us.record(lag_us);
        }
        let second = cohort.seconds.entry(scheduled_us / SECOND_US).or_default();
        second.due_parts += 1;
        second.on_time_parts += u64::from(late_track.is_none());
        second.lag_us.record_coarse(lag_us);
        if let Some(track) = late_track {
            let part = cohort.late_parts.entry(track).or_default().entry(position);
            let part = part.or_insert(LatePart {
                scheduled_us,
                ..LatePart::default()
            });
            let rounded_lag_us = lag_us.next_multiple_of(1 << (lag_us.ilog2() - 5));
            *part
                .ends_us
                .entry(scheduled_us + rounded_lag_us)
                .or_default() += 1;
        }
    }

    /// Records that the part scheduled at `scheduled_us` never arrived.
    pub fn record_missing_part(&self, scheduled_us: u64, context: &mut Context) {
        if self
            .due_from_us
            .is_some_and(|from_us| scheduled_us >= from_us)
        {
            let second = self
                .get_cohort(context)
                .seconds
                .entry(scheduled_us / SECOND_US)
                .or_default();
            second.due_parts += 1;
            second.missing_parts += 1;
        }
    }

    /// Records `duration_us` of media at `bandwidth`, which is 0 for a stall.
    pub fn record_bitrate(&self, bandwidth: u64, duration_us: u64, context: &mut Context) {
        let to_kilobits =
            |bandwidth: u64| (bandwidth as f64 * duration_us as f64 / 1e9).round() as u64;
        let cohort = self.get_cohort(context);
        cohort.delivered_kilobits += to_kilobits(bandwidth);
        cohort.ceiling_kilobits += to_kilobits(self.ceiling_bandwidth);
    }

    fn record_wait(&self, reason: WaitReason, wait_us: u64, context: &mut Context) {
        let cohort = self.get_cohort(context);
        match reason {
            WaitReason::Join if self.was_refused => cohort.refused_join_us.record(wait_us),
            WaitReason::Join => cohort.join_us.record(wait_us),
            WaitReason::Seek => cohort.seek_us.record(wait_us),
            WaitReason::Stall => {
                cohort.stall_us += wait_us;
                self.record_bitrate(0, wait_us, context);
            }
        }
    }
}

fn build_cohort_key(viewer: &Viewer, failed_edge: Option<String>) -> CohortKey {
    let group = &viewer.plan.config;
    match viewer.misbehaviour {
        Some(_) => CohortKey {
            group: format!("{}/misbehaving", group.name),
            judged: false,
            failed_edge,
        },
        None => CohortKey {
            group: group.name.clone(),
            judged: group.judged,
            failed_edge,
        },
    }
}
