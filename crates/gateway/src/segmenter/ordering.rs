//! Decides whether a waiting fragment is accepted, repeats an accepted one, is refused, or waits.
//!
//! Every wait has a timeout in running time, so a pause of the gateway ends none.

use super::{
    Context,
    attribution::{Candidate, Owner, TrackInput, is_next_in_sequence, is_next_request},
    run::{Run, TIMESTAMP_TOLERANCE_US},
};
use crate::{
    health::{Failure, FailureReason},
    receipt::Receipt,
};

/// The longest silence of a track during which a missing fragment is awaited. It is well below the
/// 6 s after which the origins declare gaps.
const PREDECESSOR_TIMEOUT_US: i64 = 3_000_000;
/// Ends the wait of a fragment whose track keeps advancing without reaching it.
const MAX_REORDER_DELAY_US: i64 = 10_000_000;
/// A longer hole between two consecutive fragments is a jump, and not dropped frames.
pub(crate) const MAX_DROPPED_FRAMES_US: i64 = 1_000_000;

pub(super) enum Decision {
    Wait,
    Accept(Continuity),
    /// The run and the receipt of the original.
    Repeat(i64, Receipt),
    Refuse(Failure),
}

/// How an accepted fragment relates to its track's previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Continuity {
    Continuous,
    /// The run is the same, but media was lost or the timestamps jumped.
    Jump,
    NewRun,
}

impl TrackInput {
    /// `candidates` are all waiting fragments of the track.
    pub fn decide_candidate(
        &self,
        candidate: &Candidate,
        candidates: &[Candidate],
        context: &Context,
    ) -> Decision {
        if candidate.is_suspended {
            return Decision::Wait;
        }
        let run = match candidate.owner {
            Owner::CurrentRun => self.current.as_ref(),
            Owner::OtherRun(id) => self.find_run(id),
            _ => None,
        };
        // Until then, a section or a fragment on another connection can change the attribution.
        let has_waited = |timeout_us| {
            self.requests[&candidate.request_id].has_waited
                || context.now.running_us - candidate.arrival.running_us >= timeout_us
        };
        let is_ahead = self
            .current
            .as_ref()
            .is_some_and(|current| current.is_before(&candidate.fragment));
        let has_claimant = candidates.iter().any(|other| other.owner == Owner::NewRun);
        // Another track may still show that known bytes are those of a restart.
        let may_be_restart =
            self.announcement.is_pending && context.peers.iter().any(|peer| peer.has_pending_init);
        // A wait for each request would keep an encoder with one connection from catching up.
        let continues_refusals =
            run.is_some_and(|run| !run.has_own_init && run.is_continued_by(&candidate.fragment));
        let is_doubtful = (is_ahead && !continues_refusals)
            || may_be_restart
            || candidate.owner == Owner::UnknownRun;
        let is_settled = has_waited(context.reorder_timeout_us)
            && (!is_doubtful || has_waited(context.get_hold_us()))
            && (!has_claimant || has_waited(context.reorder_timeout_us + MAX_REORDER_DELAY_US));
        let track = context.track;
        let decision = match (candidate.owner, run) {
            (_, Some(run)) if let Some(receipt) = run.find_receipt(candidate.hash) => Decision::Repeat(run.id, receipt.clone()),
            (Owner::CurrentRun, Some(run)) => return self.decide_order(run, candidate, candidates, context),
            (Owner::NewRun | Owner::ReconfiguredRun, _) => return self.decide_takeover(candidate, candidates, context),
            (Owner::Ambiguous, _) if !has_waited(2 * context.get_hold_us()) => Decision::Wait,
            (Owner::Ambiguous, _) => Decision::Refuse(FailureReason::OtherEncoder.with_message(format!(
                "track {track:?} has a new initialization section, and this segment could belong to the previous one"
            ))),
            (Owner::OtherRun(_), Some(run)) if run.has_own_init => {
                // A late request is not evidence that its encoder is still running.
                let since_us = run.refused_since_us.unwrap_or(i64::MAX);
                let is_running = candidate.arrival.running_us.saturating_sub(since_us) >= context.get_hold_us()
                    && candidate.arrival.running_us - run.advanced_at_us <= context.get_hold_us()
&& run.measure_delay(&candidate.fragment, candidate.arrival) <= 2 * context.get_hold_us();
                if is_running && candidate.fragment.independent {
                    return self.decide_takeover(candidate, candidates, context);
                }
                refuse_other_encoder(candidate, context)
            }
            (Owner::SkippedRange, _) => refuse_late(candidate, context),
(Owner::OtherRun(_), None) => refuse_other_encoder(candidate, context),
            _ if self.has_advanced_since(candidate.arrival.running_us - context.get_hold_us()) => refuse_late(candidate, context),
            _ => Decision::Refuse(FailureReason::MissingInit.with_message(format!(
                "track {track:?} has restarted, and its initialization section did not arrive; restart the encoder so that it sends one"
            ))),
        };
        if is_settled { decision } else { Decision::Wait }
    }

    /// Decides on a fragment of the current run.
    fn decide_order(
        &self,
        run: &Run,
        candidate: &Candidate,
        candidates: &[Candidate],
        context: &Context,
    ) -> Decision {
        let (request, fragment) = (&self.requests[&candidate.request_id], &candidate.fragment);
        let (hole_us, is_forward) = (run.measure_hole(fragment), run.is_before(fragment));
        let follows_in_request = request.previous_hash == Some(run.latest.hash);
        let has_dropped_frames = is_forward
            && hole_us <= MAX_DROPPED_FRAMES_US
            && (follows_in_request || is_next_in_sequence(run, fragment));
        // If the candidate is a delayed one, the run's own request arrives within this time.
        let contested_since_us = if run.is_in_burst(candidate.arrival) {
            candidate.arrival.running_us
        } else {
            run.advanced_at_us
        };
        if candidate.is_contested
            && context.now.running_us - contested_since_us
                < run.interval_us + context.reorder_timeout_us
            && candidate.arrival.running_us + MAX_REORDER_DELAY_US > context.now.running_us
        {
            return Decision::Wait;
        }
        // A small hole or overlap is the encoder's own jitter only if nothing has interrupted it.
        let is_consecutive = is_next_request(run, request, fragment)
            && candidate.arrival.running_us - run.arrival.running_us <= context.get_hold_us();
        let has_overlap = -hole_us > fragment.duration_us() / fragment.sample_count as i64 / 2;
        if (run.is_continued_by(fragment) && (is_consecutive || !has_overlap)) || has_dropped_frames
        {
            return Decision::Accept(Continuity::Continuous);
        }
        if follows_in_request {
            return Decision::Accept(Continuity::Jump);
        }
        if request.run_id.is_none() {
            if run.advanced_at_us - candidate.arrival.running_us
                >= context.reorder_timeout_us + MAX_REORDER_DELAY_US
            {
                return refuse_other_encoder(candidate, context);
            }
            // Media that was really lost has left the track silent for as long as it lasts.
            let missing_us = if is_next_request(run, request, fragment) {
                0
            } else {
                hole_us.abs() + run.interval_us / 2
            };
            let timeout_us = missing_us
                .min(PREDECESSOR_TIMEOUT_US.max(run.interval_us + context.reorder_timeout_us));
            if self.has_predecessor(candidate, candidates)
                || !self.is_silent(
                    run,
                    timeout_us.max(context.reorder_timeout_us),
                    candidate,
                    context,
                )
                || context.now.running_us - candidate.arrival.running_us
                    < context.reorder_timeout_us
            {
                return Decision::Wait;
            }
        } else if !is_forward {
            return refuse_late(candidate, context);
        }
        if !fragment.independent {
            return refuse_dependent(candidate, context);
        }
        let is_negligible = is_consecutive && is_forward && hole_us <= TIMESTAMP_TOLERANCE_US;
        Decision::Accept(if is_negligible {
            Continuity::Continuous
        } else {
            Continuity::Jump
        })
    }

    /// Decides on a fragment whose run would replace the current one. That needs the current run to
    /// fall silent, which tells a restart from a second encoder.
    fn decide_takeover(
        &self,
        candidate: &Candidate,
        candidates: &[Candidate],
        context: &Context,
    ) -> Decision {
        let (request, fragment) = (&self.requests[&candidate.request_id], &candidate.fragment);
        // If the candidate is a delayed one, the new run's own request arrives within this time.
        let waited_us = context.now.running_us - candidate.arrival.running_us;
        if self.has_predecessor(candidate, candidates)
            || (candidate.is_contested && waited_us < context.get_hold_us())
        {
            return Decision::Wait;
        }
        // A wrong setting shows in the first fragment. A later long fragment is cut.
        if let Err(failure) = (context.check_media)(&candidate.init, fragment.duration_us()) {
            return Decision::Refuse(failure);
        }
        let is_first = request.announcement.is_some()
            || request.has_waited
            || 2 * fragment.start_us.abs() < fragment.duration_us()
            || self
                .current
                .as_ref()
                .is_some_and(|current| current.is_continued_by(fragment));
        if !is_first
            && context.now.running_us - candidate.arrival.running_us < context.reorder_timeout_us
        {
            return Decision::Wait;
        }
        if let Some(current) = self
            .current
            .as_ref()
            .filter(|_| candidate.owner != Owner::ReconfiguredRun)
        {
            let overlap_us = if candidate.owner == Owner::NewRun {
                context.get_hold_us()
            } else {
                0
            };
            if current.arrival.running_us > candidate.arrival.running_us + overlap_us {
                return refuse_other_encoder(candidate, context);
            }
            if !self.is_silent(
                current,
                current.interval_us + context.reorder_timeout_us,
                candidate,
                context,
            ) {
                return Decision::Wait;
            }
        }
        if !fragment.independent {
            return refuse_dependent(candidate, context);
        }
        Decision::Accept(Continuity::NewRun)
    }

    /// Whether another waiting fragment may have to be published before `candidate`.
    fn has_predecessor(&self, candidate: &Candidate, candidates: &[Candidate]) -> bool {
        let get_order = |candidate: &Candidate| {
            let current = self
                .current
                .as_ref()
                .filter(|_| candidate.owner == Owner::CurrentRun);
            let follows_jump =
                current.is_some_and(|current| !current.is_before(&candidate.fragment));
            (follows_jump, candidate.fragment.start_us)
        };
        candidates.iter().any(|other| {
            let is_related = other.owner == candidate.owner
                || (candidate.owner == Owner::CurrentRun
                    && !matches!(other.owner, Owner::OtherRun(_) | Owner::UnknownRun));
            is_related && get_order(other) < get_order(candidate)
        })
    }

    /// Whether `run` has not advanced for `timeout_us`, or for longer if an open request could
    /// still deliver a fragment that precedes `candidate`.
    fn is_silent(
        &self,
        run: &Run,
        timeout_us: i64,
        candidate: &Candidate,
        context: &Context,
    ) -> bool {
        let own_number = self.requests[&candidate.request_id].path_number;
        let has_open_request = self.requests.values().any(|request| match request.run_id {
            Some(id) => id == run.id,
            None => {
                request.waiting.is_none()
                    && (run.path_number..own_number).contains(&request.path_number)
            }
        });
        let minimum_us = if has_open_request {
            PREDECESSOR_TIMEOUT_US
        } else {
            0
        };
        context.now.running_us - run.advanced_at_us >= timeout_us.max(minimum_us)
    }

    fn has_advanced_since(&self, running_us: i64) -> bool {
        self.current
            .as_ref()
            .is_some_and(|run| !run.is_restored && run.advanced_at_us >= running_us)
    }
}

fn refuse_other_encoder(candidate: &Candidate, context: &Context) -> Decision {
    let mismatch = (context.check_media)(&candidate.init, candidate.fragment.duration_us());
    Decision::Refuse(mismatch.err().unwrap_or_else(|| {
        FailureReason::OtherEncoder.with_message(format!(
            "{} is from another encoder run than the one that is published; give each encoder its own gateway",
            describe_fragment(candidate, context)
        ))
    }))
}

fn refuse_late(candidate: &Candidate, context: &Context) -> Decision {
    let fragment = describe_fragment(candidate, context);
    Decision::Refuse(
        FailureReason::Late
            .with_message(format!("{fragment} arrived after later media was accepted")),
    )
}

fn refuse_dependent(candidate: &Candidate, context: &Context) -> Decision {
    let fragment = describe_fragment(candidate, context);
    Decision::Refuse(FailureReason::MissingKeyFrame.with_message(format!(
        "{fragment} has no key frame, and the media before it is missing"
    )))
}

pub(super) fn describe_fragment(candidate: &Candidate, context: &Context) -> String {
    format!(
        "the fragment of track {:?} at {:.3} s",
        context.track,
        candidate.fragment.start_us as f64 / 1e6
    )
}
