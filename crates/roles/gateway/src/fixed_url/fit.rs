//! How a request relates to each sender of its track, by its decode time, its samples, its numbers
//! and its time of arrival.

use bytes::Bytes;
use livetier_cmaf::{CmafError, Fragment, FragmentReader, InitSection};

use super::{
    clock::{Arrival, JITTER_US},
    state::{Id, Sender, State},
    timeline::{Numbering, Position, Relation},
};

/// Timestamps and numbers that put a request further into its run than this count from something else.
const MAX_AGE_US: i64 = 60_000_000;
const MAX_SKIPPED_SEGMENTS: u64 = 1000;

/// A request that is open, or can still contest another.
#[derive(Debug, Default)]
pub(super) struct Request {
    pub track: Option<String>,
    pub segment_number: Option<u64>,
    /// The arrival of the fragment to assign, on the listening clock and on the cluster clock.
    pub arrived_us: i64,
    pub arrived_at_us: i64,
    /// That fragment, once a section has read it.
    pub position: Option<Position>,
    /// How much earlier the least delayed of the following fragments has arrived, and the media time up to it.
    pub lead_us: i64,
    pub burst_us: i64,
    /// The end of its newest fragment.
    pub received_end_us: i64,
    /// How much less delayed the requests are that wait behind it, or its own refused copy.
    pub backlog_us: i64,
    /// How long the senders that it fits have run, at least.
    pub known_age_us: i64,
    /// Later media has followed it in real time.
    pub is_paced: bool,
    /// The senders for which it is on time, and those for which another waiting request is.
    pub punctual_senders: Vec<Id>,
    pub busy_senders: Vec<Id>,
    /// What its refusal adds to the `drift_count` of each sender.
    pub drifting_senders: Vec<(Id, u32)>,
    /// A sender has had its samples.
    pub is_repetition: bool,
    /// One of `candidates` has sent media, or may have.
    pub fits_media: bool,
    /// The senders that can have sent it, as of the latest attempt to assign it.
    pub candidates: Vec<Id>,
    pub sender: Option<Id>,
    /// The assigned fragment is not recorded yet.
    pub is_starting: bool,
    pub is_waiting: bool,
    pub is_closed: bool,
}

/// How a request relates to a sender that has sent media, or may have.
pub(super) struct Fit<'a> {
    pub id: Id,
    pub sender: &'a Sender,
    pub position: Position,
    pub relation: Relation,
    pub numbering: Numbering,
    /// How much later than the sender's fastest request this one is.
    pub delay_us: i64,
    /// The sender cannot have produced the fragment yet.
    pub is_early: bool,
    pub is_expired: bool,
    /// Unlike `delay_us`, this ignores the delays of refused requests.
    pub is_on_schedule: bool,
}

/// Returns the first fragment that `bytes` gives with `init`, or `None` if it has no samples.
pub(super) fn read_fragment(
    bytes: &Bytes,
    init: &InitSection,
) -> Result<Option<Fragment>, CmafError> {
    let fragments = FragmentReader::default().read_fragments(bytes.clone(), init)?;
    Ok(fragments.into_iter().next())
}

impl Request {
    pub fn get_position(&self) -> Position {
        self.position.unwrap_or_default()
    }

    pub fn get_arrival(&self) -> Arrival {
        Arrival {
            at_us: self.arrived_at_us + self.burst_us - self.lead_us,
            end_us: self.get_position().end_us + self.burst_us,
        }
    }

    /// Returns the arrival without the delay that the requests behind this one show.
    pub fn get_earliest_arrival(&self) -> Arrival {
        let mut arrival = self.get_arrival();
        arrival.at_us -= self.backlog_us;
        arrival
    }

    /// Records a later fragment of the request. The first one of a whole segment seems late by itself.
    pub fn record_arrival(&mut self, arrival: Arrival) {
        let lead_us = -arrival.measure_delay_us(self.get_arrival());
        self.is_paced |=
            lead_us.abs() <= JITTER_US && arrival.at_us - self.arrived_at_us > JITTER_US;
        if lead_us > 0 {
            self.lead_us += lead_us;
            self.burst_us = arrival.end_us - self.get_position().end_us;
        }
    }

    /// Returns how much media has arrived at once at the request's start.
    pub fn get_duration_us(&self) -> i64 {
        self.get_position().get_duration_us() + self.lead_us
    }

    /// Returns how much media the request's run has produced before it, or 0 if nothing shows that.
    pub fn estimate_age_us(&self) -> i64 {
        let position = self.get_position();
        let counted_us = (position.sequence_number - 1) * position.get_duration_us();
        let mut ages_us = [position.start_us, counted_us].into_iter();
        let age_us = ages_us.find(|age_us| (0..=MAX_AGE_US).contains(age_us));
        if counted_us == 0 {
            0
        } else {
            age_us.unwrap_or(self.known_age_us)
        }
    }

    /// Returns how long after the section of `sender` the request's run began, if it is on time. An
    /// encoder sends its section while it produces its first fragment, and one with epoch timestamps
    /// first waits for a segment boundary. All of that counts as 0.
    pub fn measure_start_delay_us(&self, sender: &Sender, state: &State) -> i64 {
        let (position, age_us) = (self.get_position(), self.estimate_age_us());
        let delay_us = self.arrived_at_us - self.get_duration_us() - age_us - sender.opened_at_us;
        let (mut min_us, mut max_us) = (-self.get_duration_us() * i64::from(age_us == 0), 0);
        if position.has_epoch_time() {
            // The age comes from a count of fragments, whose durations vary.
            (min_us, max_us) = (min_us - age_us / 4, state.target_duration_us + age_us / 4);
        }
        delay_us - delay_us.clamp(min_us, max_us)
    }

    /// Whether the request follows `earlier` as the next ones of a live encoder do.
    pub fn follows_in_real_time(&self, earlier: &Self) -> bool {
        let delay_us = self.get_arrival().measure_delay_us(earlier.get_arrival());
        self.arrived_at_us - earlier.arrived_at_us > JITTER_US && delay_us.abs() <= JITTER_US
    }
}

impl<'a> Fit<'a> {
    /// Returns `None` if the section of `sender` cannot read the fragment `bytes`.
    pub fn new(
        state: &State,
        (id, sender): (Id, &'a Sender),
        request: &Request,
        bytes: &Bytes,
        is_synchronized: bool,
    ) -> Option<Self> {
        let (timeline, mut position) = (&sender.timeline, request.get_position());
        if let Some(init) = sender.get_init() {
            let fragment = read_fragment(bytes, init).ok()??;
            let fragment = (fragment.extend_wrapped_time(init, timeline.last.end_us)).ok()?;
            (position.start_us, position.end_us) = (fragment.start_us, fragment.end_us);
        }
        let mut arrival = request.get_arrival();
        arrival.end_us += position.end_us - request.get_position().end_us;
        // Of a sender whose requests no section could read, only the latest number is known.
        let is_passed = sender.clock.is_none()
            && position.segment_number.is_some()
            && position.segment_number <= timeline.last.segment_number;
        let relation = match timeline.classify_fragment(&position, state.get_expiry_us()) {
            Relation::Fills if Some(position.start_us) < sender.section_start_us => {
                Relation::Conflicts
            }
            _ if is_passed => Relation::Conflicts,
            relation => relation,
        };
        let clock = sender.clock.as_ref();
        let delay_us = match clock {
            Some(clock) => clock.measure_delay_us(arrival),
            None => {
                let numbers = position.segment_number.zip(timeline.last.segment_number);
                let count = numbers.map_or(1, |(own, last)| {
                    own.saturating_sub(last).min(MAX_SKIPPED_SEGMENTS)
                });
                (request.arrived_us - sender.sent_us - count as i64 * state.get_wait_us()).max(0)
            }
        };
        let may_be_burst = clock.is_some_and(|clock| {
            !clock.is_steady
                && (sender.section.is_some() || request.arrived_us - sender.sent_us <= JITTER_US)
                && position.start_us - clock.latest.end_us <= state.get_expiry_us()
        });
        // An encoder that has restarted counts its fragments from the beginning.
        let is_renumbered = |refused: &Position| {
            refused.start_us < position.start_us
                && (1..=refused.sequence_number).contains(&position.sequence_number)
        };
        let numbering = match sender.refusals.iter().take(4).all(is_renumbered) {
            true if timeline.is_empty()
                && !sender.refusals.is_empty()
                && request.measure_start_delay_us(sender, state) > state.get_wait_us() =>
            {
                Numbering::Contradictory
            }
            // Only the first fragment of each refused request is known, which predicts little.
            _ => match timeline.compare_numbers(&position) {
                Numbering::Irregular | Numbering::Foreign if sender.section.is_none() => {
                    Numbering::Consistent
                }
                numbering => numbering,
            },
        };
        // After a restart without the origins, the gateway does not know for how long it was down.
        let has_clock = sender.is_observed || is_synchronized;

        let track_sent_us = state.get_track_sent_us(&sender.track);
        let now_us = state.now_us.min(request.arrived_us + state.get_wait_us());
        let silence_us = now_us - sender.sent_us;
        let waited_us = (request.arrived_us - track_sent_us).clamp(0, state.get_wait_us())
            + (now_us - request.arrived_us.max(track_sent_us)).max(0);
        let idle_us = sender.idle_us
            + waited_us * i64::from(delay_us > JITTER_US && !request.busy_senders.contains(&id));
        let has_successor = (state.list_senders(&sender.track)).any(|(other_id, other)| {
            other_id != id
                && other.sent_us + JITTER_US > sender.sent_us
                && !(other.is_unused() && other.has_section_of(sender))
        });
        let is_expired = has_successor
            && !state.has_manifest_after(sender, request.arrived_us - state.get_wait_us())
            && idle_us.max(silence_us.min(delay_us)) > state.get_expiry_us();
        Some(Self {
            id,
            sender,
            position,
            relation,
            numbering,
            delay_us,
            is_early: delay_us < -JITTER_US && !may_be_burst && has_clock,
            is_expired: is_expired || sender.is_stopped,
            is_on_schedule: clock.is_some_and(|clock| clock.is_on_schedule(arrival)),
        })
    }

    /// Whether the sender has had no samples for the time of the request.
    pub fn is_lacking(&self) -> bool {
        !matches!(self.relation, Relation::Repeats | Relation::Conflicts)
    }

    /// Whether the request can be the sender's, unless it is too early for that.
    pub fn is_possible(&self) -> bool {
        self.is_lacking() && self.numbering == Numbering::Consistent && !self.is_expired
    }

    pub fn is_punctual(&self) -> bool {
        self.delay_us.abs() <= JITTER_US
    }

    /// Whether the request is faster than its sender has been, and skips media. A burst arrives in order.
    pub fn is_ahead(&self) -> bool {
        self.delay_us < -JITTER_US && self.relation == Relation::Skips && self.sender.run.is_some()
    }

    /// Whether the request is a little too early for a sender whose latest ones were refused.
    pub fn is_slightly_early(&self) -> bool {
        self.sender.is_refused() && (-2 * JITTER_US..-JITTER_US).contains(&self.delay_us)
    }

    pub fn is_late(&self) -> bool {
        self.delay_us > JITTER_US
    }

    /// Returns the media time between the sender's end and the fragment.
    pub fn get_skip_us(&self) -> i64 {
        self.position.start_us - self.sender.timeline.last.end_us
    }

    /// Whether the request's number follows that of the sender's latest one. `start_ticks` is the
    /// fragment's decode time, which some encoders use as the number.
    pub fn has_next_number(&self, start_ticks: i64) -> bool {
        let (own, last) = (self.position, self.sender.timeline.last);
        match own.segment_number.zip(last.segment_number) {
            _ if own.has_epoch_time()
                && (1..last.sequence_number).contains(&own.sequence_number) =>
            {
                false
            }
            Some((number, previous)) if number == start_ticks.unsigned_abs() => number > previous,
            Some((number, previous)) => Some(number) == previous.checked_add(1),
            None => own.sequence_number == last.sequence_number + 1,
        }
    }
}
