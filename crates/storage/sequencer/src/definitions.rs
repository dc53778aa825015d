//! Adds tracks to a stream, and corrects their descriptions.

use std::sync::Arc;

use livetier_timeline::{
    Record, StreamDefinition, SupersededTrack, TrackDefinition, TrackId, TrackKind,
};

use crate::{
    Conflict, Outcome, Rejection, RuleVersion, editor::StreamEditor, parts::validate_size,
};

/// Limits the earlier descriptions within a stream's window, which every cold node loads.
pub(crate) const MAX_SUPERSEDED_TRACKS: u64 = 256;

impl StreamEditor<'_> {
    pub fn put_track(
        &mut self,
        description: &TrackDefinition,
        from_msn: Option<u64>,
        writer: &str,
    ) -> Result<Outcome, Rejection> {
        let description = &self.rule_version.restrict_description(description);
        let current = self.stream().definition.clone();
        if current.tracks.contains(description) {
            return Ok(Outcome::Unchanged);
        }
        let existing = current.find_track(&description.name);
        self.check_not_ended(existing.unwrap_or(TrackId(0)))?;
        if needs_lease(description, writer) {
            self.check_lease(existing.unwrap_or(TrackId(0)), writer)?;
        }
        let mut definition = StreamDefinition::clone(&current);
        match existing {
            Some(track) => {
                definition.tracks[usize::from(track)] = description.clone();
                self.replace_track(definition, track, from_msn)?;
            }
            None => {
                definition.tracks.push(description.clone());
                self.add_track(definition, from_msn)?;
            }
        }
        self.state.created_definition.get_or_insert(current);
        Ok(Outcome::Applied)
    }

    /// Any publisher may do this, whoever writes the stream.
    pub fn put_label(&mut self, track: &str, label: &str) -> Result<Outcome, Rejection> {
        let description = TrackDefinition {
            label: Some(label.into()),
            ..self.stream().definition.tracks[usize::from(self.find_track(track)?)].clone()
        };
        let writer = self.state.lease.writer.clone().unwrap_or_default();
        self.put_track(&description, None, &writer)
    }

    /// The last track of `definition` gets a gap for each completed segment before `from_msn`, and
    /// before the latest discontinuity.
    fn add_track(
        &mut self,
        definition: StreamDefinition,
        from_msn: Option<u64>,
    ) -> Result<(), Rejection> {
        definition.validate()?;
        let next_msn = self.get_next_common_msn();
        let first_msn = self
            .stream()
            .tracks
            .iter()
            .filter_map(|track| track.first_msn())
            .min()
            .unwrap_or(0);
        let track = TrackId(self.state.tracks.len() as u8);
        let from_msn = from_msn.map_or(u64::MAX, |msn| {
            msn.max(self.state.lease.first_msn.unwrap_or(0))
        });
        let gap_end_msn = self.get_live_msn().min(from_msn);
        // The window and the number of tracks bound these gaps, so they need no budget.
        let exempt_count = match self.rule_version >= RuleVersion::V4 && !definition.is_text(track)
        {
            true => (gap_end_msn.saturating_sub(first_msn)).min(count_window_segments(&definition)),
            false => 0,
        };
        if !definition.is_text(track) {
            self.check_gap_budget(
                self.count_missing_segments(next_msn) + (next_msn - first_msn - exempt_count),
            )?;
        }
        self.emit_definition(definition, self.list_superseded_tracks());
        self.state.tracks.push(Default::default());
        self.declare_gaps(track, gap_end_msn);
        self.state.recent_gap_count = self.state.recent_gap_count.saturating_sub(exempt_count);
        Ok(())
    }

    fn replace_track(
        &mut self,
        definition: StreamDefinition,
        track: TrackId,
        from_msn: Option<u64>,
    ) -> Result<(), Rejection> {
        definition.validate()?;
        let [old, new] = [&self.stream().definition, &definition]
            .map(|definition| &definition.tracks[usize::from(track)]);
        if (old.kind, old.get_text_format()) != (new.kind, new.get_text_format()) {
            return Err(Rejection::Invalid(format!(
                "the kind or the subtitle format of track {:?} cannot change; use another track name",
                old.name
            )));
        }
        let mut superseded = self.list_superseded_tracks();
        if let Some(end_msn) = self.get_track(track).next_segment_msn()
            && (from_msn.is_some() || !differs_only_in_measurements(old, new))
        {
            if from_msn.is_some_and(|msn| msn < end_msn) {
                return Err(self.create_rejection(track, Conflict::PositionPassed));
            }
            if !superseded
                .iter()
                .any(|other| (other.track, other.end_msn) == (track, end_msn))
            {
                superseded.push(SupersededTrack {
                    track,
                    end_msn,
                    definition: old.clone(),
                });
            }
            validate_size(
                "the number of replaced descriptions in the stream's window",
                superseded.len() as u64,
                MAX_SUPERSEDED_TRACKS,
            )?;
        }
        self.emit_definition(definition, superseded);
        Ok(())
    }

    /// Returns the earlier descriptions that still apply to a retained run of segments.
    pub(crate) fn list_superseded_tracks(&self) -> Vec<SupersededTrack> {
        let is_in_use = |superseded: &&SupersededTrack| {
            let oldest_run = self.get_track(superseded.track).period_starts().first();
            oldest_run.is_some_and(|start| start.msn < superseded.end_msn)
        };
        self.stream()
            .superseded_tracks
            .iter()
            .filter(is_in_use)
            .cloned()
            .collect()
    }

    pub(crate) fn emit_definition(
        &mut self,
        definition: StreamDefinition,
        superseded: Vec<SupersededTrack>,
    ) {
        self.recorder.emit_record(Record::DefinitionChanged {
            epoch: self.epoch,
            definition: Arc::new(definition),
            superseded_tracks: superseded.into(),
        });
    }
}

/// Returns the most segments that a track retains in real time, if they have half their nominal duration.
fn count_window_segments(definition: &StreamDefinition) -> u64 {
    let nominal_us =
        (definition.segment_duration_us).map_or(definition.target_duration_us(), u64::from);
    2 * definition.window_us() / nominal_us
}

/// A captioner that names no writer may describe a text track, whoever writes the audio and video.
pub(crate) fn needs_lease(description: &TrackDefinition, writer: &str) -> bool {
    description.kind != TrackKind::Text || !writer.is_empty()
}

/// Only such a change, or one of the label, may apply within a DASH period. dash.js stops loading a track whose language,
/// roles, captions, codec or channels change there.
pub(crate) fn differs_only_in_measurements(old: &TrackDefinition, new: &TrackDefinition) -> bool {
    *old == TrackDefinition {
        bandwidth: old.bandwidth,
        average_bandwidth: old.average_bandwidth,
        frame_rate: old.frame_rate,
        label: old.label.clone(),
        inband_events: old.inband_events.clone(),
        open_gop: old.open_gop,
        ..new.clone()
    }
}
