//! Relates an SCTE-35 message to the stream's earlier ones, as a copy, an end, a correction or a cancellation.

use std::{collections::BTreeSet, sync::Arc};

use livetier_cmaf::Splice;
use livetier_timeline::{Event, EventContent, Scte35Message, SpliceSignal};

use crate::{RuleVersion, editor::StreamEditor};

/// The type that [`Splice::parse_all`] gives a `splice_insert`.
const SPLICE_INSERT_TYPE: u8 = 0;

impl StreamEditor<'_> {
    /// Returns an event for each other break that the message of `content` ends, and for each that it starts.
    pub(super) fn list_further_signals(
        &self,
        content: &EventContent,
    ) -> (Vec<EventContent>, Vec<EventContent>) {
        let Some(message) =
            (content.scte35.as_ref()).filter(|_| self.rule_version >= RuleVersion::V4)
        else {
            return Default::default();
        };
        let others = list_signals(content).filter(|(signal, ..)| *signal != message.signal);
        let contents = others.map(|(signal, _, duration_us)| EventContent {
            duration_us,
            scte35: Some(Scte35Message {
                signal,
                section: message.section.clone(),
            }),
            asset_list: None,
        });
        (contents.filter(|content| content.validate().is_ok()))
            .partition(|content| matches!(content.get_signal(), Some(SpliceSignal::In(_))))
    }

    /// Adds those of `contents` that the stream lacks. A start replaces an earlier announcement of itself.
    pub(super) fn add_missing_events(
        &mut self,
        dates_us: (i64, i64),
        contents: impl IntoIterator<Item = EventContent>,
    ) {
        let tolerance_us = self.stream().definition.max_segment_duration_us();
        for content in contents {
            let announced = self.find_announcement(dates_us.0, &content);
            let is_copy = |event: &Arc<Event>| {
                event.date_us.abs_diff(dates_us.0) <= tolerance_us
                    && match content.get_signal() {
                        Some(SpliceSignal::Other) => event.content.scte35 == content.scte35,
                        signal => {
                            event.content.get_signal() == signal
                                && self.has_common_type(&event.content, &content)
                                && !self.has_opposite_signal(event, dates_us.0)
                        }
                    }
                    && (announced.as_ref() != Some(event)
                        || find_stated_duration_us(&event.content)
                            == find_stated_duration_us(&content))
            };
            if self.iter_events().any(is_copy) {
                continue;
            }
            if let Some(start) = announced {
                self.cancel_break(start);
            }
            self.add_event(None, dates_us, content);
        }
    }

    /// Whether the break that `event` starts has ended by `date_us`, or the one that it ends has started again before that.
    fn has_opposite_signal(&self, event: &Event, date_us: i64) -> bool {
        let (signal, dates_us) = match event.content.get_signal() {
            Some(SpliceSignal::Out(id)) => (SpliceSignal::In(id), event.date_us + 1..date_us + 1),
            Some(SpliceSignal::In(id)) => (SpliceSignal::Out(id), event.date_us..date_us),
            _ => return false,
        };
        self.rule_version >= RuleVersion::V4
            && self.iter_events().any(|other| {
                other.content.get_signal() == Some(signal)
                    && dates_us.contains(&other.date_us)
                    && self.has_common_type(&other.content, &event.content)
            })
    }

    /// Also ends or cancels the breaks that `content` names.
    pub(super) fn add_event(
        &mut self,
        id: Option<String>,
        dates_us: (i64, i64),
        content: EventContent,
    ) {
        let mut cancelled = self.list_cancelled_breaks(dates_us.0, &content);
        let mut ended = match content.get_signal() {
            Some(SpliceSignal::In(id)) => self.list_open_breaks(id, dates_us.0),
            _ => Vec::new(),
        };
        // A sender may end a break with another kind of message than it began with.
        match ended
            .iter()
            .any(|start| self.has_common_type(&start.content, &content))
        {
            true => ended.retain(|start| self.has_common_type(&start.content, &content)),
            false => ended.truncate(1),
        }
        let break_start = match content.get_signal() {
            Some(SpliceSignal::Other) => cancelled.pop(),
            _ => ended.pop(),
        };
        (cancelled.into_iter()).for_each(|start| self.cancel_break(start));
        for start in ended {
            self.emit_event(None, dates_us, content.clone(), Some(start));
        }
        self.emit_event(id, dates_us, content, break_start);
    }

    fn cancel_break(&mut self, start: Arc<Event>) {
        let dates_us = (start.date_us, start.program_date_offset_us);
        self.emit_event(None, dates_us, EventContent::default(), Some(start));
    }

    /// Returns the breaks that `content` cancels, and that have not begun by `date_us` or by now.
    fn list_cancelled_breaks(&self, date_us: i64, content: &EventContent) -> Vec<Arc<Event>> {
        let cancellations =
            list_cancellations(content).filter(|_| self.rule_version >= RuleVersion::V4);
        let starts = BTreeSet::from_iter(cancellations)
            .into_iter()
            .flat_map(|(id, is_insert)| {
                let starts = self.list_open_breaks(id, i64::MAX).into_iter();
                starts.filter(move |start| {
                    list_types(&start.content).contains(&SPLICE_INSERT_TYPE) == is_insert
                })
            });
        Vec::from_iter(starts.filter(|start| start.date_us >= date_us || self.is_pending(start)))
    }

    /// Returns the break that has not begun yet, and that the start `content` moves or corrects.
    fn find_announcement(&self, date_us: i64, content: &EventContent) -> Option<Arc<Event>> {
        let Some(SpliceSignal::Out(id)) = content
            .get_signal()
            .filter(|_| self.rule_version >= RuleVersion::V4)
        else {
            return None;
        };
        (self.list_open_breaks(id, i64::MAX).into_iter()).find(|start| {
            // Some encoders give all their breaks one identifier.
            let durations_us = start.content.duration_us.zip(content.duration_us);
            let overlaps = durations_us.is_none_or(|(old_us, new_us)| {
                let earlier_us = if start.date_us < date_us {
                    old_us
                } else {
                    new_us
                };
                start.date_us.abs_diff(date_us) < earlier_us
            });
            overlaps && self.is_pending(start) && self.has_common_type(&start.content, content)
        })
    }

    /// Returns the latest start of each type with `id` up to `date_us`, unless another event has ended
    /// that. The newest is first.
    fn list_open_breaks(&self, id: u32, date_us: i64) -> Vec<Arc<Event>> {
        let mut latest = Vec::<Arc<Event>>::new();
        for start in self.iter_events().rev() {
            if start.content.get_signal() == Some(SpliceSignal::Out(id))
                && start.date_us <= date_us
                && !(latest.iter())
                    .any(|later| self.has_common_type(&later.content, &start.content))
            {
                latest.push(start.clone());
            }
        }
        latest.retain(|start| {
            (self.iter_events()).all(|event| event.break_start.as_ref() != Some(start))
        });
        latest
    }

    fn is_pending(&self, start: &Event) -> bool {
        Some(start.date_us) > self.state.get_end_date(self.stream())
    }

    /// Commands and segmentation types number their breaks independently.
    fn has_common_type(&self, first: &EventContent, second: &EventContent) -> bool {
        self.rule_version < RuleVersion::V4 || {
            let [first, second] = [first, second].map(list_types);
            first == second || !first.is_disjoint(&second)
        }
    }
}

pub(super) fn is_break_signal(content: &EventContent) -> bool {
    (content.get_signal()).is_some_and(|signal| signal != SpliceSignal::Other)
}

/// Yields each identifier that `content` cancels, and whether that is one of a `splice_insert`.
pub(super) fn list_cancellations(
    content: &EventContent,
) -> impl Iterator<Item = (u32, bool)> + use<> {
    parse_splices(content).filter_map(|(splice, kind)| match splice {
        Splice::Cancel { event_id } => Some((event_id, kind == SPLICE_INSERT_TYPE)),
        _ => None,
    })
}

/// Returns the duration in the message itself. That of an event's box differs between its copies.
fn find_stated_duration_us(content: &EventContent) -> Option<u64> {
    let mut own =
        list_signals(content).filter(|(signal, ..)| Some(*signal) == content.get_signal());
    own.find_map(|(.., duration_us)| duration_us)
}

/// Returns the types with which the message of `content` has its signal.
fn list_types(content: &EventContent) -> BTreeSet<u8> {
    let own = list_signals(content).filter(|(signal, ..)| Some(*signal) == content.get_signal());
    own.map(|(_, kind, _)| kind).collect()
}

/// Yields each start and end in the message of `content`, with its type and its duration.
fn list_signals(
    content: &EventContent,
) -> impl Iterator<Item = (SpliceSignal, u8, Option<u64>)> + use<> {
    parse_splices(content).filter_map(|(splice, kind)| match splice {
        Splice::Out {
            event_id,
            duration_us,
        } => Some((SpliceSignal::Out(event_id), kind, duration_us)),
        Splice::In { event_id } => Some((SpliceSignal::In(event_id), kind, None)),
        _ => None,
    })
}

fn parse_splices(content: &EventContent) -> std::vec::IntoIter<(Splice, u8)> {
    let splices =
        (content.scte35.as_ref()).and_then(|message| Splice::parse_all(&message.section).ok());
    splices.unwrap_or_default().into_iter()
}
