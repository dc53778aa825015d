//! Decides whether a key frame between the regular ones starts a segment.
//!
//! An encoder may restart its key frame interval there, so that the next key frame comes too late
//! for the current segment. But one number must mean one media time in all renditions, so the key
//! frame counts only if all of them have it.

use super::{
    Context,
    session::{ROUNDING_TOLERANCE_US, Session},
};

/// How long a fragment waits for the other renditions to reach its key frame.
const VOTE_TIMEOUT_US: i64 = 500_000;
const MAX_VOTES: usize = 64;

#[derive(Debug)]
pub(super) struct KeyFrameVote {
    time_us: i64,
    /// The renditions that have the key frame.
    tracks: Vec<String>,
    /// In running time.
    deadline_us: i64,
    starts_segment: Option<bool>,
}

impl Session {
    /// Records that the track has a key frame at `time_us`. Returns whether a segment starts there,
    /// or `None` while another rendition may still have it.
    pub fn vote_for_key_frame(&mut self, time_us: i64, context: &Context) -> Option<bool> {
        let (votes, now_us) = (&mut self.key_frame_votes, context.now.running_us);
        let index = votes
            .iter()
            .position(|vote| (vote.time_us - time_us).abs() <= ROUNDING_TOLERANCE_US);
        if index.is_none() {
            votes.truncate(MAX_VOTES - 1);
            votes.push_front(KeyFrameVote {
                time_us,
                tracks: Vec::new(),
                deadline_us: now_us + VOTE_TIMEOUT_US,
                starts_segment: None,
            });
        }
        let vote = &mut votes[index.unwrap_or(0)];
        if !vote.tracks.iter().any(|track| track == context.track) {
            vote.tracks.push(context.track.into());
        }
        let mut renditions = context.peers.iter().filter(|peer| {
            peer.is_video && now_us - peer.advanced_at_us <= 2 * context.get_hold_us()
        });
        if vote.tracks.len() > renditions.clone().count() {
            vote.starts_segment.get_or_insert(true);
        } else if now_us >= vote.deadline_us
            || renditions.any(|peer| {
                peer.placement.session == self.id
                    && peer.placement.end_us > time_us + ROUNDING_TOLERANCE_US
            })
        {
            vote.starts_segment.get_or_insert(false);
        }
        vote.starts_segment
    }
}
