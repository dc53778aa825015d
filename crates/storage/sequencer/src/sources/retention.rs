//! Removes recordings when they expire, and when their stream is deleted.

use livetier_timeline::Record;

use super::{SourceSettings, SourceTable};
use crate::{RuleVersion, Sequencer};

/// A recording outlives the window by this time, which covers the resolution of the clock.
const RETENTION_MARGIN_MS: u64 = 2000;
/// For at least this long, a gateway that has gone silent may hold media, and delays an end.
const MIN_REPORT_RETENTION_MS: u64 = 3_600_000;

impl Sequencer {
    /// Returns for how long the name `stream` keeps the recording of a source with `settings`.
    pub(super) fn get_retention_ms(&self, stream: &str, settings: SourceSettings) -> u64 {
        let stream = self.timeline.find_stream(stream);
        let window_ms = stream.map_or(u64::from(settings.window_s) * 1000, |stream| {
            stream.definition.window_us() / 1000
        });
        window_ms + RETENTION_MARGIN_MS
    }

    /// Whether a release before 0.3 of `gateway` has written `stream`, and may have left media in its
    /// spool, since no report of it has followed. Those releases used the parts API, with the writer name
    /// `GATEWAY.HASH.PERIOD`.
    pub fn awaits_first_report(&self, stream: &str, gateway: &str) -> bool {
        let Some(current) = (self.timeline.find_stream(stream)).filter(|current| !current.ended)
        else {
            return false;
        };
        let state = &self.streams[&current.epoch];
        let is_writer = [16, 32].into_iter().any(|length| {
            let writer = state.lease.writer.as_deref().unwrap_or_default();
            let suffix = writer.strip_prefix(&format!("{gateway:.length$}."));
            let hash = suffix.and_then(|suffix| Some(suffix.split_once('.')?.0));
            hash.is_some_and(|hash| hash.len() == 8 && u32::from_str_radix(hash, 16).is_ok())
        });
        let retention_ms = self.get_retention_ms(stream, SourceSettings::default());
        is_writer
            && self.clock_ms - state.updated_at_ms < retention_ms.max(MIN_REPORT_RETENTION_MS)
            && self.list_backlogs(stream).all(|(name, _)| name != gateway)
    }

    /// Publishes what the last command had no time for, and removes what has left the window.
    pub(crate) fn maintain_sources(&mut self, records: &mut Vec<Record>) {
        for name in Vec::from_iter(self.sources.streams.keys().cloned()) {
            self.publish_source(&name, records);
            self.expire_sources(name);
        }
    }

    fn expire_sources(&mut self, name: String) {
        let Some(mut entry) = self.sources.streams.remove(&name) else {
            return;
        };
        let stream = self.timeline.find_stream(&name);
        let publication =
            stream.and_then(|stream| self.streams[&stream.epoch].publication.as_ref());
        entry.sources.retain(|id, source| {
            let retention_ms = self.get_retention_ms(&name, source.settings);
            let oldest_ms = self.clock_ms.saturating_sub(retention_ms);
            for recording in source.tracks.values_mut() {
                recording.remove_parts_before(oldest_ms);
            }
            let is_retained = source.appended_at_ms >= oldest_ms
                || source.tracks.values().any(|track| !track.parts.is_empty())
                || publication.is_some_and(|publication| publication.source == *id);
            if !is_retained {
                entry
                    .arrival_index
                    .remove(&(source.indexed_at_us, id.clone()));
            }
            is_retained
        });
        entry.attempts.remove_expired(self.sources.clock_us);
        let has_sources = !entry.sources.is_empty();
        let retention_ms = self.get_retention_ms(&name, SourceSettings::default());
        // See `Sequencer::awaits_first_report`.
        let keeps_idle_reports = self.rule_version >= RuleVersion::V4 && stream.is_some();
        entry.gateways.retain(|_, report| {
            (has_sources || keeps_idle_reports || !report.is_idle)
                && self.clock_ms - report.clock_ms <= retention_ms.max(MIN_REPORT_RETENTION_MS)
        });
        if has_sources || !entry.gateways.is_empty() {
            self.sources.streams.insert(name, entry);
        }
    }
}

impl SourceTable {
    /// Keeps every run that has begun so far out of later streams called `name`.
    pub(crate) fn exclude_running_sources(&mut self, name: &str) {
        self.deleted_at_us.insert(name.into(), self.clock_us);
    }

    /// Like [`Self::exclude_running_sources`], for an end at `time_us` that no command has recorded.
    pub(crate) fn restore_end_time(&mut self, name: &str, time_us: i64) {
        self.deleted_at_us.entry(name.into()).or_insert(time_us);
    }

    /// Removes all parts of the deleted stream's sources. The sources remain, so that no gateway
    /// sends those parts again. A run that began after the stream's end was never one of them.
    pub(crate) fn delete_recordings(&mut self, name: &str, has_ended: bool) {
        if !has_ended || !self.deleted_at_us.contains_key(name) {
            self.exclude_running_sources(name);
        }
        let deleted_at_us = self.deleted_at_us[name];
        let Some(entry) = self.streams.get_mut(name) else {
            return;
        };
        entry.version += 1;
        entry.gateways.clear();
        entry.attempts = Default::default();
        (entry.arrival_index).retain(|(_, id)| entry.sources[id].started_at_us > deleted_at_us);
        let sources =
            (entry.sources.values_mut()).filter(|source| source.started_at_us <= deleted_at_us);
        for recording in sources.flat_map(|source| source.tracks.values_mut()) {
            recording.remove_parts_before(u64::MAX);
        }
    }
}
