//! The rules for adding a track and replacing its description.

use super::{
    definition::{TrackDefinition, is_valid},
    stream::StreamReplay,
    timeline::SupersededTrack,
};
use crate::require;

impl StreamReplay<'_> {
    pub fn put_track(
        &mut self,
        new: &TrackDefinition,
        from_msn: Option<u64>,
        writer: &str,
    ) -> Option<()> {
        if self.stream.definition.tracks.contains(new) {
            return Some(());
        }
        require(!self.stream.ended && self.state.has_lease(writer))?;
        let mut superseded = self.stream.superseded_tracks.clone();
        superseded.retain(|superseded| {
            let starts = &self.stream.tracks[usize::from(superseded.track)].period_starts;
            starts
                .first()
                .is_some_and(|start| start.msn < superseded.end_msn)
        });
        let (mut definition, existing) =
            (self.stream.definition.clone(), self.find_track(&new.name));
        if let Some(index) = existing {
            let old = std::mem::replace(&mut definition.tracks[index], new.clone());
            let remeasured = TrackDefinition {
                bandwidth: old.bandwidth,
                average_bandwidth: old.average_bandwidth,
                frame_rate: old.frame_rate,
                ..new.clone()
            };
            require(old.kind == new.kind)?;
            if let Some(end_msn) = self.stream.tracks[index].next_msn()
                && (from_msn.is_some() || old != remeasured)
            {
                let track = index as u8;
                if !(superseded.iter())
                    .any(|other| (other.track, other.end_msn) == (track, end_msn))
                {
                    superseded.push(SupersededTrack {
                        track,
                        end_msn,
                        definition: old,
                    });
                }
                require(from_msn.is_none_or(|msn| msn >= end_msn) && superseded.len() <= 256)?;
            }
        } else {
            definition.tracks.push(new.clone());
            let next_msn = self.get_next_common_msn();
            let own_gap_count = next_msn - self.get_first_msn().unwrap_or(0);
            self.check_gap_budget(self.count_missing_segments(next_msn) + own_gap_count)?;
        }
        require(is_valid(&definition))?;
        let previous = std::mem::replace(&mut self.stream.definition, definition);
        self.state.created_definition.get_or_insert(previous);
        self.stream.superseded_tracks = superseded;
        *self.sequence += 1;
        if existing.is_none() {
            self.stream.tracks.push(Default::default());
            self.state.tracks.push(Default::default());
            let next_msn = self.get_live_msn().min(from_msn.unwrap_or(u64::MAX));
            self.pad_track(self.stream.tracks.len() - 1, next_msn);
        }
        Some(())
    }
}
