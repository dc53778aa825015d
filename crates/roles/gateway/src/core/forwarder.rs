//! Schedules a stream's requests to the origins: the tracks' uploads, and the heartbeats that report
//! its backlog.

use std::{collections::BTreeMap, ops::Range};

use livetier_sequencer::sources::{AppendRequest, SourceState, SourceStatus, StreamLimits};
use livetier_timeline::InitId;

use super::{
    cutter::Grid,
    runs::Runs,
    sources::{Source, Sources},
    spool::FragmentInfo,
    types::{Action, CallError, CallId, Context},
    upload::{Upload, UploadContext},
};

/// Starts the identifier of a source whose earlier media was published through the parts API.
pub(crate) const CONTINUING_SOURCE_PREFIX: &str = "upgraded.";
const HEARTBEAT_INTERVAL_US: i64 = 250_000;
/// The tracks of a backlog are uploaded within this much arrival time of each other.
const MAX_SKEW_US: i64 = 4_000_000;
/// The first segment of a section has been assigned to its run within this many target durations.
const SECTION_TARGET_DURATIONS: i64 = 4;
/// Names the source in a heartbeat that concerns none.
const NO_SOURCE: &str = "heartbeat";

#[derive(Default)]
pub(crate) struct Forwarder {
    calls: BTreeMap<CallId, Call>,
    next_call: CallId,
    /// In running time.
    next_heartbeat_at_us: i64,
    /// The origins may count this gateway as one that receives the stream.
    pub is_registered: bool,
    /// The oldest arrival of media that is not in the spool yet, and limits the watermark.
    pub held_since_us: Option<i64>,
    /// See [`AppendRequest::clock_step_us`].
    pub clock_step_us: Option<Range<i64>>,
    /// The source of the latest reply with [`SourceState::Selected`], also to an earlier process.
    pub selected_source: Option<String>,
    /// The following fields are from the reply to this call, which is the latest that has one.
    status_call: CallId,
    limits: Option<StreamLimits>,
    published_sections: BTreeMap<String, InitId>,
    /// The latest video section that is not among those, and the running time until which its media is due.
    new_section: Option<(InitId, i64)>,
}

/// A request in progress.
pub(crate) struct Call {
    pub source: String,
    pub kind: CallKind,
    sent_at_us: i64,
}

pub(crate) enum CallKind {
    Upload { track: String },
    Heartbeat { is_last: bool },
    Lookup { run: String },
}

impl Forwarder {
    pub fn get_limits(&self) -> Option<StreamLimits> {
        self.limits
    }

    /// Returns the cluster time at which the call `id` began.
    pub fn get_call_time_us(&self, id: CallId) -> Option<i64> {
        Some(self.calls.get(&id)?.sent_at_us)
    }

    /// Tells the origins at once if the stream may change to the video section `id`.
    pub fn record_video_section(&mut self, id: InitId, context: &Context) {
        let mut published = self.published_sections.values().peekable();
        if published.peek().is_some() && published.all(|other| *other != id) {
            let timeout_us = SECTION_TARGET_DURATIONS * context.get_target_duration_us();
            self.new_section = Some((id, context.running_us + timeout_us));
            self.next_heartbeat_at_us = context.running_us;
        }
    }

    /// Returns the uploads that are due.
    pub fn start_uploads(
        &mut self,
        stream: &str,
        sources: &mut Sources,
        runs: &Runs,
        may_fill_hole: &dyn Fn(Range<i64>, &FragmentInfo) -> bool,
        context: &Context,
    ) -> Vec<Action> {
        self.new_section.take_if(|(id, until_us)| {
            context.running_us > *until_us
                || self.published_sections.values().any(|other| other == id)
        });
        let max_arrival_us = find_oldest_head_us(sources, |_| true).saturating_add(MAX_SKEW_US);
        // A standby that overtook the selected source would replace it, although its media is here.
        let max_standby_arrival_us =
            find_oldest_head_us(sources, |source| source.state == SourceState::Selected);
        // The origins' reply can show that all later generations of a run have the wrong number too.
        let unverified = sources.sources.iter().filter(|(_, source)| {
            (source.tracks.values()).any(|(track, uploader)| uploader.awaits_status(track))
        });
        let unverified =
            Vec::from_iter(unverified.filter_map(|(id, _)| runs.named.find_generation(id)));
        let mut uploads = Vec::new();
        for (id, source) in &mut sources.sources {
            if unverified.iter().any(|&(run, earlier)| {
                (runs.named.find_generation(id)).is_some_and(|own| own.0 == run && own.1 > earlier)
            }) {
                continue;
            }
            for (name, (track, uploader)) in &mut source.tracks {
                let upload_context = UploadContext {
                    context: *context,
                    track: name,
                    grid: Grid {
                        limits: context.limits,
                        boundary_us: source.boundary_us,
                    },
                    declaration: (runs.get_declarations(id)).and_then(|tracks| tracks.get(name)),
                    published_section: self.published_sections.get(name).copied(),
                    is_selected: source.state == SourceState::Selected,
                    max_arrival_us: match source.state {
                        SourceState::Standby => max_arrival_us.min(max_standby_arrival_us),
                        _ => max_arrival_us,
                    },
                    may_fill_hole,
                };
                let upload = uploader.start_upload(track, &mut sources.spool, &upload_context);
                uploads.extend(upload.map(|upload| (id.clone(), upload)));
            }
        }
        let start_upload = |(id, Upload { append, bodies }): (String, Upload)| {
            let kind = CallKind::Upload {
                track: append.track.clone(),
            };
            let mut request = create_request(stream, &id, sources.sources.get(&id), context);
            if let Some((run, generation)) = runs.named.find_generation(&id) {
                (request.run, request.generation) = (Some(run.into()), generation);
                request.has_restarted_numbers = runs.named.has_restarted_numbers(run);
            }
            request.tracks.push(append);
            request.complete_at_us = compute_watermark(sources, &request);
            self.start_call(request, kind, bodies)
        };
        uploads.into_iter().map(start_upload).collect()
    }

    /// Returns a heartbeat if one is due. That of an idle stream is the last. `sources` is `None`
    /// while the cluster clock is unknown.
    pub fn start_heartbeat(
        &mut self,
        stream: &str,
        sources: Option<&Sources>,
        is_idle: bool,
        context: &Context,
    ) -> Option<Action> {
        if context.running_us < self.next_heartbeat_at_us
            || (is_idle && !self.is_registered)
            || (self.calls.values()).any(|call| matches!(call.kind, CallKind::Heartbeat { .. }))
        {
            return None;
        }
        self.next_heartbeat_at_us = context.running_us + HEARTBEAT_INTERVAL_US;
        let newest = (sources.iter().flat_map(|sources| &sources.sources))
            .max_by_key(|(_, source)| source.received_at_us);
        let id = newest.map_or(NO_SOURCE, |(id, _)| id);
        let mut request = create_request(stream, id, newest.map(|(_, source)| source), context);
        request.is_idle = is_idle;
        request.complete_at_us = sources.map_or(0, |sources| compute_watermark(sources, &request));
        // The origins ignore a report whose time precedes that of an earlier one.
        let is_last = is_idle && sources.is_some();
        Some(self.start_call(request, CallKind::Heartbeat { is_last }, Vec::new()))
    }

    /// Returns a request for the sections and the derived sources of `source`, unless one is in progress.
    pub fn start_lookup(
        &mut self,
        stream: &str,
        (run, source): (&str, String),
        context: &Context,
    ) -> Option<Action> {
        let mut calls = self.calls.values();
        if calls.any(|call| matches!(call.kind, CallKind::Lookup { .. }) && call.source == source) {
            return None;
        }
        let mut request = create_request(stream, &source, None, context);
        request.include_sections = true;
        Some(self.start_call(request, CallKind::Lookup { run: run.into() }, Vec::new()))
    }

    /// Passes the result of the call `id` to its source and its track, and returns the call.
    pub fn handle_reply(
        &mut self,
        id: CallId,
        result: Result<&SourceStatus, CallError>,
        sources: &mut Sources,
        running_us: i64,
    ) -> Option<Call> {
        let call = self.calls.remove(&id)?;
        if let Ok(status) = result {
            if id >= self.status_call {
                (self.status_call, self.limits) = (id, status.limits);
                (self.published_sections).clone_from(&status.published_sections);
            }
            if matches!(call.kind, CallKind::Heartbeat { is_last: true }) {
                self.is_registered = id + 1 < self.next_call;
            }
        }
        match (&call.kind, &result) {
            (CallKind::Heartbeat { .. }, Ok(_)) => sources.rejection = None,
            (CallKind::Heartbeat { .. }, Err(CallError::Invalid(cause))) => {
                let source = Some(call.source.clone()).filter(|source| source != NO_SOURCE);
                sources.rejection = Some((source, cause.clone()));
            }
            _ => {}
        }
        let Some(source) = sources.sources.get_mut(&call.source) else {
            return Some(call);
        };
        if let Ok(status) = result
            && Some(id) > source.status_call
            && !matches!(call.kind, CallKind::Lookup { .. })
        {
            source.status_call = Some(id);
            (source.state, source.boundary_us) = (status.state, status.boundary_us);
            source.deleted_at_us = status.deleted_at_us;
            if status.state == SourceState::Selected {
                self.selected_source = Some(call.source.clone());
            }
            source.was_selected |= self.selected_source.as_ref() == Some(&call.source);
            source.refusals = (status.tracks.iter())
                .filter_map(|(name, track)| Some((name.clone(), track.refusal.clone()?)))
                .collect();
            source.gaps_us = (status.tracks.iter())
                .filter_map(|(name, track)| Some((name.clone(), track.gap_us.clone()?)))
                .collect();
        }
        if let CallKind::Upload { track } = &call.kind
            && let Some((_, uploader)) = source.tracks.get_mut(track)
        {
            let status = result.map(|status| status.tracks.get(track).cloned().unwrap_or_default());
            uploader.handle_reply(status, running_us);
        }
        Some(call)
    }

    fn start_call(
        &mut self,
        mut request: AppendRequest,
        kind: CallKind,
        bodies: Vec<bytes::Bytes>,
    ) -> Action {
        request.complete_at_us =
            (request.complete_at_us).min(self.held_since_us.unwrap_or(i64::MAX));
        request.has_new_section = self.new_section.is_some();
        request.clock_step_us.clone_from(&self.clock_step_us);
        let (id, source) = (self.next_call, request.source.clone());
        self.next_call += 1;
        self.is_registered = true;
        self.calls.insert(
            id,
            Call {
                source,
                kind,
                sent_at_us: request.sent_at_us,
            },
        );
        Action::CallOrigin(id, Box::new(request), bodies)
    }
}

fn create_request(
    stream: &str,
    id: &str,
    source: Option<&Source>,
    context: &Context,
) -> AppendRequest {
    AppendRequest {
        stream: stream.into(),
        source: id.into(),
        gateway: context.settings.gateway.clone(),
        sent_at_us: context.now_us,
        started_at_us: source.map_or(context.now_us, |source| source.started_at_us),
        continues_stream: id.starts_with(CONTINUING_SOURCE_PREFIX),
        settings: context.settings.source,
        ..AppendRequest::default()
    }
}

/// Returns the oldest arrival among the next uploads of the sources that `is_included` accepts, or
/// `i64::MAX`.
fn find_oldest_head_us(sources: &Sources, is_included: impl Fn(&Source) -> bool) -> i64 {
    let included = (sources.sources.values()).filter(|source| is_included(source));
    let tracks = included.flat_map(|source| source.tracks.values());
    let heads = tracks.filter_map(|(track, uploader)| {
        let head = sources.spool.get_fragment(track.get_head()?);
        uploader
            .rejection
            .is_none()
            .then_some(head.info.arrived_at_us)
    });
    heads.min().unwrap_or(i64::MAX)
}

/// Returns the oldest arrival among the fragments that are neither stored nor in `request`. Those
/// that the origins refuse do not count, or they would stop the stream's other runs.
fn compute_watermark(sources: &Sources, request: &AppendRequest) -> i64 {
    let mut watermark_us = request.sent_at_us;
    for (id, source) in &sources.sources {
        for (name, (track, _)) in
            (source.tracks.iter()).filter(|(_, (_, upload))| upload.rejection.is_none())
        {
            let mut appends = request.tracks.iter().filter(|_| *id == request.source);
            let append = appends.find(|append| append.track == *name);
            let sent_until_us =
                append.and_then(|append| Some(append.parts.last()?.last_sample.time_us));
            let mut infos = (track.list_arrivals()).map(|id| &sources.spool.get_fragment(id).info);
            if let Some(info) = infos.find(|info| Some(info.last_sample_us) > sent_until_us) {
                watermark_us = watermark_us.min(info.arrived_at_us);
            }
        }
    }
    watermark_us
}
