//! Applies feeds to the timeline, and turns probe answers into confirmations.
//!
//! Several feeds repeat each other, and any of them may be behind or of an earlier cluster. Within
//! a cluster, only a higher sequence is accepted. The cluster changes only on the evidence of a
//! probe, which a cluster without a quorum cannot answer.

use std::{
    collections::BTreeSet,
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use livetier_timeline::{ApplyError, Epoch, Record, Stream, Timeline};
use livetier_wire::{ClusterId, Cursor, Selection};

use super::{Environment, upstream::MAX_PENDING_PROBES};
use crate::{Confirmation, Event, Shared};

/// How long the followed cluster must have answered no probe before another one replaces it.
const CLUSTER_CHANGE_DELAY: Duration = Duration::from_secs(1);

/// No viewer's request waits this long for its stream, so an older confirmation decides none.
const MIN_ISOLATION_DURATION: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Follower {
    /// The cursor of the timeline.
    cursor: Option<Cursor>,
    /// The accepted answer with the newest send time. It names the cluster to follow.
    newest_answer: Option<Confirmation>,
    /// A record did not apply, so only a tail can continue the timeline.
    needs_tail: bool,
    /// Answers whose records may not be applied yet, each with whether it came from a parent.
    unapplied_answers: Vec<(Confirmation, bool)>,
    confirmation: Option<Confirmation>,
    direct_confirmation: Option<Confirmation>,
    /// The loaded streams that may lack some records up to `cursor`. No confirmation covers them.
    earlier_streams: Vec<Epoch>,
}

pub(super) enum FeedOutcome {
    Ignored,
    /// The feed does not continue the timeline, but a new one from the same upstream will.
    Discontiguous,
    /// A record does not follow from the timeline.
    Invalid,
    Applied {
        last_sequence: u64,
        records: Vec<Record>,
        loaded_streams: Vec<Epoch>,
    },
    Replaced {
        cursor: Cursor,
        is_new_cluster: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AnswerOutcome {
    Accepted,
    /// Accepted, and the timeline must be replaced by one of the answer's cluster.
    ClusterChanged,
    OtherCluster,
}

impl Follower {
    pub(super) fn confirmation(&self) -> Option<Confirmation> {
        self.confirmation
    }

    pub(super) fn direct_confirmation(&self) -> Option<Confirmation> {
        self.direct_confirmation
    }

    pub(super) fn get_feed_cursor(&self) -> Option<Cursor> {
        self.cursor.filter(|_| !self.needs_tail)
    }

    pub(super) fn handle_answer(&mut self, answer: Confirmation, is_direct: bool) -> AnswerOutcome {
        let followed = self
            .newest_answer
            .map(|newest| newest.cursor)
            .or(self.cursor);
        let is_other_cluster =
            followed.is_some_and(|cursor| cursor.cluster != answer.cursor.cluster);
        let newest_sent_at = self.newest_answer.map(|newest| newest.sent_at);
        if is_other_cluster {
            if newest_sent_at.is_some_and(|sent_at| answer.sent_at < sent_at + CLUSTER_CHANGE_DELAY)
            {
                return AnswerOutcome::OtherCluster;
            }
            tracing::warn!(
                cluster = answer.cursor.cluster.0,
                "the origins are a new cluster"
            );
            self.unapplied_answers.clear();
            (self.confirmation, self.direct_confirmation) = (None, None);
        }
        replace_if_newer(&mut self.newest_answer, answer);
        if self.unapplied_answers.len() < MAX_PENDING_PROBES {
            self.unapplied_answers.push((answer, is_direct));
        }
        if is_other_cluster {
            AnswerOutcome::ClusterChanged
        } else {
            AnswerOutcome::Accepted
        }
    }

    pub(super) fn confirm_applied_answers(&mut self, environment: &mut Environment) {
        let Some(cursor) = self.get_feed_cursor() else {
            return;
        };
        let applied_answers = self.unapplied_answers.extract_if(.., |(answer, _)| {
            answer.cursor.cluster == cursor.cluster && answer.cursor.sequence <= cursor.sequence
        });
        for (answer, is_direct) in applied_answers {
            if is_direct {
                replace_if_newer(&mut self.direct_confirmation, answer);
            }
            if replace_if_newer(&mut self.confirmation, answer) {
                (environment.shared.is_confirmed).store(true, Ordering::Relaxed);
                environment.emit_event(Event::Confirmed(answer));
            }
        }
    }

    pub(super) fn apply_tail(
        &mut self,
        cluster: ClusterId,
        mut timeline: Timeline,
        environment: &Environment,
    ) -> FeedOutcome {
        let cursor = Cursor {
            cluster,
            sequence: timeline.sequence(),
        };
        let probed_cluster = self.newest_answer.map(|answer| answer.cursor.cluster);
        let is_accepted = match self.cursor {
            None => probed_cluster.is_none_or(|probed| probed == cluster),
            Some(current) if current.cluster != cluster => probed_cluster == Some(cluster),
            Some(current) => cursor.sequence > current.sequence,
        };
        if !is_accepted {
            return FeedOutcome::Ignored;
        }
        environment
            .shared
            .read_timeline(|previous_cluster, previous| {
                if previous_cluster == cluster && !self.needs_tail {
                    copy_history(previous, &mut timeline);
                }
            });
        let previous = self.cursor.replace(cursor);
        self.needs_tail = false;
        // Under the lock, so that no feed combines the new cluster with the old records.
        let mut guard = environment.shared.timeline.write();
        *guard = Some((cluster, timeline));
        environment.shared.backlog.reset_to(cursor.sequence);
        let is_new_cluster = previous.is_some_and(|previous| previous.cluster != cluster);
        FeedOutcome::Replaced {
            cursor,
            is_new_cluster,
        }
    }

    pub(super) fn apply_records(
        &mut self,
        after: Cursor,
        mut records: Vec<Record>,
        environment: &Environment,
    ) -> FeedOutcome {
        let Some(cursor) = self
            .cursor
            .as_mut()
            .filter(|cursor| cursor.cluster == after.cluster && !self.needs_tail)
        else {
            return FeedOutcome::Ignored;
        };
        let Some(applied_count) = cursor.sequence.checked_sub(after.sequence) else {
            return FeedOutcome::Discontiguous;
        };
        if applied_count >= records.len() as u64 {
            return FeedOutcome::Ignored;
        }
        records.drain(..applied_count as usize);
        let mut guard = environment.shared.timeline.write();
        let Some((_, timeline)) = guard.as_mut() else {
            return FeedOutcome::Ignored;
        };
        let result = records
            .iter()
            .try_for_each(|record| timeline.apply_record(record));
        cursor.sequence = timeline.sequence();
        if let Some((key, _)) = records.iter().rev().find_map(Record::as_part) {
            *environment.shared.newest_key.lock() = Some(key);
        }
        drop(guard);
        if let Err(error) = result {
            return self.request_tail(error);
        }
        (environment.shared.backlog).append_records(cursor.sequence, &records);
        FeedOutcome::Applied {
            last_sequence: cursor.sequence,
            records,
            loaded_streams: Vec::new(),
        }
    }

    /// `selection` must have the records of every loaded stream. Its streams are loaded if they are `missing`.
    pub(super) fn apply_selection(
        &mut self,
        mut selection: Selection,
        missing: &BTreeSet<Epoch>,
        environment: &Environment,
    ) -> FeedOutcome {
        let Some(cursor) = (self.cursor.as_mut())
            .filter(|cursor| cursor.cluster == selection.after.cluster && !self.needs_tail)
        else {
            return FeedOutcome::Ignored;
        };
        (selection.streams).retain(|stream| missing.contains(&stream.epoch));
        let has_streams = !selection.streams.is_empty();
        if cursor.sequence < selection.after.sequence
            || (has_streams && cursor.sequence > selection.end_sequence)
        {
            return FeedOutcome::Discontiguous;
        }
        if cursor.sequence >= selection.end_sequence && !has_streams {
            return FeedOutcome::Ignored;
        }
        let shared = &environment.shared;
        let mut guard = shared.timeline.write();
        let Some((_, timeline)) = guard.as_mut() else {
            return FeedOutcome::Ignored;
        };
        let mut records = Vec::new();
        for (sequence, record) in selection.records {
            if sequence > timeline.sequence() {
                timeline.skip_to(sequence - 1);
                match timeline.apply_selected_record(&record) {
                    Ok(is_applied) => records.extend(is_applied.then_some(record)),
                    Err(error) => {
                        cursor.sequence = timeline.sequence();
                        return self.request_tail(error);
                    }
                }
            }
        }
        timeline.skip_to(selection.end_sequence);
        cursor.sequence = timeline.sequence();
        if let Some((key, _)) = records.iter().rev().find_map(Record::as_part) {
            *shared.newest_key.lock() = Some(key);
        }
        let loaded_streams = selection
            .streams
            .iter()
            .map(|stream| stream.epoch)
            .collect();
        load_streams(selection.streams, timeline, shared);
        FeedOutcome::Applied {
            last_sequence: cursor.sequence,
            records,
            loaded_streams,
        }
    }

    /// Whether no probe has succeeded for so long that a stream may be loaded without its newest records.
    pub(super) fn is_isolated(&self, started_at: Instant, now: Instant) -> bool {
        let answered_at = self
            .newest_answer
            .map_or(started_at, |answer| answer.sent_at);
        now >= answered_at + MIN_ISOLATION_DURATION
    }

    /// Loads `streams`, which are as of an earlier sequence, if they are `missing`. Their stored parts
    /// can then be served. [`Self::unload_earlier_streams`] must precede any new record or probe answer.
    pub(super) fn apply_earlier_streams(
        &mut self,
        cluster: ClusterId,
        mut streams: Vec<Stream>,
        missing: &BTreeSet<Epoch>,
        environment: &Environment,
    ) -> FeedOutcome {
        streams.retain(|stream| missing.contains(&stream.epoch));
        let mut guard = environment.shared.timeline.write();
        let Some((_, timeline)) =
            (guard.as_mut()).filter(|(current, _)| *current == cluster && !streams.is_empty())
        else {
            return FeedOutcome::Ignored;
        };
        let loaded_streams = Vec::from_iter(streams.iter().map(|stream| stream.epoch));
        self.earlier_streams.extend(&loaded_streams);
        load_streams(streams, timeline, &environment.shared);
        FeedOutcome::Applied {
            last_sequence: timeline.sequence(),
            records: Vec::new(),
            loaded_streams,
        }
    }

    /// Returns the streams that it has unloaded.
    pub(super) fn unload_earlier_streams(&mut self, environment: &Environment) -> Vec<Stream> {
        let unload_stream = |epoch| {
            (environment.shared.timeline.write().as_mut())?
                .1
                .unload_stream(epoch)
        };
        self.earlier_streams
            .drain(..)
            .filter_map(unload_stream)
            .collect()
    }

    fn request_tail(&mut self, error: ApplyError) -> FeedOutcome {
        let sequence = self.cursor.map(|cursor| cursor.sequence + 1);
        tracing::error!(%error, sequence, "a record does not apply; requesting a tail");
        self.needs_tail = true;
        FeedOutcome::Invalid
    }
}

fn load_streams(streams: Vec<Stream>, timeline: &mut Timeline, shared: &Shared) {
    for stream in streams {
        // A viewer is waiting, so the parts so far are listed before they are held.
        for (id, track) in stream.iter_media_tracks() {
            (shared.cache.lock()).set_held_end((stream.epoch, id), track.part_indices().end);
        }
        timeline.load_stream(stream);
    }
}

/// Closed segments never change, so those of `previous` that adjoin `tail` need not be loaded again.
fn copy_history(previous: &Timeline, tail: &mut Timeline) {
    for stream in previous.streams() {
        for (id, loaded) in stream.iter_tracks() {
            if let Some(track) = tail.get_track_mut(stream.epoch, id)
                && let Some(missing) = track.get_missing_history()
            {
                track.prepend_history(loaded.get_history(missing.end, usize::MAX));
            }
        }
    }
}

fn replace_if_newer(current: &mut Option<Confirmation>, candidate: Confirmation) -> bool {
    let is_newer = current.is_none_or(|current| candidate.sent_at > current.sent_at);
    if is_newer {
        *current = Some(candidate);
    }
    is_newer
}
