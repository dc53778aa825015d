//! Publishes the rest of a video segment that a hole or an operator has interrupted.

use livetier_timeline::{TrackId, TrackKind};

use super::{Decision, Planner, TRACK_DISCOVERY_US};
use crate::{
    RuleVersion,
    sources::{
        Action, SegmentRules, Source, SourcePart,
        publication::{FRAME_TOLERANCE_US, Grid, Step, get_next_msn},
    },
};

/// What a rendition does at a hole inside a segment.
pub(super) enum Rejoin {
    Now(Box<Action>),
    Later,
    Never,
}

impl Planner<'_> {
    /// One number means one time in all renditions. So while another continues the segment, `track` can
    /// resume after the hole before `next` only within that segment, which must stay open until then.
    pub(super) fn find_rejoin(
        &self,
        grid: Grid,
        track: TrackId,
        source: &Source,
        next: &SourcePart,
    ) -> Rejoin {
        let cursor = &grid.publication.cursors[&track];
        let open = self.stream.tracks[usize::from(track)].get_open_segment();
        let Some(open) = open.filter(|_| {
            self.inputs.sequencer.rule_version() >= RuleVersion::V4
                && grid.is_attached_video(track)
                && next.follows_hole
        }) else {
            return Rejoin::Never;
        };
        let recording = &source.tracks[&cursor.source_track];
        let end_us = grid.get_boundary(open.header.msn + 1) - FRAME_TOLERANCE_US;
        let parts = (recording.parts).range(recording.find_index_after(next.start_us - 1)..);
        let key_frame = (parts.take_while(|part| part.start_us < end_us))
            .find(|part| grid.can_rejoin(track, part));
        let is_continued = grid.is_continued_after(open.header.msn, &cursor.last);
        if let Some(part) = key_frame.filter(|_| is_continued) {
            let action = Action::Rejoin {
                track: self.get_track_name(track),
                start_us: part.start_us,
            };
            return match self.is_suspended(&action) {
                true => Rejoin::Never,
                false => Rejoin::Now(Box::new(action)),
            };
        }
        let may_be_continued =
            (grid.publication.cursors.keys()).any(|&other| {
                let step = grid.find_next_step(other, source);
                grid.is_attached_video(other) && !matches!(step, Some((_, Step::StopAtBreak)))
            }) && !(self.inputs).has_waited(source, next.arrived_at_us, TRACK_DISCOVERY_US);
        let segment_us = i64::from(grid.publication.rules.duration_us) - FRAME_TOLERANCE_US;
        let expects_key_frame = recording.parts.back().is_some_and(|newest| {
            let timeout_us = self.inputs.get_timeout_us(source, source);
            newest.end_us < end_us
                && (source.measure_key_frame_intervals().iter())
                    .any(|&time_us| time_us < segment_us)
                && !(self.inputs).has_waited(source, newest.arrived_at_us, timeout_us)
        });
        match (is_continued || may_be_continued) && (key_frame.is_some() || expects_key_frame) {
            true => Rejoin::Later,
            false => Rejoin::Never,
        }
    }

    /// Continues the source `id` if a requested discontinuity has closed its segments between two key
    /// frames. The frames up to the next one get a segment of their own, before the discontinuity.
    pub(super) fn plan_interrupted_segment(&self, id: &str, source: &Source) -> Option<Decision> {
        let rule_version = self.inputs.sequencer.rule_version();
        let publication = self.state.find_interrupted(self.stream, id, rule_version)?;
        let grid = Grid {
            stream: self.stream,
            publication,
        };
        let mut actions = vec![Action::Continue {
            source: id.into(),
            rules: SegmentRules {
                awaits_video: true,
                ends_split_segments: true,
                ..publication.rules
            },
        }];
        // The video must begin the segment first, because audio would begin the new period with it.
        actions.extend(publication.cursors.iter().filter_map(|(&track, cursor)| {
            let (part, step) = grid.find_next_step(track, source)?;
            let is_chained = grid.get_kind(track) == TrackKind::Video
                && step == Step::BeginSegment
                && !part.independent;
            is_chained.then(|| Action::Attach {
                track: self.get_track_name(track),
                source_track: cursor.source_track.clone(),
                start_us: part.start_us,
                msn: get_next_msn(self.stream, track),
            })
        }));
        (actions.len() > 1 && !self.has_continuation_failed(id)).then_some(Decision {
            actions,
            track_mask: u64::MAX,
        })
    }
}
