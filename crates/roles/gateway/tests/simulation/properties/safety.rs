//! Properties 1 to 3: nothing confirmed is lost, and nothing wrong is published.

use super::{Checker, Verdict, output::PublishedSample, require};
use crate::{history::OperationKind, media::SampleId};

/// The planner cannot know the error of a gateway's clock, and allows for this much.
const CLOCK_TOLERANCE_US: i64 = 100_000;
/// Short fragments are joined up to this duration, and the log has one arrival for all of them.
const JOINED_PART_US: i64 = 334_000;

impl Checker<'_> {
    /// Property 1: every confirmed sample is retrievable, unless it expired, was deleted or lost its disks.
    pub(super) fn check_retrieval(&self) -> Verdict<u64> {
        let deleted_at_us = self.list_commit_times(OperationKind::Delete).max();
        let mut sample_count = 0;
        for id in self.scenario.list_samples() {
            let recorded_at_us = self.output.recorded_at_us[id];
            let is_deleted = |time_us| Some(time_us) <= deleted_at_us;
            if recorded_at_us.is_some_and(is_deleted) || self.output.is_lost[id] {
                continue;
            }
            require!(
                self.output.is_retrievable[id] || recorded_at_us.is_none(),
                "1: removed from its recording",
                "{id:?}"
            );
            let confirmation = self.input.get_receipts(id).iter().find(|receipt| {
                (receipt.confirmed_at_us).is_some_and(|time_us| !is_deleted(time_us))
                    && self.input.find_disk_loss(receipt).is_none()
            });
            if let Some(receipt) = confirmation {
                sample_count += 1;
                require!(
                    self.output.is_retrievable[id] || self.has_retrievable_copy(id),
                    "1: confirmed and not retrievable",
                    "{id:?}, {receipt:?}"
                );
            }
        }
        Ok(sample_count)
    }

    /// Of locked encoders that share one fixed URL, the first copy of a sample counts.
    fn has_retrievable_copy(&self, id: SampleId) -> bool {
        let settings = &self.scenario.runs[id.run].settings;
        let runs = self.scenario.runs.iter();
        let mut copies = runs
            .filter(|run| run.settings.gateways == settings.gateways)
            .flat_map(|run| run.tracks.get(id.track))
            .flat_map(|track| &track.samples)
            .filter(|copy| copy.capture_time_us == id.capture_time_us);
        settings.is_locked
            && !settings.has_name
            && copies.any(|copy| {
                self.output.recorded_at_us[*copy].is_some() || self.output.is_lost[*copy]
            })
    }

    /// Property 2: every published sample has an unbroken chain from its key frame. Its section is checked
    /// when it is decoded.
    pub(super) fn check_decoding(&self) -> Verdict<u64> {
        for samples in &self.output.tracks {
            for (index, sample) in samples.iter().enumerate() {
                let previous = index.checked_sub(1).map(|index| &samples[index]);
                let is_chained = previous.is_some_and(|previous| {
                    is_successor(previous.id, sample.id) && !is_after_break(previous, sample)
                });
                require!(
                    sample.id.is_key_frame || is_chained,
                    "2: broken chain",
                    "{sample:?} follows {previous:?}"
                );
            }
        }
        Ok(self.output.tracks.iter().map(Vec::len).sum::<usize>() as u64)
    }

    /// Property 3: no track publishes the samples of a run out of order. Duplicates are found in decoding.
    pub(super) fn check_order(&self) -> Verdict {
        for samples in &self.output.tracks {
            let mut newest = std::collections::BTreeMap::new();
            let mut newest_by_source = std::collections::BTreeMap::new();
            for sample in samples {
                let sources = self.output.get_unrelated_sources(sample.id);
                if let Some(sources) = sources.filter(|sources| sources.len() == 1) {
                    let previous = newest_by_source
                        .insert((sample.id.run, sample.id.track, sources), sample.id.index);
                    require!(
                        previous < Some(sample.id.index),
                        "3: out of order",
                        "{sample:?} follows index {previous:?} of its source"
                    );
                }
                let previous = newest.insert((sample.id.run, sample.id.track), sample.id);
                require!(
                    previous.is_none_or(|previous| {
                        previous.index < sample.id.index
                            || self.may_be_reordered(previous, sample.id)
                    }),
                    "3: out of order",
                    "{sample:?} follows {previous:?}"
                );
            }
        }
        Ok(())
    }

    /// Whether the log may take two samples of one run for those of two runs. A reused name can divide a
    /// run between two sources, which equal an encoder that has restarted with its clock set back. The
    /// log must be able to publish that, so only the real planner keeps their order.
    fn may_be_reordered(&self, previous: SampleId, id: SampleId) -> bool {
        let get_source =
            |id| (self.output.append_index[id]).map(|index| &self.history.appends[index].source);
        (self
            .output
            .get_unrelated_sources(previous)
            .zip(self.output.get_unrelated_sources(id)))
        .is_some_and(|(earlier, later)| earlier.len() > 1 || earlier != later)
            || (self.scenario.has_random_planner
                && self.scenario.reuses_run_names
                && get_source(previous) != get_source(id))
    }

    /// Property 3: after a deletion, no run is published of which a gateway had confirmed media or the
    /// origins had a part, and no sample that had reached a gateway.
    pub(super) fn check_deletions(&self) -> Verdict {
        for deleted_at_us in self.list_commit_times(OperationKind::Delete) {
            // A run that began after a stream's end is no part of that stream.
            let previous_us = self
                .list_commit_times(OperationKind::Delete)
                .filter(|&time_us| time_us < deleted_at_us)
                .max();
            let ends_us = self
                .list_commit_times(OperationKind::End)
                .filter(|&time_us| Some(time_us) > previous_us);
            let deleted_at_us = ends_us.fold(deleted_at_us, i64::min);
            let is_before =
                |time_us: Option<i64>| time_us.is_some_and(|time_us| time_us < deleted_at_us);
            let mut is_deleted_run = vec![false; self.scenario.runs.len()];
            for id in self.scenario.list_samples() {
                is_deleted_run[id.run] |= is_before(self.output.recorded_at_us[id])
                    || self.input.get_receipts(id).iter().any(|receipt| {
                        is_before(receipt.confirmed_at_us)
                            && self.input.find_disk_loss(receipt).is_none()
                    });
            }
            // Without a name, a section that arrives after the deletion opens a run.
            for (run, tracks) in self.input.tracks.iter().enumerate() {
                let mut sections = tracks.iter().flat_map(|track| &track.section);
                is_deleted_run[run] &= self.scenario.has_run_names
                    || sections.all(|section| section.time_us < deleted_at_us);
            }
            for sample in self.output.tracks.iter().flatten() {
                if sample.time_us > deleted_at_us {
                    let receipts = self.input.get_receipts(sample.id);
                    require!(
                        receipts
                            .iter()
                            .any(|receipt| receipt.time_us >= deleted_at_us),
                        "3: sample published after its deletion",
                        "{sample:?}, deleted at {deleted_at_us}"
                    );
                    require!(
                        !is_deleted_run[sample.id.run],
                        "3: run published after its deletion",
                        "{sample:?}, deleted at {deleted_at_us}"
                    );
                }
            }
        }
        Ok(())
    }

    /// Property 3: locked runs follow each other by capture time. For others, only the order of arrival can
    /// be observed, so a switch goes back by no more than the difference between their delays.
    pub(super) fn check_order_of_runs(&self) -> Verdict {
        let pairs = (self.output.tracks.iter()).flat_map(|samples| samples.array_windows());
        for [previous, sample] in pairs.filter(|[left, right]| left.id.run != right.id.run) {
            if sample.id.capture_time_us > previous.id.capture_time_us {
                continue;
            }
            require!(
                !self.scenario.runs[sample.id.run].settings.is_locked,
                "3: locked runs overlap",
                "{sample:?} follows {previous:?}"
            );
            let earlier_us = self.input.get_receipts(previous.id)[0].time_us;
            let later_us = self.get_part_arrival_us(sample);
            require!(
                later_us + CLOCK_TOLERANCE_US >= earlier_us
                    || self.may_be_restart(previous.id, sample),
                "3: runs out of order",
                "{sample:?} arrived at {later_us}, and follows {previous:?}, which arrived at {earlier_us}"
            );
        }
        Ok(())
    }

    /// Whether the input up to the switch to `next` equals that of one encoder that has restarted while
    /// the requests of its old run were late. Property 4 then demands all of the new run. That needs a
    /// shared gateway, no punctual uploads that show an overlap, and an old run that began first or was
    /// published before the new one had a section.
    fn may_be_restart(&self, previous: SampleId, next: &PublishedSample) -> bool {
        let [old, new] = [previous, next.id].map(|id| &self.scenario.runs[id.run]);
        let find_start_us = |run: usize| {
            let sections = self.input.tracks[run]
                .iter()
                .flat_map(|track| &track.section);
            let receipts = self.input.list_receipts(run).chain(sections);
            receipts.map(|receipt| receipt.time_us).min().unwrap()
        };
        let first_arrival_us = self.input.get_receipts(next.id)[0].time_us;
        let [(is_old_steady, _), (is_new_steady, delay_us)] =
            [previous, next.id].map(|id| self.measure_uploads(id, next.time_us));
        let mut latest_start_us = next.id.capture_time_us + new.settings.input_delay_us + delay_us;
        if !is_new_steady {
            latest_start_us = latest_start_us.max(first_arrival_us);
        }
        let end_us = previous.capture_time_us + old.settings.input_delay_us;
        let tolerance_us = CLOCK_TOLERANCE_US + self.get_clock_error_us();
        // Media without its section cannot be forwarded, so nothing shows the origins its early start.
        let mut sections = self.input.tracks[next.id.run]
            .iter()
            .flat_map(|track| &track.section);
        let is_start_hidden =
            sections.all(|section| Some(section.time_us) > self.output.published_at_us[previous]);
        old.settings.gateways == new.settings.gateways
            && (is_start_hidden
                || find_start_us(previous.run) <= find_start_us(next.id.run) + CLOCK_TOLERANCE_US)
            && (!is_old_steady || end_us <= latest_start_us + tolerance_us)
    }

    /// Returns whether the track of `id` has had two separate and punctual uploads that were recorded
    /// before `until_us`, and the least delay of any upload.
    fn measure_uploads(&self, id: SampleId, until_us: i64) -> (bool, i64) {
        let track = self.scenario.get_track(id);
        let uploads = track.fragments.iter().filter_map(|fragment| {
            let id = track.samples[fragment.samples.end - 1];
            let recorded_at_us =
                self.output.recorded_at_us[id].filter(|&at_us| at_us <= until_us)?;
            let mut receipts = self.input.get_receipts(id).iter();
            let receipt = receipts.find(|receipt| {
                (self.input.find_loss(receipt)).is_none_or(|time_us| recorded_at_us < time_us)
            })?;
            Some((receipt.time_us, receipt.time_us - fragment.due_time_us))
        });
        let punctual = (uploads.clone()).filter(|&(_, delay_us)| delay_us <= CLOCK_TOLERANCE_US);
        let times_us = punctual.map(|(time_us, _)| time_us);
        let is_steady =
            (times_us.clone().min().zip(times_us.max())).is_some_and(|(first_us, last_us)| {
                last_us - first_us > CLOCK_TOLERANCE_US + JOINED_PART_US
            });
        (
            is_steady,
            uploads.map(|(_, delay_us)| delay_us).min().unwrap_or(0),
        )
    }

    /// Audio follows its run's video, so a part counts as arrived when the latest track's has.
    fn get_part_arrival_us(&self, first: &PublishedSample) -> i64 {
        let samples = self.output.tracks.iter().flat_map(|samples| {
            let index = samples.partition_point(|sample| sample.header.msn < first.header.msn);
            let rest = samples[index..].iter().enumerate();
            rest.take_while(|(index, sample)| *index == 0 || !sample.starts_part)
        });
        let samples = samples.filter(|(_, sample)| sample.id.run == first.id.run);
        let receipts = samples.flat_map(|(_, sample)| self.input.get_receipts(sample.id));
        let own = self.input.get_receipts(first.id).iter();
        receipts
            .chain(own)
            .map(|receipt| receipt.time_us)
            .max()
            .unwrap()
    }

    /// A gateway's cluster clock trails the origins' by the time that a reply takes.
    pub(super) fn get_clock_error_us(&self) -> i64 {
        self.scenario.max_latency_us
    }

    /// A playlist declares each skip: with a gap, or with a discontinuity, which every change
    /// between unlocked runs needs.
    pub(super) fn check_declarations(&self) -> Verdict {
        let pairs = (self.output.tracks.iter()).flat_map(|samples| samples.array_windows());
        for [previous, sample] in pairs.filter(|[left, right]| !is_successor(left.id, right.id)) {
            let track = self.scenario.get_track(sample.id);
            let is_same_timeline = previous.id.run == sample.id.run
                || self.scenario.runs[sample.id.run].settings.is_locked;
            let step_us = sample.id.capture_time_us - previous.id.capture_time_us;
            let is_continuous = step_us.abs_diff(track.get_sample_duration_us()) <= 1;
            require!(
                previous.header.discontinuity_sequence < sample.header.discontinuity_sequence
                    || is_same_timeline
                        && (is_continuous
                            || sample.follows_gap
                            || self.is_declared_later(previous, sample)),
                "2: undeclared skip",
                "{sample:?} follows {previous:?}"
            );
        }
        Ok(())
    }

    /// All tracks of a segment share one period. So if other tracks are ahead of `sample`, the first
    /// segment that none has begun has the discontinuity.
    fn is_declared_later(&self, previous: &PublishedSample, sample: &PublishedSample) -> bool {
        let samples = self.output.tracks.iter().flatten();
        let samples = samples.filter(|other| other.epoch == sample.epoch);
        let earlier = samples
            .clone()
            .filter(|other| other.time_us <= sample.time_us);
        let newest_msn = earlier.map(|other| other.header.msn).max();
        let mut later = samples.filter(|other| Some(other.header.msn) > newest_msn);
        later.all(|other| {
            other.header.discontinuity_sequence > previous.header.discontinuity_sequence
        })
    }

    pub(super) fn list_commit_times(&self, kind: OperationKind) -> impl Iterator<Item = i64> {
        let operations = self.history.operations.iter();
        (operations.filter(move |operation| operation.kind == kind))
            .map(|operation| operation.committed_at_us)
    }
}

fn is_successor(previous: SampleId, id: SampleId) -> bool {
    (previous.run, previous.track, previous.index + 1) == (id.run, id.track, id.index)
}

/// A player resets its decoder at a discontinuity and at a gap.
fn is_after_break(previous: &PublishedSample, sample: &PublishedSample) -> bool {
    sample.follows_gap
        || previous.header.discontinuity_sequence != sample.header.discontinuity_sequence
}
