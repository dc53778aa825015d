//! Takes a track's waiting fragments through attribution, ordering, placement and assembly.

use super::{
    Context, PartSource, RequestId,
    assembly::{Assembler, PlacedFragment},
    attribution::{Announcement, Candidate, TrackInput},
    ordering::{Continuity, Decision, describe_fragment},
    placement::{Break, Destination, Peer, Placement},
    run::TIMESTAMP_TOLERANCE_US,
    session::{Anchor, EncoderClock, Session, Timing},
};
use crate::health::{Failure, FailureReason};

/// Limits on the audio that waits for the first video segment to end.
const MAX_HELD_FRAGMENTS: usize = 1500;
const MAX_HELD_BYTES: usize = 1 << 20;

pub(super) struct Track {
    pub input: TrackInput,
    pub placement: Option<Placement>,
    pub assembler: Assembler,
    /// The time of the latest usable input.
    pub updated_at_us: i64,
    /// The running time at which the waiting fragments were last examined.
    pub resolved_at_us: i64,
    /// Audio cannot be aligned with the video before the segment duration is known.
    held_fragments: Vec<PlacedFragment>,
    /// The running time since which a fragment waits for its placement.
    break_since_us: Option<i64>,
    /// The running time since which the track continues in a session that is not the newest.
    superseded_since_us: Option<i64>,
}

impl Track {
    pub fn new(name: &str, announcement: Announcement) -> Self {
        Self {
            updated_at_us: announcement.arrival.wall_us,
            input: TrackInput::new(announcement),
            placement: None,
            assembler: Assembler::new(name),
            resolved_at_us: 0,
            held_fragments: Vec::new(),
            break_since_us: None,
            superseded_since_us: None,
        }
    }

    pub fn describe_peer(&self) -> Option<Peer> {
        let run = self.input.current.as_ref()?;
        Some(Peer {
            placement: self.placement?,
            is_video: run.init.is_video(),
            advanced_at_us: run.advanced_at_us,
            repeated_at: run.repeated_at,
            announced_at: self.input.announcement.arrival,
            restarted_at_us: self
                .input
                .other_runs
                .iter()
                .filter_map(|other| other.replaced_at_us)
                .max(),
            has_pending_init: self.input.announcement.is_pending
                || self.input.announcement.init != run.init,
            is_at_break: self.break_since_us.is_some(),
        })
    }

    /// Gives a verdict to one waiting fragment. Returns `false` if all of them have to wait.
    pub fn resolve_fragment(
        &mut self,
        timing: &mut Timing,
        only_request: Option<RequestId>,
        context: &Context,
    ) -> bool {
        let candidates = self.input.list_candidates(only_request, context);
        let break_since_us = self.break_since_us.unwrap_or(context.now.running_us);
        self.break_since_us.take_if(|_| only_request.is_none());
        for candidate in &candidates {
            let result = match self.input.decide_candidate(candidate, &candidates, context) {
                Decision::Wait => Ok(false),
                Decision::Accept(continuity) => {
                    self.place_candidate(timing, candidate, continuity, break_since_us, context)
                }
                Decision::Repeat(run_id, receipt) => {
                    if let Some(run) = self.input.current.as_mut().filter(|run| run.id == run_id) {
                        run.repeated_at = run.repeated_at.max(Some(candidate.arrival));
                    }
                    self.input.bind_request(candidate.request_id, run_id);
                    self.input.set_verdict(candidate.request_id, Ok(receipt));
                    Ok(true)
                }
                Decision::Refuse(failure) => Err(failure),
            };
            match result {
                Ok(false) => continue,
                Ok(true) => {}
                Err(failure) => self.input.refuse_candidate(candidate, failure, context),
            }
            return true;
        }
        false
    }

    /// Stops waiting for the video's segment duration.
    pub fn release_fragments(&mut self, timing: &mut Timing) {
        for placed in self.held_fragments.drain(..) {
            self.assembler.append_fragment(timing, placed);
        }
    }

    /// Accepts `candidate`, or returns `false` if that has to wait for the other tracks.
    fn place_candidate(
        &mut self,
        timing: &mut Timing,
        candidate: &Candidate,
        continuity: Continuity,
        held_since_us: i64,
        context: &Context,
    ) -> Result<bool, Failure> {
        if continuity == Continuity::Jump && self.may_be_published(timing, candidate, context) {
            return Err(FailureReason::Late.with_message(format!(
                "{} may have been published before the gateway's restart; repeat its segment from the start",
                describe_fragment(candidate, context)
            )));
        }
        let event = Break {
            candidate,
            continuity,
            previous: self.placement,
            announced_at_us: self.input.announcement.arrival.running_us,
            held_since_us,
        };
        let Some(destination) = self.choose_destination(timing, &event, context)? else {
            self.break_since_us = Some(held_since_us);
            return Ok(false);
        };
        let unchanged = self
            .placement
            .filter(|_| matches!(destination, Destination::Unchanged));
        let mut placement =
            unchanged.unwrap_or_else(|| create_placement(timing, candidate, destination));
        let (init, arrival) = (candidate.init.clone(), candidate.arrival);
        let fragment = candidate
            .fragment
            .clone()
            .shift_time(&init, placement.offset_us)?;
        let is_continuous = self.placement.is_some_and(|previous| {
            previous.session == placement.session
                && match continuity {
                    Continuity::Continuous => true,
                    Continuity::Jump => {
                        candidate.fragment.start_us + placement.offset_us == previous.end_us
                    }
                    Continuity::NewRun => false,
                }
        });
        let mut boundary_index = None;
        if is_continuous
            && let Some((index, time_us)) = self
                .assembler
                .find_extra_key_frame(timing, &fragment, &init)
        {
            let Some(is_boundary) = timing
                .get_session(placement.session)
                .vote_for_key_frame(time_us, context)
            else {
                return Ok(false);
            };
            boundary_index = is_boundary.then_some(index);
        }

        if let Destination::Shifted(offset_us) = destination
            && offset_us != 0
        {
            tracing::warn!(
                track = context.track,
                offset_us,
                "the track restarted alone: shifting its timestamps to those of the other tracks"
            );
        }
        placement.end_us = fragment.end_us;
        (self.placement, self.updated_at_us) = (Some(placement), context.now.wall_us);
        timing
            .get_session(placement.session)
            .record_arrival(fragment.end_us, arrival.wall_us);
        if let Some(run) = self
            .input
            .current
            .as_mut()
            .filter(|_| continuity == Continuity::Jump && unchanged.is_none())
        {
            run.clock = EncoderClock::new(candidate.fragment.end_us, arrival.wall_us);
        }
        let starts_request = !self.input.requests[&candidate.request_id].has_waited;
        let (run, receipt) = self.input.accept_candidate(candidate, context);
        let placed = PlacedFragment {
            fragment,
            init,
            id: candidate.get_id(),
            source: PartSource {
                run_id: run.id,
                first_run_id: run.first_id,
                run_start_us: run.first_start_us,
                path_number: run.path_number,
                session: placement.session,
                offset_us: placement.offset_us,
                ..PartSource::default()
            },
            receipt,
            received_at_us: run.arrival.wall_us,
            follows_break: !is_continuous,
            starts_request,
            boundary_index,
        };
        if placed.follows_break {
            self.release_fragments(timing);
        }
        self.held_fragments.push(placed);
        if !self.needs_video_boundary(timing, context) {
            self.release_fragments(timing);
        }
        Ok(true)
    }

    /// Whether `candidate` is older than this process, and in the segment whose parts the previous
    /// process may have published after its last checkpoint.
    fn may_be_published(&self, timing: &Timing, candidate: &Candidate, context: &Context) -> bool {
        let (Some(cursor), Some(placement), Some(run)) =
            (self.assembler.cursor, self.placement, &self.input.current)
        else {
            return false;
        };
        let segment_start_us = if cursor.last {
            cursor.end_us
        } else {
            cursor.segment_start_us
        };
        let segment_end_us = segment_start_us + timing.get_durations_or_default().nominal_us;
        let started_at_us = context.now.wall_us - context.now.running_us;
        cursor.is_uncertain
            && (cursor.end_us..segment_end_us - TIMESTAMP_TOLERANCE_US)
                .contains(&(candidate.fragment.start_us + placement.offset_us))
            && candidate.fragment.end_us <= run.clock.estimate_media_time(started_at_us)
    }

    fn choose_destination(
        &mut self,
        timing: &Timing,
        event: &Break,
        context: &Context,
    ) -> Result<Option<Destination>, Failure> {
        let (newest, candidate) = (timing.get_newest_session(), event.candidate);
        let is_superseded = self
            .placement
            .is_some_and(|placement| Some(placement.session) != newest.map(|session| session.id));
        self.superseded_since_us.take_if(|_| !is_superseded);
        let mut stays_in_session = event.continuity == Continuity::Continuous;
        if is_superseded && stays_in_session {
            // The end of a run can arrive late. A track that goes on has not restarted with the others.
            let since_us = *self
                .superseded_since_us
                .get_or_insert(candidate.arrival.running_us);
            stays_in_session = !candidate.fragment.independent
                || candidate.arrival.running_us - since_us < context.get_hold_us();
        }
        if is_superseded
            && event.continuity == Continuity::Jump
            && self.input.announcement.is_pending
            && candidate.arrival.running_us - event.announced_at_us <= context.get_hold_us()
        {
            return Err(FailureReason::Late.with_message(format!(
                "{} arrived after the encoder's restart",
                describe_fragment(candidate, context)
            )));
        }
        Ok(if stays_in_session {
            Some(Destination::Unchanged)
        } else {
            event.choose_destination(newest, context)
        })
    }

    fn needs_video_boundary(&self, timing: &Timing, context: &Context) -> bool {
        let fragments = &self.held_fragments;
        context.has_video
            && timing.get_durations().is_none()
            && fragments.iter().all(|placed| !placed.init.is_video())
            && fragments.len() < MAX_HELD_FRAGMENTS
            && fragments
                .iter()
                .map(|placed| placed.fragment.bytes.len())
                .sum::<usize>()
                < MAX_HELD_BYTES
    }
}

fn create_placement(
    timing: &mut Timing,
    candidate: &Candidate,
    destination: Destination,
) -> Placement {
    let start_us = candidate.fragment.start_us;
    let (session, offset_us) = match (destination, timing.get_newest_session()) {
        (Destination::Shifted(offset_us), Some(session)) => (session.id, offset_us),
        _ => {
            let id = timing.allocate_period();
            let anchor = Anchor {
                segment: 0,
                start_us,
                is_video: candidate.init.is_video(),
            };
            timing
                .sessions
                .insert(id, Session::new(id, anchor, candidate.arrival));
            (id, 0)
        }
    };
    Placement {
        session,
        offset_us,
        end_us: start_us + offset_us,
        break_start_us: start_us,
        break_at_us: candidate.arrival.running_us,
    }
}
