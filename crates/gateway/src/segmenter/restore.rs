//! Rebuilds the segmenter from the parts that a previous process had made durable.

use std::ops::Range;

use livetier_cmaf::InitSection;

use super::{
    PartInfo, Segmenter,
    numbering::Cursor,
    placement::Placement,
    run::{Run, TIMESTAMP_TOLERANCE_US},
    session::{Anchor, Session, Timing},
    track::Track,
};
use crate::{clock::Time, receipt::Receipt};

impl Segmenter {
    /// Returns the section that a restart must restore, and the time of its arrival. That of a
    /// running encoder counts as older than its run.
    pub fn get_stored_init(&self, track: &str) -> Option<(&InitSection, i64)> {
        let input = &self.tracks.get(track)?.input;
        Some(match &input.current {
            Some(run) if !input.announcement.is_pending => (&run.init, run.id),
            _ => (&input.announcement.init, input.announcement.arrival.wall_us),
        })
    }

    /// Returns the tracks whose latest request was from the published run, in this process, and a
    /// time within `silence_us` ago.
    pub fn list_silent_tracks(&self, silence_us: Range<i64>, now: Time) -> Vec<String> {
        let tracks = self.tracks.iter().filter(|(_, track)| {
            track.input.current.as_ref().is_some_and(|run| {
                !track.input.may_have_missed_restart(run)
                    && silence_us.contains(&now.measure_since(run.arrival))
            })
        });
        tracks.map(|(name, _)| name.clone()).collect()
    }

    /// Records that the encoder of `track` has not restarted until `now`.
    pub fn confirm_run(&mut self, track: &str, now: Time) {
        if let Some(run) = self
            .tracks
            .get_mut(track)
            .and_then(|track| track.input.current.as_mut())
        {
            run.listened_until_us = now.wall_us;
        }
    }

    /// Restores a track from the result of [`Self::get_stored_init`] and from its latest `parts`,
    /// in order. A repeated request then has no effect, and one that was cut off gets the same
    /// positions again, which the origins recognize. The previous process would have received
    /// another section until `listened_until_us`.
    pub fn restore_track(
        &mut self,
        name: &str,
        (init, announced_at_us): (InitSection, i64),
        parts: &[PartInfo],
        listened_until_us: i64,
        now: Time,
    ) {
        let track = self.announce_init(
            name,
            init,
            Time {
                wall_us: announced_at_us,
                ..now
            },
        );
        track.updated_at_us = parts.last().map_or(listened_until_us, |part| {
            part.received_at_us.max(announced_at_us)
        });
        let track = self
            .tracks
            .get_mut(name)
            .expect("the track was just announced");
        let count = truncate_at_hole(parts)
            .iter()
            .rposition(|part| part.source.ends_with_fragment)
            .map_or(0, |index| index + 1);
        for part in parts[..count].iter().filter(|part| part.source.run_id != 0) {
            restore_part(
                track,
                &mut self.timing,
                part,
                Time {
                    wall_us: part.received_at_us,
                    ..now
                },
            );
        }
        let input = &mut track.input;
        // Version 1 stored no time, and wrote the file only at each upload.
        input.version_1_upload_us = (announced_at_us == 0).then_some(listened_until_us);
        input.version_1_part_us = parts.last().map(|part| part.received_at_us);
        self.timing.has_version_1_tracks |= announced_at_us == 0;
        if let Some(run) = &mut input.current {
            run.listened_until_us = listened_until_us;
            input.announcement.is_pending =
                run.id < announced_at_us || run.init != input.announcement.init;
        }
    }
}

/// The open segment's acknowledged parts may be neither in the checkpoint nor in the spool. A retry
/// must then be numbered from the first of them, so the later parts are left out.
fn truncate_at_hole(parts: &[PartInfo]) -> &[PartInfo] {
    let mut segments = parts
        .chunk_by(|first, second| (first.period, first.segment) == (second.period, second.segment));
    let open = segments.next_back().unwrap_or_default();
    let known_count = (open.iter().zip(0..))
        .take_while(|(part, number)| part.part == *number)
        .count();
    &parts[..parts.len() - open.len() + known_count]
}

/// Skips the parts before the first part 0 of their run, which has the section.
fn restore_part(
    track: &mut Track,
    timing: &mut Timing,
    part: &PartInfo,
    arrival: Time,
) -> Option<()> {
    let (source, input) = (&part.source, &mut track.input);
    if input
        .current
        .as_ref()
        .is_none_or(|run| run.id != source.run_id)
    {
        let init = InitSection::parse(part.init.as_ref()?).ok()?;
        let replaced =
            input
                .current
                .replace(Run::new(source.run_id, init, source.run_start_us, arrival));
        input.other_runs = replaced.into_iter().collect();
        input
            .other_runs
            .iter_mut()
            .for_each(|run| run.replaced_at_us = Some(source.run_id));
    }
    let run = input.current.as_mut()?;
    run.first_id = source.first_run_id;
    (run.arrival, run.path_number, run.is_restored) = (arrival, source.path_number, true);
    for &id in &source.fragments {
        run.record_accepted(id, Receipt::default());
        run.record_arrival(id, arrival);
    }

    let is_video = run.init.is_video();
    let end_us = if source.ends_with_fragment {
        run.latest.end_us + source.offset_us
    } else {
        part.start_us + part.duration_us
    };
    let anchor = Anchor {
        segment: part.segment,
        start_us: part.start_us,
        is_video,
    };
    timing.next_period = timing.next_period.max(part.period + 1);
    let nominal_us = timing.get_durations_or_default().nominal_us;
    let session = timing
        .sessions
        .entry(source.session)
        .or_insert_with(|| Session::new(source.session, anchor, arrival));
    session.record_period(part.period, part.segment);
    session.record_arrival(end_us, arrival.wall_us);
    let previous = track.assembler.cursor.filter(|_| part.part > 0);
    let segment_start_us = previous.map_or(part.start_us, |cursor| cursor.segment_start_us);
    let cursor = track.assembler.cursor.insert(Cursor {
        session: source.session,
        period: part.period,
        segment: part.segment,
        last: part.last,
        segment_start_us,
        end_us: part.start_us,
        is_video,
        has_segment_marks: false,
        is_uncertain: true,
        min_boundary_us: segment_start_us + nominal_us - TIMESTAMP_TOLERANCE_US,
    });
    cursor.record_media(session, part.start_us, end_us);
    track.assembler.key_frame_interval_us = source.key_frame_interval_us;
    track.assembler.next_part = part.part + 1;
    track.placement = Some(Placement {
        session: source.session,
        offset_us: source.offset_us,
        end_us,
        break_start_us: source.run_start_us,
        break_at_us: arrival.running_us,
    });
    Some(())
}
