//! Finds the confirmed parts that no gateway has published, and the limit that explains each.

use std::collections::BTreeSet;

use super::{Fault, PARTS_PER_SEGMENT, SECOND_US, Simulation, TRACKS, Tag};

/// A writer waits this long for a standby: a target duration, the takeover delay and 1 s.
const PAUSE_US: i64 = 3_700_000;
/// A standby whose track resumes takes over after the takeover delay, a poll and a request.
const RESUMPTION_US: i64 = SECOND_US;
/// A request whose reply is lost fails after at most this time.
pub const REQUEST_TIMEOUT_US: i64 = 5 * SECOND_US;

/// Why the *holder*, which is the gateway that confirmed a part, could not publish it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LossCause {
    /// The period ends inside the part's segment, and a period can start only at a key frame.
    InterruptedSegment,
    /// The other gateway passed the segment while the holder could not take over.
    UnavailableHolder,
    /// The other gateway passed the segment while the holder lacked a track, or had just regained it.
    IncompleteHolder,
}

impl Simulation {
    /// Returns each confirmed part whose `track` and `index` neither gateway has published.
    pub fn list_losses(&self) -> Vec<(Tag, Option<LossCause>)> {
        let published = self.list_published_tags();
        let positions = BTreeSet::from_iter(published.iter().map(|tag| (tag.track, tag.index)));
        (self.gateways.iter().flat_map(|gateway| &gateway.replies))
            .filter(|(tag, reply)| reply.is_ok() && !positions.contains(&(tag.track, tag.index)))
            .map(|(tag, _)| (*tag, self.find_loss_cause(*tag, &published)))
            .collect()
    }

    pub fn list_published_tags(&self) -> BTreeSet<Tag> {
        let segments = (0..TRACKS.len()).flat_map(|track| self.origins.list_segments(track));
        segments.flat_map(|segment| segment.tags).collect()
    }

    fn find_loss_cause(&self, tag: Tag, published: &BTreeSet<Tag>) -> Option<LossCause> {
        let (holder, segment) = (tag.gateway, tag.get_segment());
        let (passed_at_us, passing_tag) = (published.iter())
            .filter(|other| other.get_segment() >= segment)
            .map(|other| (self.origins.commit_times_us[other], other))
            .min()?;
        let is_passed_by_peer = passing_tag.gateway != holder;
        let is_begun_by_peer = is_passed_by_peer
            && (published.iter())
                .any(|other| (other.track, other.get_segment()) == (tag.track, segment));
        let writer_prefix = format!("gateway-{}.", passing_tag.gateway);
        let is_taken_over = (self.origins.leases.iter()).any(|(writer, newest_segment)| {
            *newest_segment == segment && !writer.starts_with(&writer_prefix)
        });
        if is_begun_by_peer || is_taken_over {
            return Some(LossCause::InterruptedSegment);
        }
        let was_unavailable = self.faults.iter().any(|(range, fault)| {
            let end_us = match *fault {
                Fault::Partition(gateway) | Fault::LostReplies(gateway) if gateway == holder => {
                    range.end + REQUEST_TIMEOUT_US
                }
                Fault::GatewayDown(gateway) | Fault::DiskError(gateway) if gateway == holder => {
                    range.end
                }
                _ => return false,
            };
            (range.start..end_us + PAUSE_US).contains(&passed_at_us)
        });
        let arrival_times_us = &self.gateways[holder].arrival_times_us;
        let lacks_segment = |segment: i64, time_us: i64| {
            (0..TRACKS.len()).any(|track| {
                let index = segment * PARTS_PER_SEGMENT;
                (arrival_times_us.get(&Tag {
                    track,
                    index,
                    ..tag
                }))
                .is_none_or(|arrival_us| *arrival_us > time_us)
            })
        };
        let lacked_track = lacks_segment(segment, passed_at_us)
            || (segment > 0 && lacks_segment(segment - 1, passed_at_us - RESUMPTION_US));
        if is_passed_by_peer && was_unavailable {
            return Some(LossCause::UnavailableHolder);
        }
        // The holder itself has skipped the track, and confirms the part before it learns of a takeover.
        let is_padded_by_peer = published.iter().any(|other| {
            other.gateway == holder
                && other.index >= tag.index
                && self.origins.commit_times_us.get(other) < arrival_times_us.get(&tag)
        }) && (published
            .iter()
            .find(|next| next.track == tag.track && next.index > tag.index))
        .is_some_and(|next| next.gateway != holder);
        ((is_passed_by_peer && lacked_track) || is_padded_by_peer)
            .then_some(LossCause::IncompleteHolder)
    }
}
