//! Validates and applies a gateway's request.

use livetier_timeline::{MAX_INIT_BYTES, MAX_PART_BYTES, MAX_TRACKS, validate_name};

use super::{
    AppendRequest, GatewayReport, MAX_APPEND_EVENTS, MAX_APPEND_PARTS, Numbering, Recording,
    Source, SourceEvent, SourcePart, StreamSources, TrackAppend, recording::is_in_order,
    run_order::list_run_sources,
};
use crate::{
    MAX_STREAMS, Rejection, RuleVersion, Sequencer, dates::DATE_RANGE_US, parts::validate_size,
};

/// An encoder that restarts every 2 s stays below this in the default window.
const MAX_SOURCES: usize = 4096;
const MAX_GATEWAYS: usize = 256;
/// Limits the initialization sections in all recordings of a stream.
const MAX_SECTION_BYTES: usize = 32 << 20;
/// The longest target duration, with the margin by which a segment may exceed it.
const MAX_PART_DURATION_US: u64 = 30_499_999;
/// Gateways send a heartbeat every 250 ms, so a longer pause in all their requests is an outage.
const MIN_OUTAGE_US: i64 = 600_000;
/// A backlog has shrunk when the age of its oldest media has fallen by this much.
const MIN_DRAIN_US: i64 = 1_000_000;

impl Sequencer {
    /// Records the parts and the watermark of `request`. Returns whether it stored a part.
    pub(super) fn record_request(
        &mut self,
        request: &AppendRequest,
        received_at_us: i64,
    ) -> Result<bool, Rejection> {
        request.validate()?;
        self.check_source_capacity(request)?;
        let now_us = self
            .sources
            .raise_clock(received_at_us.max(request.sent_at_us));
        let deleted_at_us = self.get_deleted_at_us(&request.stream);
        let window_ms = self.get_retention_ms(&request.stream, request.settings);
        let entry = self
            .sources
            .streams
            .entry(request.stream.clone())
            .or_default();
        let (mut is_stored, mut is_complete) = (false, true);
        for append in &request.tracks {
            let is_accepted =
                entry.append_parts(request, append, self.clock_ms, window_ms, self.rule_version);
            is_stored |= is_accepted;
            is_complete &= is_accepted || append.parts.is_empty();
        }
        // A gateway that has lost its disk takes a step back for the start of the run.
        let run_start_us = (request.run.as_ref())
            .filter(|_| request.generation != 0 && self.rule_version >= RuleVersion::V4)
            .and_then(|run| {
                list_run_sources(&entry.sources, run)
                    .map(|(_, source)| source.started_at_us)
                    .min()
            });
        if let Some(source) = entry.sources.get_mut(&request.source) {
            source.started_at_us = source.started_at_us.min(run_start_us.unwrap_or(i64::MAX));
            // Another gateway may have stored the sender's samples first, with a later start.
            let has_samples =
                |append: &TrackAppend| !append.parts.is_empty() || append.pending_from_us.is_some();
            if request.tracks.iter().any(has_samples) {
                source.started_at_us = source.started_at_us.min(request.started_at_us);
            }
            // A gateway that loses its disk must still learn that the run was deleted.
            if Some(source.started_at_us) <= deleted_at_us {
                source.appended_at_ms = self.clock_ms;
            }
            if source.run.is_none() && self.rule_version >= crate::RuleVersion::V4 {
                (source.run, source.generation) = (request.run.clone(), request.generation);
            }
            source.has_restarted_numbers |=
                request.has_restarted_numbers && self.rule_version >= RuleVersion::V4;
            source.continues_stream |= request.continues_stream;
            if !source.gateways.contains(&request.gateway) {
                source.gateways.insert(request.gateway.clone());
            }
            if is_stored {
                (source.settings, source.appended_at_us) = (request.settings, now_us);
                source.appended_at_ms = self.clock_ms;
                let parts = request.tracks.iter().flat_map(|append| &append.parts);
                let mut key = (source.indexed_at_us, request.source.clone());
                entry.arrival_index.remove(&key);
                key.0 = parts.map(|part| part.arrived_at_us).fold(key.0, i64::max);
                source.indexed_at_us = key.0;
                if Some(source.started_at_us) > deleted_at_us {
                    entry.arrival_index.insert(key);
                }
            }
        }
        if is_stored {
            entry.assign_events(request);
        }
        entry.record_report(
            request,
            is_complete,
            now_us,
            self.clock_ms,
            self.rule_version,
        );
        Ok(is_stored)
    }

    fn check_source_capacity(&self, request: &AppendRequest) -> Result<(), Rejection> {
        let Some(entry) = self.sources.streams.get(&request.stream) else {
            // A deleted stream's sources remain for its window, so that no gateway sends them again.
            let names = self.sources.streams.iter().filter(|(name, entry)| {
                self.rule_version < RuleVersion::V4
                    || !entry.arrival_index.is_empty()
                    || !self.sources.deleted_at_us.contains_key(*name)
            });
            return check_count("streams with sources", names.count() + 1, MAX_STREAMS);
        };
        let source = entry.sources.get(&request.source);
        let is_new_gateway = !entry.gateways.contains_key(&request.gateway);
        let gateway_count = entry.gateways.len() + usize::from(is_new_gateway);
        check_count("gateways of the stream", gateway_count, MAX_GATEWAYS)?;
        let source_count = entry.sources.len() + usize::from(source.is_none());
        check_count("runs in the stream's window", source_count, MAX_SOURCES)?;
        let new_tracks = (request.tracks.iter()).filter(|append| {
            source.is_none_or(|source| !source.tracks.contains_key(&append.track))
        });
        let track_count = source.map_or(0, |source| source.tracks.len()) + new_tracks.count();
        check_count("tracks of the run", track_count, MAX_TRACKS)?;
        let sections = request.tracks.iter().flat_map(|append| &append.sections);
        let added_bytes: usize = sections.map(|bytes| bytes.len()).sum();
        if added_bytes == 0 {
            return Ok(());
        }
        let recordings = entry
            .sources
            .values()
            .flat_map(|source| source.tracks.values());
        let stored_bytes: usize = recordings.map(Recording::count_section_bytes).sum();
        check_count(
            "bytes in the initialization sections of the stream's runs",
            stored_bytes + added_bytes,
            MAX_SECTION_BYTES,
        )
    }
}

impl StreamSources {
    /// Returns whether the parts of `append` were stored.
    fn append_parts(
        &mut self,
        request: &AppendRequest,
        append: &TrackAppend,
        clock_ms: u64,
        retention_ms: u64,
        rule_version: RuleVersion,
    ) -> bool {
        let source = self.sources.get_mut(&request.source);
        let stored = source.and_then(|source| source.tracks.get_mut(&append.track));
        let mut created = Recording::default();
        let is_new = stored.is_none();
        let recording = stored.unwrap_or(&mut created);
        if append.parts.is_empty()
            || (is_new && append.description.is_none())
            || !recording.insert_parts(append, clock_ms, retention_ms, rule_version)
        {
            return false;
        }
        if !is_new && rule_version >= RuleVersion::V4 {
            recording.record_codec_change(append);
        }
        if let Some(position) = append.position
            && rule_version >= RuleVersion::V4
        {
            recording.numbering = Some(Numbering::add_position(recording.numbering, position));
        }
        if let Some(description) = &append.description {
            recording.description = rule_version.restrict_description(description);
        }
        if is_new {
            let source = self.sources.entry(request.source.clone());
            let source = source.or_insert_with(|| Source {
                started_at_us: request.started_at_us,
                ..Source::default()
            });
            source.tracks.insert(append.track.clone(), created);
        }
        if let Some(source) = self.sources.get_mut(&request.source) {
            source.insert_events(&append.events);
        }
        true
    }

    fn record_report(
        &mut self,
        request: &AppendRequest,
        is_complete: bool,
        now_us: i64,
        clock_ms: u64,
        rule_version: RuleVersion,
    ) {
        let times_us = self.gateways.values().map(|report| report.received_at_us);
        let previous_us = times_us.max().unwrap_or(0);
        if now_us - previous_us > MIN_OUTAGE_US {
            (self.unreachable_at_us, self.reachable_at_us) = (previous_us, now_us);
        }
        let report: &mut GatewayReport = self.gateways.entry(request.gateway.clone()).or_default();
        let has_returned = now_us - report.received_at_us > MIN_OUTAGE_US;
        (report.received_at_us, report.clock_ms) = (now_us, clock_ms);
        let step_us = (request.clock_step_us.as_ref()).map(|step_us| (step_us.start, step_us.end));
        report.clock_step_us = report.clock_step_us.max(step_us);
        if is_complete {
            report.complete_at_us = report.complete_at_us.max(request.complete_at_us);
        }
        if rule_version >= RuleVersion::V4 {
            let age_us = now_us - report.complete_at_us;
            report.drain_us = Some(match report.drain_us {
                Some((time_us, peak_us)) if !has_returned && peak_us - age_us < MIN_DRAIN_US => {
                    (time_us, peak_us.max(age_us))
                }
                _ => (now_us, age_us),
            });
        }
        if request.sent_at_us >= report.sent_at_us {
            (report.sent_at_us, report.is_idle) = (request.sent_at_us, request.is_idle);
            report.has_new_section = request.has_new_section && rule_version >= RuleVersion::V4;
        }
    }
}

impl AppendRequest {
    /// Whether `sent_at_us` continues a time that an origin has sent. Any other request must wait
    /// until its origin knows the cluster time, because the reply sets the sender's clock.
    pub fn is_synchronized(&self) -> bool {
        self.complete_at_us > 0
    }

    /// Checks everything that does not depend on the log's state.
    pub fn validate(&self) -> Result<(), Rejection> {
        validate_name("stream name", &self.stream)?;
        validate_name("run name", &self.source)?;
        (self.run.iter()).try_for_each(|run| validate_name("run name", run))?;
        validate_size("the length of gateway", self.gateway.len() as u64, 256)?;
        validate_size("window_s", self.settings.window_s.into(), 86_400)?;
        validate_time("sent_at_us", self.sent_at_us)?;
        validate_time("started_at_us", self.started_at_us)?;
        validate_time("complete_at_us", self.complete_at_us)?;
        let mut steps_us =
            (self.clock_step_us.iter()).flat_map(|step_us| [step_us.start, step_us.end]);
        steps_us.try_for_each(|time_us| validate_time("clock_step_us", time_us))?;
        check_count("tracks of the request", self.tracks.len(), MAX_TRACKS)?;
        let part_count = self.tracks.iter().map(|append| append.parts.len()).sum();
        check_count("parts of the request", part_count, MAX_APPEND_PARTS)?;
        self.tracks.iter().try_for_each(validate_append)
    }
}

fn validate_append(append: &TrackAppend) -> Result<(), Rejection> {
    validate_name("track name", &append.track)?;
    (append.description.iter()).try_for_each(|description| description.validate())?;
    if (append.description.iter()).any(|description| description.get_text_format().is_some()) {
        return Err(Rejection::Invalid(format!(
            "track {:?} has subtitles, which a source does not record",
            append.track
        )));
    }
    for bytes in &append.sections {
        let description = "the initialization section's size in bytes";
        validate_size(description, bytes.len() as u64, MAX_INIT_BYTES as u64)?;
    }
    check_count("keys of an append", append.keys.len(), append.parts.len())?;
    for (_, key) in &append.keys {
        check_count(
            "bytes in a key's pssh boxes",
            key.pssh.len(),
            MAX_INIT_BYTES,
        )?;
    }
    check_count(
        "events of an append",
        append.events.len(),
        MAX_APPEND_EVENTS,
    )?;
    if let Some(position) = &append.position {
        validate_time("position.start_us", position.start_us)?;
        validate_time("position.arrived_at_us", position.arrived_at_us)?;
        validate_time(
            "the magnitude of position.shift_us",
            position.shift_us.saturating_abs(),
        )?;
    }
    append.events.iter().try_for_each(SourceEvent::validate)?;
    append.parts.iter().try_for_each(validate_part)?;
    match (append.parts.array_windows()).find(|[earlier, later]| !is_in_order(earlier, later)) {
        Some([_, later]) => Err(Rejection::Invalid(format!(
            "the part of track {:?} at start_us {} does not follow the one before it",
            append.track, later.start_us
        ))),
        None => Ok(()),
    }
}

fn validate_part(part: &SourcePart) -> Result<(), Rejection> {
    validate_time("start_us", part.start_us)?;
    validate_time("end_us", part.end_us)?;
    validate_time("arrived_at_us", part.arrived_at_us)?;
    validate_size(
        "the part's size in bytes",
        part.length.into(),
        MAX_PART_BYTES.into(),
    )?;
    validate_size(
        "the part's duration in microseconds",
        part.duration_us().max(0) as u64,
        MAX_PART_DURATION_US,
    )?;
    if !(part.start_us..=part.end_us).contains(&part.last_sample.time_us) {
        return Err(Rejection::Invalid(format!(
            "last_sample.time_us is {}, but must be from {} to {}",
            part.last_sample.time_us, part.start_us, part.end_us
        )));
    }
    Ok(())
}

/// The range leaves room for any sum or difference of a few times.
pub(super) fn validate_time(field: &str, time_us: i64) -> Result<(), Rejection> {
    if DATE_RANGE_US.contains(&time_us) {
        return Ok(());
    }
    Err(Rejection::Invalid(format!(
        "{field} is {time_us}, but must be from 0 to {}",
        DATE_RANGE_US.end - 1
    )))
}

pub(super) fn check_count(items: &str, count: usize, maximum: usize) -> Result<(), Rejection> {
    if count <= maximum {
        return Ok(());
    }
    Err(Rejection::Invalid(format!(
        "the number of {items} would be {count}, but must be at most {maximum}"
    )))
}
