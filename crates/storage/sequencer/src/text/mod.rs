//! Subtitles and event tracks in the log.
//!
//! Uploaded cues and events wait in the [`Feed`] of their sender. After each command, every text track follows the
//! video as far as its [`Schedule`] allows. No rule for audio or video, and no plan, reads any of this
//! state, so subtitles cannot delay the media or cause a switch. See `journal/subtitles.md`.

mod event_feeds;
mod feed;
mod follower;
mod ownership;
mod placement;
mod progress;
mod retention;
mod schedule;
mod upload;
mod v3;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use livetier_timeline::{
    Epoch, MAX_NAME_LENGTH, Record, Stream, StreamDefinition, TrackDefinition, TrackId,
};
use serde::{Deserialize, Serialize};
pub use upload::{CueClock, TextExtent, TextSection, TextSender, TextUpload};

use self::{
    feed::{ActiveFeed, Arrival, Feed, SourceMedia, count_cue_bytes, merge_descriptions},
    follower::{
        Follower, create_header, find_reference, get_segment_duration_us, get_segment_times,
    },
    ownership::{NO_OWNER, Owner, Timelines},
    progress::Progress,
    schedule::{LogTime, Schedule},
};
use crate::{
    Command, Conflict, Outcome, Rejection, RuleVersion, Sequencer,
    editor::StreamEditor,
    sources::{PublishedSpan, Source, SourceCommand},
};

/// An upload whose cues are all later than this is refused.
const MAX_DELAY_US: i64 = 30_000_000;

/// The subtitles of all stream names. Cues can precede their stream.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TextTable(BTreeMap<String, StreamText>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct StreamText {
    feeds: BTreeMap<FeedKey, Feed>,
    /// For each text track, the owner of its newest part.
    tracks: BTreeMap<TrackId, (Owner, Schedule)>,
    /// What the stream has recently published of its sources, oldest first.
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    spans: VecDeque<PublishedSpan>,
}

/// A timeline, and the name that the sender gives the track. That of the feed of events is empty.
type FeedKey = (FeedTimeline, String);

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

impl TextTable {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl StreamText {
    fn is_empty(&self) -> bool {
        self.feeds.is_empty() && self.tracks.is_empty() && self.spans.is_empty()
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

    /// Lists the sections of the text and event tracks of the run called `run`.
    pub fn list_run_sections(&self, stream: &str, run: &str) -> Vec<TextSection> {
        let feeds = self
            .text
            .0
            .get(stream)
            .into_iter()
            .flat_map(|text| &text.feeds);
        let own = feeds.filter(
            |((timeline, _), _)| matches!(timeline, FeedTimeline::Run(name) if name == run),
        );
        own.filter_map(|(_, feed)| feed.section.clone()).collect()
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
        let is_v3 = self.rule_version() < RuleVersion::V4;
        self.check_text_stream_count(&upload.stream)?;
        if is_v3 {
            self.check_text_capacity_v3(upload, &key)?;
        } else if !upload.cues.is_empty() {
            self.check_run_not_excluded(&upload.stream, &key.0)?;
        }
        let mut arrival = Arrival {
            at_us: received_at_us.saturating_sub(upload.age_us),
            clock_ms: self.clock_ms,
            segment_duration_us: 2_000_000,
            segment_start_us: None,
        };
        let feed = (self.text.0.get(&upload.stream)).and_then(|text| text.feeds.get(&key));
        let progress =
            Progress::advance(feed.and_then(|feed| feed.progress), upload, arrival.at_us)
                .filter(|_| !is_v3 && !upload.is_direct());
        if let Some(stream) = self
            .timeline
            .find_stream(&upload.stream)
            .filter(|stream| !stream.ended)
        {
            check_format(&stream.definition, &upload.track)?;
            arrival.segment_duration_us = get_segment_duration_us(stream);
            arrival.segment_start_us = match self.check_text_times(stream, upload, &key.0) {
                Err(_) if progress.is_some_and(|progress| progress.has_stepped_back()) => None,
                result => result?,
            };
        }
        if !is_v3 {
            let added_bytes = feed.map_or_else(
                || count_cue_bytes(upload.cues.iter()),
                |feed| feed.count_new_bytes(upload),
            );
            let section_bytes = upload.section.as_ref().map_or(0, TextSection::count_bytes);
            self.reserve_feed_capacity(&upload.stream, &key, added_bytes + section_bytes)?;
        }
        let feeds = &mut self.text.0.entry(upload.stream.clone()).or_default().feeds;
        let feed = feeds.entry(key.clone()).or_default();
        feed.insert_upload(upload, arrival);
        feed.progress = progress;
        if upload.section.is_some() && !is_v3 {
            feed.section.clone_from(&upload.section);
        }
        match is_v3 {
            true => self.evict_feed_v3(&upload.stream),
            false => self.remove_passed_uploads(&upload.stream, &key),
        }
        Ok(Outcome::Applied)
    }

    /// Lets the text tracks follow what `command` has changed.
    pub(crate) fn follow_command(&mut self, command: &Command, records: &mut Vec<Record>) {
        let is_v3 = self.rule_version() < RuleVersion::V4;
        let name = match command {
            Command::PutText { upload, .. } => Some(upload.stream.as_str()),
            Command::Source(command) => match &**command {
                SourceCommand::Append { request, .. } => Some(request.stream.as_str()),
                SourceCommand::Plan(plan) => Some(plan.stream.as_str()),
                _ if is_v3 => None,
                SourceCommand::AddEvents { upload, .. } => Some(upload.stream.as_str()),
                SourceCommand::AdvanceClock { .. } => {
                    for name in Vec::from_iter(self.text.0.keys().cloned()) {
                        self.publish_text(&name, true, records);
                    }
                    None
                }
            },
            Command::Tick { .. } => {
                for name in Vec::from_iter(self.text.0.keys().cloned()) {
                    self.publish_text(&name, true, records);
                    match is_v3 {
                        true => self.expire_feeds_v3(&name),
                        false => self.expire_feeds(&name),
                    }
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
        let (epoch, is_v4) = (stream.epoch, self.rule_version() >= RuleVersion::V4);
        let span = is_v4.then(|| self.find_published_span(epoch)).flatten();
        let has_tracks = stream.definition.text_track_ids().next().is_some();
        // A source can be selected and left again without having published anything.
        let has_media = span.is_some() || !is_v4;
        if let Some(span) = span {
            (self.text.0.entry(name.into()).or_default()).record_span(span);
        }
        if !has_tracks && (self.text.0.get(name)).is_none_or(|text| text.feeds.is_empty()) {
            return;
        }
        let owner = self.get_owner(stream);
        let mut text = self.text.0.remove(name).unwrap_or_default();
        if is_v4 {
            self.claim_feeds(name, &owner, &mut text);
            self.publish_events((name, epoch), &mut text, !may_wait, records);
        }
        let timelines = self.list_timelines(name, &owner, &text);
        if has_media {
            (self.edit_epoch(epoch, records)).describe_text_tracks(&text, &timelines);
        }
        self.extend_text_tracks(
            (name, epoch),
            &mut text,
            &owner,
            (may_wait, !may_wait),
            records,
        );
        self.text.0.insert(name.into(), text);
    }

    /// Lets the text tracks reach the video without waiting, because another sender is about to continue them.
    pub(crate) fn flush_text(&mut self, name: &str, records: &mut Vec<Record>) {
        if let Some(stream) = self
            .timeline
            .find_stream(name)
            .filter(|stream| !stream.ended)
            && let (epoch, owner) = (stream.epoch, self.get_owner(stream))
            && let Some((key, mut text)) = self.text.0.remove_entry(name)
        {
            self.extend_text_tracks((name, epoch), &mut text, &owner, (false, false), records);
            self.text.0.insert(key, text);
        }
    }

    fn extend_text_tracks(
        &mut self,
        (name, epoch): (&str, Epoch),
        text: &mut StreamText,
        owner: &Owner,
        (may_wait, is_last_command): (bool, bool),
        records: &mut Vec<Record>,
    ) {
        let rule_version = self.rule_version();
        let definition = self.edit_epoch(epoch, records).stream().definition.clone();
        let time = may_wait.then(|| LogTime {
            now_us: self.get_cluster_time_us(),
            is_exact: owner.source.is_some(),
        });
        for track in definition.text_track_ids() {
            let (mut previous, mut schedule) =
                (text.tracks.remove(&track)).unwrap_or_else(|| (NO_OWNER, Schedule::default()));
            // A source that is selected again, as after a hole, keeps its timeline.
            if rule_version >= RuleVersion::V4
                && owner.source.is_some()
                && previous.source == owner.source
                && previous.term != owner.term
            {
                let create_key = |term| {
                    (
                        FeedTimeline::Term(term),
                        definition.tracks[usize::from(track)].name.clone(),
                    )
                };
                if let Some(feed) = text.feeds.remove(&create_key(previous.term)) {
                    text.feeds.insert(create_key(owner.term), feed);
                }
                previous.term = owner.term;
            }
            let mut follow_video = |sequencer: &mut Self,
                                    schedule: &mut Schedule,
                                    owner: &Owner,
                                    end_msn,
                                    time: Option<LogTime>| {
                let timelines = sequencer.list_timelines(name, owner, text);
                // Without `time`, the next source is known, or the stream ends.
                let source = (owner.source.as_ref()).and_then(|id| sequencer.get_source(name, id));
                let received_at_us = (source.filter(|_| time.is_some()))
                    .map_or(i64::MAX, Source::get_newest_arrival_us);
                let media = source
                    .filter(|_| !is_last_command)
                    .and_then(SourceMedia::new);
                let mut follower = Follower {
                    editor: &mut sequencer.edit_epoch(epoch, records),
                    track,
                    schedule,
                    feeds: select_feeds(
                        text,
                        &definition,
                        track,
                        &timelines,
                        (received_at_us, media),
                    ),
                    is_last_command,
                    ends_sender: !may_wait && !is_last_command,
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
            } else if previous != *owner {
                schedule.change_sender(rule_version);
            }
            follow_video(self, &mut schedule, owner, u64::MAX, time);
            text.tracks.insert(track, (owner.clone(), schedule));
        }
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
            .and_then(|msn| find_reference(stream, msn, None));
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
        let feeds = text.feeds.iter().filter(|((timeline, name), _)| {
            !name.is_empty()
                && matches!(timeline, FeedTimeline::Run(_) | FeedTimeline::Gateway(_))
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
    (received_at_us, media): (i64, Option<SourceMedia>),
) -> Vec<ActiveFeed<'a>> {
    let track = &definition.tracks[usize::from(track)];
    let feeds = text
        .feeds
        .iter_mut()
        .filter_map(|((timeline, name), feed)| {
            let arrivals_us = timelines.get(timeline)?.clone();
            let is_match = resolve_name(definition, name) == track.name
                && feed.description.get_text_format() == track.get_text_format();
            let is_unnamed = matches!(timeline, FeedTimeline::Gateway(_));
            is_match.then_some(ActiveFeed {
                feed,
                arrivals_us,
                received_at_us: if is_unnamed { received_at_us } else { i64::MAX },
                run_media: media.filter(|_| matches!(timeline, FeedTimeline::Run(_))),
            })
        });
    feeds.collect()
}
