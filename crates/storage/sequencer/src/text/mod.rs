//! Subtitles in the log.
//!
//! Uploaded cues wait in the [`Feed`] of their sender. After each command, every text track follows the
//! video as far as its [`Schedule`] allows. No rule for audio or video, and no plan, reads any of this
//! state, so subtitles cannot delay the media or cause a switch. See `journal/subtitles.md`.

mod feed;
mod follower;
mod schedule;
mod upload;

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use livetier_timeline::{
    MAX_NAME_LENGTH, Record, Stream, StreamDefinition, TrackDefinition, TrackId,
};
use serde::{Deserialize, Serialize};
pub use upload::{CueClock, TextExtent, TextSender, TextUpload};

use self::{
    feed::{ActiveFeed, Arrival, Feed, count_cue_bytes, merge_descriptions},
    follower::{
        Follower, create_header, find_reference, get_segment_duration_us, get_segment_times,
    },
    schedule::{LogTime, MAX_DELAY_US, Schedule},
};
use crate::{
    Command, Conflict, MAX_STREAMS, Outcome, Rejection, RuleVersion, Sequencer,
    editor::StreamEditor,
    parts::validate_size,
    sources::{Source, SourceCommand},
};

/// Limits the unpublished cues of one sender and track, and of one stream.
const MAX_FEED_BYTES: usize = 4 << 20;
const MAX_STREAM_BYTES: usize = 32 << 20;
/// Beyond this many feeds of one stream, the least recently updated is dropped.
const MAX_FEEDS: usize = 256;
/// A standby's cues are kept for this long on the cluster clock, unless they are a prepared file.
const STANDBY_RETENTION_US: i64 = 300_000_000;
/// A feed that is not being published is dropped after this time without an upload.
const FEED_RETENTION_MS: u64 = 86_400_000;

/// The subtitles of all stream names. Cues can precede their stream.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TextTable(BTreeMap<String, StreamText>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct StreamText {
    /// By their timeline, and by the name that their sender gives the track.
    feeds: BTreeMap<(FeedTimeline, String), Feed>,
    /// For each text track, the owner of its newest part.
    tracks: BTreeMap<TrackId, (Owner, Schedule)>,
}

/// The media with which a feed's cues are published.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum FeedTimeline {
    /// Any, because the cues have dates.
    Dates,
    /// That of one [`crate::WriterLease::writer_term`].
    Term(u64),
    Run(String),
    Gateway(String),
}

/// Who writes a stream's audio and video.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Owner {
    term: u64,
    source: Option<String>,
}

/// Precedes the first owner of a text track. No sender's cues belong to the segments of earlier owners.
const NO_OWNER: Owner = Owner {
    term: u64::MAX,
    source: None,
};

/// For each timeline that belongs to an owner, the arrivals that do.
type Timelines = BTreeMap<FeedTimeline, Range<i64>>;

impl TextTable {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn remove_stream(&mut self, name: &str) {
        self.0.remove(name);
    }
}

impl Sequencer {
    /// Returns the initialization section that `writer` has sent for a text track.
    pub fn find_text_section(
        &self,
        stream: &Stream,
        track: TrackId,
        writer: &str,
    ) -> Option<&Bytes> {
        let sections = &self.streams[&stream.epoch].tracks[usize::from(track)].inits;
        let find_section = |writer| sections.iter().find(|(name, _)| name == writer);
        Some(&find_section(writer).or(find_section(""))?.1)
    }

    pub(crate) fn put_text(
        &mut self,
        upload: &TextUpload,
        received_at_us: i64,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        upload.validate()?;
        let timeline = match &upload.sender {
            TextSender::Run(name) => FeedTimeline::Run(name.clone()),
            TextSender::Gateway(name) => FeedTimeline::Gateway(name.clone()),
            TextSender::Writer(writer) => {
                let editor = self.edit_stream(&upload.stream, records)?;
                editor.check_text_writer(upload, writer)?;
                FeedTimeline::Term(editor.state.lease.writer_term)
            }
        };
        let timeline = match upload.clock {
            CueClock::Date => FeedTimeline::Dates,
            CueClock::Media | CueClock::Mpeg2 => timeline,
        };
        let key = (timeline, upload.track.name.clone());
        self.check_text_capacity(upload, &key)?;
        let mut arrival = Arrival {
            at_us: received_at_us.saturating_sub(upload.age_us),
            clock_ms: self.clock_ms,
            segment_duration_us: 2_000_000,
            segment_start_us: None,
        };
        if let Some(stream) = self
            .timeline
            .find_stream(&upload.stream)
            .filter(|stream| !stream.ended)
        {
            check_format(&stream.definition, &upload.track)?;
            arrival.segment_duration_us = get_segment_duration_us(stream);
            arrival.segment_start_us = self.check_text_times(stream, upload, &key.0)?;
        }
        let feeds = &mut self.text.0.entry(upload.stream.clone()).or_default().feeds;
        feeds.entry(key).or_default().insert_upload(upload, arrival);
        if feeds.len() > MAX_FEEDS
            && let Some((oldest, _)) = feeds.iter().min_by_key(|(_, feed)| feed.updated_at_ms)
        {
            feeds.remove(&oldest.clone());
        }
        Ok(Outcome::Applied)
    }

    /// Lets the text tracks follow what `command` has changed.
    pub(crate) fn follow_command(&mut self, command: &Command, records: &mut Vec<Record>) {
        let name = match command {
            Command::PutText { upload, .. } => Some(upload.stream.as_str()),
            Command::Source(command) => match &**command {
                SourceCommand::Append { request, .. } => Some(request.stream.as_str()),
                SourceCommand::Plan(plan) => Some(plan.stream.as_str()),
                SourceCommand::AdvanceClock { .. } if self.rule_version() >= RuleVersion::V4 => {
                    for name in Vec::from_iter(self.text.0.keys().cloned()) {
                        self.publish_text(&name, true, records);
                    }
                    None
                }
                _ => None,
            },
            Command::Tick { .. } => {
                for name in Vec::from_iter(self.text.0.keys().cloned()) {
                    self.publish_text(&name, true, records);
                    self.expire_feeds(&name);
                }
                None
            }
            _ => command.get_stream_name(),
        };
        if let Some(name) = name {
            self.publish_text(name, true, records);
        }
    }

    /// Extends the text tracks of the stream `name`. Unless they `may_wait`, they reach the video's end.
    pub(crate) fn publish_text(&mut self, name: &str, may_wait: bool, records: &mut Vec<Record>) {
        let Some(stream) = self
            .timeline
            .find_stream(name)
            .filter(|stream| !stream.ended)
        else {
            return;
        };
        if !self.text.0.contains_key(name) && stream.definition.text_track_ids().next().is_none() {
            return;
        }
        let (epoch, owner) = (stream.epoch, self.get_owner(stream));
        let mut text = self.text.0.remove(name).unwrap_or_default();
        let timelines = self.list_timelines(name, &owner, &text);
        (self.edit_epoch(epoch, records)).describe_text_tracks(&text, &timelines);
        let definition = self.edit_epoch(epoch, records).stream().definition.clone();
        let time = may_wait.then(|| LogTime {
            now_us: self.get_cluster_time_us(),
            is_exact: owner.source.is_some(),
        });
        for track in definition.text_track_ids() {
            let (previous, mut schedule) =
                (text.tracks.remove(&track)).unwrap_or_else(|| (NO_OWNER, Schedule::default()));
            let mut follow_video =
                |sequencer: &mut Self, schedule: &mut Schedule, owner: &Owner, end_msn, time| {
                    let timelines = sequencer.list_timelines(name, owner, &text);
                    let mut follower = Follower {
                        rule_version: sequencer.rule_version(),
                        editor: &mut sequencer.edit_epoch(epoch, records),
                        track,
                        schedule,
                        feeds: select_feeds(&mut text, &definition, track, &timelines),
                        is_last_command: !may_wait,
                    };
                    follower.publish_parts(end_msn, time)
                };
            if previous.term != owner.term {
                let end_msn = self.streams[&epoch].lease.first_msn.unwrap_or(0);
                if !follow_video(self, &mut schedule, &previous, end_msn, None) {
                    text.tracks.insert(track, (previous, schedule));
                    continue;
                }
                schedule.reset_timeline();
            } else if previous != owner {
                schedule.change_sender();
            }
            follow_video(self, &mut schedule, &owner, u64::MAX, time);
            text.tracks.insert(track, (owner.clone(), schedule));
        }
        self.text.0.insert(name.into(), text);
    }

    fn get_owner(&self, stream: &Stream) -> Owner {
        let lease = &self.streams[&stream.epoch].lease;
        let source = (lease.writer.as_deref()).and_then(|writer| writer.strip_prefix("run="));
        Owner {
            term: lease.writer_term,
            source: source.map(String::from),
        }
    }

    fn list_timelines(&self, name: &str, owner: &Owner, text: &StreamText) -> Timelines {
        let timelines = text.feeds.keys().filter_map(|(timeline, _)| {
            Some((timeline.clone(), self.find_arrivals(name, owner, timeline)?))
        });
        timelines.collect()
    }

    /// Returns the arrivals on `timeline` that belong to `owner`, if any do.
    fn find_arrivals(
        &self,
        name: &str,
        owner: &Owner,
        timeline: &FeedTimeline,
    ) -> Option<Range<i64>> {
        let is_owned = match timeline {
            FeedTimeline::Dates => true,
            FeedTimeline::Term(term) => *term == owner.term,
            FeedTimeline::Run(run) => {
                let id = owner.source.as_ref()?;
                match self.get_source(name, id) {
                    Some(source) => source.belongs_to_run(id, run),
                    None => Source::default().belongs_to_run(id, run),
                }
            }
            FeedTimeline::Gateway(gateway) => {
                let source = self.get_source(name, owner.source.as_ref()?)?;
                let later_starts_us = (self.list_sources(name))
                    .filter(|(_, other)| other.started_at_us > source.started_at_us)
                    .filter(|(_, other)| other.gateways.contains(gateway))
                    .map(|(_, other)| other.started_at_us);
                let arrivals_us = source.started_at_us..later_starts_us.min().unwrap_or(i64::MAX);
                return source.gateways.contains(gateway).then_some(arrivals_us);
            }
        };
        is_owned.then_some(i64::MIN..i64::MAX)
    }

    fn check_text_capacity(
        &self,
        upload: &TextUpload,
        key: &(FeedTimeline, String),
    ) -> Result<(), Rejection> {
        let text = self.text.0.get(&upload.stream);
        let name_count = self.text.0.len() + usize::from(text.is_none());
        validate_size(
            "the number of streams with subtitles",
            name_count as u64,
            2 * MAX_STREAMS as u64,
        )?;
        let feeds = || text.into_iter().flat_map(|text| &text.feeds);
        let added_bytes = count_cue_bytes(upload.cues.iter()).max(1);
        let own_feeds = feeds().filter(|(other, _)| *other == key);
        let own_bytes: usize = own_feeds.map(|(_, feed)| feed.count_bytes()).sum();
        let total_bytes: usize = feeds().map(|(_, feed)| feed.count_bytes()).sum();
        validate_size(
            "the size in bytes of the track's unpublished cues",
            (own_bytes + added_bytes) as u64,
            MAX_FEED_BYTES as u64,
        )?;
        validate_size(
            "the size in bytes of the stream's unpublished cues",
            (total_bytes + added_bytes) as u64,
            MAX_STREAM_BYTES as u64,
        )
    }

    /// Refuses cues that the stream has passed by far. Returns the decode time of the newest complete
    /// segment, if `timeline` is being published.
    fn check_text_times(
        &self,
        stream: &Stream,
        upload: &TextUpload,
        timeline: &FeedTimeline,
    ) -> Result<Option<i64>, Rejection> {
        let state = &self.streams[&stream.epoch];
        let positions = stream
            .tracks
            .iter()
            .filter_map(|track| track.next_position());
        let newest_msn = positions.max().and_then(|next| next.msn.checked_sub(1));
        let reference = (newest_msn.filter(|&msn| Some(msn) >= state.lease.first_msn))
            .filter(|_| {
                self.find_arrivals(&stream.name, &self.get_owner(stream), timeline)
                    .is_some()
            })
            .and_then(|msn| find_reference(stream, msn));
        let Some(segment) =
            reference.map(|segment| get_segment_times(create_header(stream, segment)))
        else {
            return Ok(None);
        };
        let ends_us = upload
            .cues
            .iter()
            .map(|cue| cue.end_us + upload.clock.compute_offset_us(cue.end_us, segment));
        let lateness_us = ends_us
            .max()
            .map_or(0, |end_us| segment.decode_time_us - end_us);
        // The text of a run without a name can precede the restart that gives it its timeline.
        if lateness_us > MAX_DELAY_US && !matches!(timeline, FeedTimeline::Gateway(_)) {
            return Err(Rejection::Invalid(format!(
                "the last cue ends {} s before the video, whose decode time is {} s; cues need the \
                 timestamps of the video, and may be up to {} s late",
                lateness_us / 1_000_000,
                segment.decode_time_us / 1_000_000,
                MAX_DELAY_US / 1_000_000,
            )));
        }
        Ok(Some(segment.decode_time_us))
    }

    fn expire_feeds(&mut self, name: &str) {
        let Some(mut text) = self.text.0.remove(name) else {
            return;
        };
        let owner = self
            .timeline
            .find_stream(name)
            .map(|stream| self.get_owner(stream));
        let timelines = (owner.as_ref()).map(|owner| self.list_timelines(name, owner, &text));
        let oldest_us = self.get_cluster_time_us() - STANDBY_RETENTION_US;
        text.feeds.retain(|(timeline, _), feed| {
            let arrivals_us = timelines
                .as_ref()
                .and_then(|timelines| timelines.get(timeline));
            feed.cues.retain(|pending| {
                arrivals_us.is_some_and(|range_us| range_us.contains(&pending.arrived_at_us))
                    || pending.arrived_at_us >= oldest_us
                    || (pending.is_prepared && matches!(timeline, FeedTimeline::Run(_)))
            });
            let retention_ms = match feed.cues.is_empty() {
                true => STANDBY_RETENTION_US as u64 / 1000,
                false => FEED_RETENTION_MS,
            };
            arrivals_us.is_some()
                || (!matches!(timeline, FeedTimeline::Term(_))
                    && self.clock_ms - feed.updated_at_ms <= retention_ms)
        });
        if !text.feeds.is_empty() || !text.tracks.is_empty() {
            self.text.0.insert(name.into(), text);
        }
    }
}

impl StreamEditor<'_> {
    fn check_text_writer(&self, upload: &TextUpload, writer: &str) -> Result<(), Rejection> {
        let track = self.find_track(&upload.track.name)?;
        self.check_not_ended(track)?;
        let holder = self.state.lease.writer.as_deref();
        if !writer.is_empty() && holder.is_some_and(|holder| holder != writer) {
            return Err(self.create_rejection(track, Conflict::OtherWriter));
        }
        Ok(())
    }

    /// Adds the tracks that the published run has, and updates what it states about them.
    fn describe_text_tracks(&mut self, text: &StreamText, timelines: &Timelines) {
        let feeds = text.feeds.iter().filter(|((timeline, _), _)| {
            matches!(timeline, FeedTimeline::Run(_) | FeedTimeline::Gateway(_))
                && timelines.contains_key(timeline)
        });
        // One feed describes each track, so that no two descriptions alternate.
        for (name, feed) in BTreeMap::from_iter(feeds.map(|((_, name), feed)| (name, feed))) {
            let definition = &self.stream().definition;
            let mut new = TrackDefinition {
                name: resolve_name(definition, name),
                ..feed.description.clone()
            };
            match definition.tracks.iter().find(|old| old.name == new.name) {
                Some(old) if old.get_text_format() != new.get_text_format() => continue,
                Some(old) => {
                    (new.default, new.bandwidth) = (old.default, old.bandwidth);
                    new = merge_descriptions(old, new);
                }
                None => {}
            }
            let writer = self.state.lease.writer.clone().unwrap_or_default();
            // A stream that has reached its limit of tracks continues without this one.
            let _ = self.put_track(&new, None, &writer);
        }
    }
}

/// Returns the name in the stream of the text track that its sender calls `name`.
fn resolve_name(definition: &StreamDefinition, name: &str) -> String {
    const SUFFIX: &str = "-text";
    match definition.find_track(name) {
        Some(track) if !definition.is_text(track) => {
            format!(
                "{name:.length$}{SUFFIX}",
                length = MAX_NAME_LENGTH - SUFFIX.len()
            )
        }
        _ => name.into(),
    }
}

fn check_format(definition: &StreamDefinition, new: &TrackDefinition) -> Result<(), Rejection> {
    let name = resolve_name(definition, &new.name);
    match definition.tracks.iter().find(|old| old.name == name) {
        Some(old) if old.get_text_format() != new.get_text_format() => {
            Err(Rejection::Invalid(format!(
                "the subtitles have codec {}, but track {name:?} has {}; use another track name",
                new.codecs, old.codecs
            )))
        }
        _ => Ok(()),
    }
}

fn select_feeds<'a>(
    text: &'a mut StreamText,
    definition: &StreamDefinition,
    track: TrackId,
    timelines: &Timelines,
) -> Vec<ActiveFeed<'a>> {
    let track = &definition.tracks[usize::from(track)];
    let feeds = text
        .feeds
        .iter_mut()
        .filter_map(|((timeline, name), feed)| {
            let arrivals_us = timelines.get(timeline)?.clone();
            let is_match = resolve_name(definition, name) == track.name
                && feed.description.get_text_format() == track.get_text_format();
            is_match.then_some(ActiveFeed { feed, arrivals_us })
        });
    feeds.collect()
}
