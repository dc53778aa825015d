//! Decides what follows a step of the timestamps in a track of a named run.
//!
//! The track waits for the others. If one of them continues, the track is shifted so that it continues
//! too. Otherwise the run begins a period, which the other tracks join. A source's decode times only
//! rise, so a period that steps back is a new source: the run's next generation.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use livetier_sequencer::sources::EncoderPosition;
use serde::{Deserialize, Serialize};

use super::{
    clock::TimeShift,
    position::{Direction, Numbers, Order, Placement, Position, Succession},
    sources::derive_source_id,
    types::Context,
};

/// The origins' sources are searched for this many generations after the newest known one.
const MAX_UNKNOWN_GENERATIONS: i32 = 4096;
const MAX_EARLIER_SPANS: usize = 16;
/// Tracks that step together do so within this much media.
const MAX_STEP_DISTANCE_US: i64 = 1_000_000;
/// A step waits for the other tracks for this long and a target duration.
const STEP_TIMEOUT_US: i64 = 1_500_000;
/// Covers the conversion of a shift between timescales.
const ROUNDING_US: i64 = 1000;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Generations {
    newest: i32,
    /// Negative if media from before a step back has arrived after that which follows it.
    oldest: i32,
    /// The generation of a track that has had no fragment.
    initial: i32,
    period: Period,
    tracks: BTreeMap<String, TrackTimeline>,
    /// A generation has begun without a rising number.
    pub has_restarted_numbers: bool,
    #[serde(skip)]
    is_changed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Period {
    index: u32,
    /// Added to a decode time, it gives a time that has no step since the run's start.
    offset_us: i64,
    /// The end of the previous period, in its own decode times.
    previous_end_us: i64,
    previous_generation: i32,
    start_us: i64,
    /// The difference between arrival and decode time at its start.
    delay_us: i64,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct TrackTimeline {
    #[serde(flatten)]
    span: Span,
    /// For delayed requests, oldest first.
    earlier_spans: Vec<Span>,
    period: Period,
    position: Option<Position>,
    /// The track's first fragment, while a step back may precede it unnoticed.
    first_position: Option<EncoderPosition>,
    /// The first of the fragments that wait for a decision.
    #[serde(skip)]
    step: Option<Step>,
}

/// The media of a track between two steps.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Span {
    #[serde(rename = "current")]
    pub generation: i32,
    /// Added to the encoder's decode times.
    pub shift_us: i64,
    /// The numbers and the encoder's decode time at its start, and at its end once it has ended.
    first: (Numbers, i64),
    last: (Numbers, i64),
}

#[derive(Clone, Copy)]
struct Step {
    /// See [`Order::get_key`].
    key: (Option<u64>, u32, i64),
    direction: Direction,
    /// The running time at which it began to wait.
    since_us: i64,
    /// The least [`Order::delay_us`] of the waiting requests.
    delay_us: i64,
}

enum Resolution {
    /// The time before the fragment is a hole, which other tracks have passed.
    Continue,
    Shift,
    BeginPeriod,
    JoinPeriod,
}

impl Generations {
    pub fn get_newest(&self) -> i32 {
        self.newest
    }

    pub fn list_numbers(&self) -> RangeInclusive<i32> {
        self.oldest..=self.newest
    }

    /// Handles a fragment of `track` that belongs to `generation + change`. Returns the generations that
    /// are off by `change`: if the track still counts from `generation`, the later ones are too.
    pub fn renumber_generations(
        &mut self,
        track: &str,
        generation: i32,
        change: i32,
    ) -> RangeInclusive<i32> {
        let is_counted = self.tracks.get(track).is_some_and(|track| {
            (track.earlier_spans.iter().chain([&track.span]))
                .any(|span| span.generation == generation)
        });
        let last = if is_counted { self.newest } else { generation };
        if is_counted {
            let numbers = self.tracks.values_mut().flat_map(|track| {
                let spans = track.earlier_spans.iter_mut().chain([&mut track.span]);
                (spans.map(|span| &mut span.generation))
                    .chain([&mut track.period.previous_generation])
            });
            let own = [
                &mut self.newest,
                &mut self.initial,
                &mut self.period.previous_generation,
            ];
            for number in numbers.chain(own).filter(|number| **number >= generation) {
                *number += change;
            }
        }
        self.oldest = self.oldest.min(generation + change);
        self.newest = self.newest.max(generation + change);
        generation..=last
    }

    /// Gives the track `name` the shift that its recording has, unless it has had a fragment.
    pub fn restore_shift(&mut self, name: &str, shift_us: i64) {
        let span = Span {
            shift_us,
            ..self.get_span(name)
        };
        if shift_us != 0 && !self.tracks.contains_key(name) {
            self.tracks.entry(name.into()).or_default().span = span;
        }
    }

    pub fn get_span(&self, track: &str) -> Span {
        let initial = Span {
            generation: self.initial,
            ..Span::default()
        };
        self.tracks.get(track).map_or(initial, |track| track.span)
    }

    /// Returns the decode time, without the track's shift, near which its next fragment is expected.
    pub fn find_expected_us(&self, track: &str) -> Option<i64> {
        let track = self.tracks.get(track)?;
        Some(track.position?.start_us - track.span.shift_us)
    }

    /// Continues with the newest generation among the origins' `sources` of the run `name`, if an
    /// old or empty disk lacks it. Returns whether it does.
    pub fn restore_newest(&mut self, name: &str, sources: &[String]) -> bool {
        let sources = BTreeSet::from_iter(sources);
        let count = if sources.is_empty() {
            0
        } else {
            MAX_UNKNOWN_GENERATIONS
        };
        let mut unknown = self.newest + 1..=self.newest + count;
        let newest =
            unknown.rfind(|&generation| sources.contains(&format_source(name, generation)));
        if let Some(newest) = newest {
            *self = Self {
                newest,
                oldest: self.oldest,
                initial: newest,
                ..Self::default()
            };
        }
        newest.is_some()
    }

    /// Returns the span of a fragment of the track `name`, or `None` while the fragment must wait.
    pub fn assign_fragment(
        &mut self,
        name: &str,
        order: &Order,
        placement: Placement,
        context: &Context,
    ) -> Option<Span> {
        let Some(position) = self.tracks.get(name).and_then(|track| track.position) else {
            return self.add_track(name, order, context);
        };
        let (period, track) = (self.period, self.tracks.get_mut(name)?);
        let succession = position.find_succession(order, placement);
        let key = order.get_key();
        let waiting = track.step.take_if(|step| step.key == key);
        if succession != Succession::NextFragment
            && let Some(generation) = track.prepend_span(order)
        {
            (self.oldest, self.is_changed) = (self.oldest.min(generation), true);
        }
        if succession != Succession::NextFragment
            && (order.start_us - position.end_us).abs() > ROUNDING_US
            && let Some(span) = track.find_earlier_span(order)
        {
            return Some(span);
        }
        // A track that has had no step must stay with the others, once it has passed the end of its
        // period, or if it has begun with the times of theirs.
        let excess_us = order.start_us - period.previous_end_us;
        let has_new_times = -excess_us > context.get_max_track_distance_us()
            && (order.delay_us - period.delay_us).abs() <= context.get_target_duration_us();
        let is_left_behind = track.period != period
            && placement == Placement::Newest
            && order.is_independent
            && order.start_us > position.start_us
            && track.step.is_none_or(|step| step.key <= key)
            && (excess_us > MAX_STEP_DISTANCE_US || has_new_times);
        let follows_jump = (track.step).is_some_and(|step| {
            step.direction == Direction::Forward && step.key < key && step.key.2 < key.2
        });
        // The gateway may not have the samples that would show its own step.
        let follows_step_back = matches!(placement, Placement::Behind { .. })
            && (track.step).is_some_and(|step| {
                step.direction == Direction::Back
                    && step.key < key
                    && (step.key.2..step.key.2 + context.get_max_track_distance_us())
                        .contains(&key.2)
            });
        // It may precede a jump forward.
        let is_overtaken = (track.first_position).is_some_and(|first| {
            order
                .to_position(track.span.shift_us)
                .is_overtaken_by(&first)
        });
        let Some((direction, succession)) = (position.find_step(order, placement, context))
            .filter(|&(_, succession)| succession > Succession::Unproven || !is_overtaken)
            .or(follows_jump.then_some((Direction::Forward, Succession::Later)))
            .or(follows_step_back.then_some((Direction::Back, Succession::Unproven)))
            .or(is_left_behind.then_some((Direction::Forward, Succession::NextFragment)))
        else {
            self.is_changed |= track.record_fragment(order, context);
            return Some(track.span);
        };
        let mut step = waiting.unwrap_or(Step::new(order, direction, context));
        step.delay_us = step.delay_us.min(order.delay_us);
        if let Some(earlier) = &mut track.step
            && succession != Succession::NextFragment
            && earlier.key < key
        {
            earlier.delay_us = earlier.delay_us.min(order.delay_us);
            return None;
        }
        step.since_us = track.step.map_or(step.since_us, |other| other.since_us);
        track.step = Some(step);
        let resolution = self.resolve_step(name, (&position, &step), succession, context)?;
        Some(self.apply_resolution(name, resolution, (&position, &step), order, context))
    }

    pub fn shift_times(&mut self, shift: TimeShift) {
        for track in self.tracks.values_mut() {
            (track.position.iter_mut()).for_each(|position| position.shift_times(shift));
            (track.first_position.iter_mut())
                .for_each(|first| shift.apply_to(&mut first.arrived_at_us));
            track.step = None;
        }
    }

    /// Returns whether the value must be stored again.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_changed)
    }

    /// A track starts in the newest period, unless its first fragment is at the end of the previous one.
    /// That fragment waits for earlier ones of the same burst, which may precede a step, and for a step of
    /// the other tracks that it follows.
    fn add_track(&mut self, name: &str, order: &Order, context: &Context) -> Option<Span> {
        let (period, span) = (self.period, self.get_span(name));
        let mut steps = self
            .tracks
            .values()
            .filter_map(|other| other.position.zip(other.step));
        if steps.any(|(own, step)| {
            order.start_us.abs_diff(step.key.2) < order.start_us.abs_diff(own.end_us)
        }) {
            return None;
        }
        let max_distance_us = context.get_max_track_distance_us();
        let is_distant = |own: Position| {
            !(own.first_us - max_distance_us..=own.end_us + max_distance_us)
                .contains(&order.start_us)
                && (order.delay_us - own.get_delay_us()).abs() > max_distance_us
        };
        let mut positions = self
            .tracks
            .values()
            .filter_map(|other| other.position)
            .peekable();
        let has_other_times = positions.peek().is_some() && positions.all(is_distant);
        let fits_previous_period = self.tracks.values().any(|other| {
            other.period == period
                && other.position.is_some_and(is_distant)
                && other.earlier_spans.last().is_some_and(|earlier| {
                    earlier.first.1 + earlier.shift_us - max_distance_us <= order.start_us
                })
        });
        let track = self.tracks.entry(name.into()).or_insert(TrackTimeline {
            span,
            ..TrackTimeline::default()
        });
        let step = Step::new(order, Direction::Forward, context);
        let first = *track.step.get_or_insert(step);
        if step.key < first.key {
            track.step = Some(Step {
                since_us: first.since_us,
                ..step
            });
        }
        let waited_us = context.running_us - first.since_us;
        let is_reordered = waited_us >= context.settings.reorder_timeout_us;
        if order.sequence_number > 1 && (step.key > first.key || !is_reordered) {
            return None;
        }
        let previous = Span {
            generation: period.previous_generation,
            last: (Numbers::default(), period.previous_end_us),
            ..Span::default()
        };
        let distance_us = order.start_us.abs_diff(period.previous_end_us);
        let is_late = order.start_us < period.previous_end_us
            && distance_us < order.start_us.abs_diff(period.start_us)
            && (distance_us < max_distance_us as u64 || fits_previous_period);
        if has_other_times
            && !is_late
            && waited_us < context.get_target_duration_us() + STEP_TIMEOUT_US
        {
            return None;
        }
        (track.span, track.period) = match period.index > 0 && is_late {
            true => (previous, Period::default()),
            false => {
                track
                    .earlier_spans
                    .extend((period.index > 0).then_some(previous));
                track.first_position =
                    (period.index == 0).then(|| order.to_position(span.shift_us));
                let first = (order.get_numbers(), order.start_us - span.shift_us);
                (
                    Span {
                        generation: self.newest,
                        shift_us: span.shift_us,
                        first,
                        ..Span::default()
                    },
                    period,
                )
            }
        };
        (track.position, track.step) = (Some(Position::new(order)), None);
        // Without a stored position, a restart would miss a step between the spool and the next fragment.
        self.is_changed = true;
        Some(track.span)
    }

    fn resolve_step(
        &self,
        name: &str,
        (position, step): (&Position, &Step),
        succession: Succession,
        context: &Context,
    ) -> Option<Resolution> {
        let (track, max_distance_us) = (&self.tracks[name], context.get_max_track_distance_us());
        let (waited_us, is_forward) = (
            context.running_us - step.since_us,
            step.direction == Direction::Forward,
        );
        let is_overdue = waited_us >= context.get_target_duration_us() + STEP_TIMEOUT_US;
        let is_reordered = waited_us >= context.settings.reorder_timeout_us;
        let others = self.tracks.iter().filter_map(|(other_name, other)| {
            let own = other.position.filter(|_| other_name != name)?;
            (own.arrived_at_us >= position.arrived_at_us - max_distance_us).then_some((other, own))
        });
        let mut peers = (others.clone()).filter(|(other, _)| other.period == self.period);
        let is_behind = track.period != self.period;
        let has_reached =
            |(_, own): (_, Position)| own.get_delay_us() - step.delay_us <= max_distance_us;
        if is_forward
            && !is_behind
            && (others.clone().next().is_none() || peers.clone().any(has_reached))
        {
            return Some(Resolution::Continue);
        }
        let is_ordered = match succession {
            Succession::NextFragment => true,
            // The numbers of a later request show on which side of the step it belongs.
            Succession::NextSegment | Succession::Later => is_reordered,
            Succession::Unproven => is_overdue,
        };
        let is_common = others.clone().all(|(other, own)| {
            let has_begun_after = !is_forward
                && is_reordered
                && own.first_us >= step.key.2 - MAX_STEP_DISTANCE_US
                && own.end_us < position.end_us - max_distance_us;
            other.period == self.period
                && (has_begun_after
                    || (other.step.is_some()
                        && (own.end_us - position.end_us).abs() <= max_distance_us))
        });
        // The period takes the encoder's own times from the track that has kept them.
        let has_least_shift = (peers.clone())
            .all(|(other, _)| other.span.shift_us.abs() >= track.span.shift_us.abs());
        let step_us = step.key.2 + position.compute_seamless_shift_us(step.key.2, step.delay_us);
        if !is_ordered {
            None
        } else if is_behind {
            Some(Resolution::JoinPeriod)
        } else if is_common {
            (has_least_shift || is_overdue).then_some(Resolution::BeginPeriod)
        } else if peers.any(|(_, own)| own.end_us > step_us + MAX_STEP_DISTANCE_US) {
            // The backlog of the others may still reach a time that lies ahead.
            (is_overdue || (is_reordered && !is_forward)).then_some(Resolution::Shift)
        } else {
            is_overdue.then_some(Resolution::BeginPeriod)
        }
    }

    fn apply_resolution(
        &mut self,
        name: &str,
        resolution: Resolution,
        (position, step): (&Position, &Step),
        order: &Order,
        context: &Context,
    ) -> Span {
        let track = &self.tracks[name];
        let (old_us, mut generation) = (track.span.shift_us, track.span.generation);
        let seamless_us =
            old_us + position.compute_seamless_shift_us(order.start_us, step.delay_us);
        // Tracks with one clock must get exactly the same shift, whatever the jitter of their arrivals.
        let find_shift = |ideal_us: i64, min_us: i64, tolerance_us: i64| {
            let shifts_us = self.tracks.values().map(|other| other.span.shift_us);
            (shifts_us.chain([0]))
                .filter(|&shift_us| {
                    shift_us >= min_us && (shift_us - ideal_us).abs() <= tolerance_us
                })
                .min_by_key(|shift_us| (shift_us - ideal_us).abs())
        };
        let contiguous_us = old_us + position.end_us - order.start_us - ROUNDING_US;
        let shift_us = match resolution {
            Resolution::Continue => old_us,
            Resolution::Shift => {
                find_shift(seamless_us, contiguous_us, MAX_STEP_DISTANCE_US).unwrap_or(seamless_us)
            }
            Resolution::JoinPeriod => {
                let min_us = match std::mem::replace(&mut generation, self.newest) == self.newest {
                    true => contiguous_us,
                    false => old_us - order.start_us,
                };
                let ideal_us = seamless_us - (self.period.offset_us - track.period.offset_us);
                let punctual_us = old_us + step.delay_us - self.period.delay_us;
                // A stall can falsify the arrival times, so a track that fits the period's start needs none.
                let (fitting_us, tolerance_us) = (
                    old_us + self.period.start_us - order.start_us,
                    context.get_max_track_distance_us(),
                );
                (find_shift(fitting_us, min_us, tolerance_us))
                    .or(find_shift(
                        punctual_us,
                        min_us,
                        context.get_target_duration_us(),
                    ))
                    .or(find_shift(ideal_us, min_us, tolerance_us))
                    .unwrap_or(ideal_us.max(min_us))
            }
            Resolution::BeginPeriod => {
                let is_back = step.direction == Direction::Back;
                let shift_us = if is_back { 0 } else { old_us };
                self.newest += i32::from(is_back);
                generation = self.newest;
                self.period = Period {
                    index: self.period.index + 1,
                    offset_us: self.period.offset_us + seamless_us - shift_us,
                    // The requests just before the step may be missing.
                    previous_end_us: order.start_us + seamless_us - old_us,
                    previous_generation: track.span.generation,
                    start_us: order.start_us - old_us + shift_us,
                    delay_us: step.delay_us + old_us - shift_us,
                };
                shift_us
            }
        };
        let track = self.tracks.get_mut(name).expect("it has had a fragment");
        self.has_restarted_numbers |= generation != track.span.generation
            && order.start_us <= position.start_us
            && order.get_numbers() <= position.get_numbers();
        if (generation, shift_us) != (track.span.generation, old_us) {
            track.earlier_spans.push(Span {
                last: (position.get_numbers(), position.end_us - old_us),
                ..track.span
            });
            if track.earlier_spans.len() > MAX_EARLIER_SPANS {
                track.earlier_spans.remove(0);
            }
            track.span = Span {
                generation,
                shift_us,
                first: match order.get_numbers() >= position.get_numbers() {
                    true => (order.get_numbers(), order.start_us - old_us),
                    false => Default::default(),
                },
                last: Default::default(),
            };
            track.position = Some(Position::new(&order.shift_times(shift_us - old_us)));
        } else {
            track.record_fragment(order, context);
        }
        (track.period, track.step, self.is_changed) = (self.period, None, true);
        track.span
    }
}

impl Step {
    fn new(order: &Order, direction: Direction, context: &Context) -> Self {
        Self {
            key: order.get_key(),
            direction,
            since_us: context.running_us,
            delay_us: order.delay_us,
        }
    }
}

impl TrackTimeline {
    /// Adds a span before all others, and returns its generation, if `order` shows that the timestamps went
    /// back before the track's first fragment.
    fn prepend_span(&mut self, order: &Order) -> Option<i32> {
        let position = order.to_position(self.span.shift_us);
        (self.first_position).take_if(|first| position.precedes_step_to(first))?;
        let oldest = self.earlier_spans.first().unwrap_or(&self.span);
        let span = Span {
            generation: oldest.generation - 1,
            first: Default::default(),
            last: (order.get_numbers(), order.start_us - position.shift_us),
            ..*oldest
        };
        self.earlier_spans.insert(0, span);
        Some(span.generation)
    }

    /// A fragment between the known ones of two spans belongs to that with the nearer time.
    fn find_earlier_span(&self, order: &Order) -> Option<Span> {
        let (number, time_us) = (order.get_numbers(), order.start_us - self.span.shift_us);
        let mut later = self.span;
        let spans = self.earlier_spans.iter().rev().take_while(|earlier| {
            let (first, last) = (std::mem::replace(&mut later, **earlier).first, earlier.last);
            number < first.0
                && (number <= last.0 || time_us.abs_diff(last.1) < time_us.abs_diff(first.1))
        });
        spans.last().copied()
    }

    /// Returns whether the fragment is the first to show that the `mfhd` numbers have no order.
    fn record_fragment(&mut self, order: &Order, context: &Context) -> bool {
        let position = self.position.get_or_insert(Position::new(order));
        let was_unordered = position.has_unordered_numbers;
        position.record_fragment(order, context);
        position.has_unordered_numbers != was_unordered
    }
}

/// Returns the source of a generation of the run `name`. Every gateway derives the same one.
pub(crate) fn format_source(name: &str, generation: i32) -> String {
    match generation {
        0 => name.into(),
        _ => derive_source_id(name, &generation.to_string()),
    }
}
