//! The recently refused requests. Their encoders keep sending, and each later request of theirs has the
//! same candidates, although no run's timeline shows it.

use super::{
    fit::Query,
    state::{Position, Predecessors, Refusal, Section, State},
    timeline::JITTER_US,
};

impl State {
    pub fn find_predecessors(
        &self,
        name: &str,
        position: Option<Position>,
        segment_number: Option<u64>,
        arrived_us: i64,
    ) -> Predecessors {
        let mut found = Predecessors::default();
        for refusal in self.refusals.iter().filter(|refusal| refusal.track == name) {
            let elapsed_us = (arrived_us - refusal.arrived_us).max(0);
            let distance_us = match refusal.position.zip(position) {
                Some(((refused, _), (own, _))) if refused == own => 0,
                Some(((refused, _), (own, _))) if own.start_us < refused.start_us => continue,
                Some(((_, refused_end_us), (_, end_us))) => {
                    (end_us - refused_end_us - elapsed_us).abs()
                }
                None if segment_number.is_some() && segment_number <= refusal.segment_number => {
                    continue;
                }
                None => 0,
            };
            if distance_us <= self.get_wait_us() {
                let candidates = &refusal.candidates;
                found.senders.extend(&candidates.senders);
                found.contested_us = found.contested_us.max(candidates.contested_us);
                let distances_us = [
                    found.unknown_distance_us,
                    candidates.unknown_distance_us.and(Some(distance_us)),
                ];
                found.unknown_distance_us = distances_us.into_iter().flatten().min();
            }
        }
        found
    }

    /// Each candidate may have sent the refused request, so it counts as sending. The exceptions are
    /// a run for which the request is far too late, and one that has been silent since a restart.
    pub fn record_refusal(
        &mut self,
        query: &Query,
        position: Option<Position>,
        mut candidates: Predecessors,
    ) {
        let (wait_us, newest_opened_us) = (self.get_wait_us(), candidates.senders.last().copied());
        let end_us = position.map_or(0, |(_, end_us)| end_us);
        let tracks = (self.runs.iter_mut()).filter_map(|run| run.tracks.get_mut(query.track));
        let tracks =
            Vec::from_iter(tracks.filter(|track| candidates.senders.contains(&track.opened_us)));
        // A burst of one candidate hides the clock of whichever is the sender.
        let is_burst = (tracks.iter())
            .any(|track| end_us > track.timeline.estimate_time_us(query.arrived_at_us) + JITTER_US);
        for track in tracks {
            let delay_us = track.timeline.estimate_time_us(query.arrived_at_us) - end_us;
            let may_have_sent = match Some(track.sent_us) < newest_opened_us && !query.is_contested
            {
                true => delay_us <= 2 * JITTER_US && !track.timeline.has_epoch_times(),
                false => delay_us <= wait_us,
            };
            if is_burst {
                track.timeline.advance_clock(end_us, query.arrived_at_us);
                track.timeline.extend_burst(wait_us, query.arrived_at_us);
            }
            if may_have_sent {
                track.sent_us = track.sent_us.max(query.arrived_us);
            }
        }
        candidates.contested_us = query
            .predecessors
            .contested_us
            .max(query.is_contested.then_some(query.arrived_us));
        self.refusals.push(Refusal {
            track: query.track.into(),
            position,
            segment_number: query.segment_number,
            arrived_us: query.arrived_us,
            candidates,
        });
    }

    /// Whether the encoder of `section` may be sending requests that are refused.
    pub fn is_section_in_doubt(&self, section: &Section) -> bool {
        let mut refusals = self
            .refusals
            .iter()
            .filter(|refusal| refusal.track == section.track);
        refusals.any(|refusal| refusal.candidates.senders.contains(&section.opened_us))
    }
}
