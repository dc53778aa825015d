//! One request of an encoder, from its body to its reply.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use livetier_cmaf::{CmafError, InitSection, Item, Splitter};
use livetier_timeline::InitId;

use super::{
    binding::Binding,
    runs::{Runs, Version},
    signals::find_invalid_event,
    sources::Sources,
    spool::{FragmentId, FragmentInfo, Media, WRITE_DELAY_US},
    types::{Context, RequestId},
};
use crate::{
    declarations::{MAX_MPD_BYTES, parse_declarations},
    failure::{Failure, FailureReason},
    fixed_url::Assignment,
    paths,
};

const MAX_MANIFEST_BYTES: usize = 16 << 20;
/// How long a segment of a named run waits for an initialization section on another connection.
const SECTION_TIMEOUT_US: i64 = 2_000_000;
/// The origins may have the section, so they must have been reachable for this long too.
const SECTION_LOOKUP_US: i64 = 1_500_000;
const MAX_SECTION_WAIT_US: i64 = 15_000_000;
/// A request with its own section is ended by a refusal only within this time. Ending it later could
/// stop an encoder that a supervisor then restarts as a new run.
const EARLY_REFUSAL_US: i64 = 2_000_000;

pub(crate) struct Request {
    id: RequestId,
    run: Option<String>,
    file: String,
    /// On the cluster clock, and in running time.
    opened_at_us: i64,
    opened_at_running_us: i64,
    opened_at_reachable_us: i64,
    /// The start of the body, if that is the encoder's manifest or another file without media.
    manifest: Option<Vec<u8>>,
    splitter: Splitter,
    /// The bytes of the body that have not been handled.
    buffered_bytes: usize,
    /// Complete items, each with its arrival on the cluster clock and in running time.
    items: VecDeque<(Item, i64, i64)>,
    /// Present once the body has ended, or the rest of it is of no use.
    end: Option<Result<(), Failure>>,
    /// All items are handled, and only the reply remains.
    is_closed: bool,
    has_section: bool,
    binding: Option<Binding>,
    /// The accepted fragments that may not be on the origins yet.
    fragments: VecDeque<FragmentId>,
    has_fragment: bool,
    /// The run has another section, which matters only if no fragment follows this request's.
    section_conflict: Option<Failure>,
    awaited_version: Option<Version>,
    /// The first failure that did not end the request.
    failure: Option<Failure>,
}

/// The parts of a stream that a request changes.
pub(crate) struct Target<'a> {
    pub runs: &'a mut Runs,
    pub sources: &'a mut Sources,
    pub context: Context<'a>,
    /// Failures to show now, because the request may last for hours.
    pub reports: Vec<Failure>,
    /// The latest section that has arrived for a video track.
    pub video_section: Option<InitId>,
}

impl Request {
    /// `path` follows `/v1/cmaf/STREAM/`.
    pub fn new(id: RequestId, path: &str, context: &Context) -> Self {
        let location = paths::split_run(path);
        let (run, file) = location.clone().unwrap_or((None, path));
        Self {
            id,
            run: run.map(String::from),
            file: file.into(),
            opened_at_us: context.now_us,
            opened_at_running_us: context.running_us,
            opened_at_reachable_us: context.reachable_us,
            manifest: paths::is_auxiliary_file(file).then(Vec::new),
            splitter: Splitter::default(),
            buffered_bytes: 0,
            items: VecDeque::new(),
            end: location.err().map(Err),
            is_closed: false,
            has_section: false,
            binding: None,
            fragments: VecDeque::new(),
            has_fragment: false,
            section_conflict: None,
            awaited_version: None,
            failure: None,
        }
    }

    /// Returns whether the request has something new to handle.
    pub fn push_bytes(&mut self, bytes: &[u8], context: &Context) -> bool {
        if self.end.is_some() {
            return false;
        }
        let item_count = self.items.len();
        self.buffered_bytes += bytes.len();
        self.end = self
            .split_items(bytes, context)
            .err()
            .map(|error| Err(error.into()));
        self.end.is_some() || self.items.len() > item_count
    }

    /// Returns the size of the body's bytes that the request holds.
    pub fn count_bytes(&self) -> usize {
        self.manifest.as_ref().map_or(self.buffered_bytes, Vec::len)
    }

    pub fn finish_body(&mut self, result: Result<(), Failure>) {
        let result = result.and_then(|()| Ok(self.splitter.check_end()?));
        self.end.get_or_insert(result);
    }

    /// Handles the items that need not wait. Returns the reply once it is known.
    pub fn advance(&mut self, target: &mut Target) -> Option<Result<(), Failure>> {
        while let Some((item, arrived_at_us, running_us)) = self.items.front().cloned() {
            let (Item::Init(bytes) | Item::Fragment(bytes)) = &item;
            let result = match &item {
                // What follows the section shows whether the number in the path is that of a segment.
                Item::Init(_)
                    if self.items.len() == 1
                        && self.end.is_none()
                        && !self.has_section
                        && paths::may_be_segment(&self.file) =>
                {
                    return None;
                }
                Item::Init(_) => {
                    let result = self.handle_section(bytes, arrived_at_us, target);
                    target
                        .runs
                        .record_section_result(&self.file, result.as_ref().err());
                    result
                }
                Item::Fragment(_) => {
                    self.handle_fragment(bytes, (arrived_at_us, running_us), target)?
                }
            };
            self.items.pop_front();
            self.buffered_bytes -= bytes.len();
            if let Err(failure) = result {
                self.items.clear();
                self.end = Some(Err(failure));
            }
        }
        let end = self.end.clone()?;
        if !self.is_closed {
            self.close(end.is_ok(), target);
        }
        if let Some(failure) = end.err().or(self.failure.take()) {
            return Some(Err(failure));
        }
        let spool = &mut target.sources.spool;
        if !self.fragments.iter().all(|&id| spool.is_durable(id)) {
            return None;
        }
        if let Some(version) = self.awaited_version
            && let Err(failure) = target.runs.get_result(version)?
        {
            return Some(Err(failure));
        }
        for &id in &self.fragments {
            if let Some(fragment) = spool.find_fragment_mut(id) {
                fragment.is_confirmed = true;
            }
        }
        let binding = self.binding.as_ref().filter(|_| self.has_fragment);
        Some(binding.map_or(Ok(()), |binding| binding.check_publication(target.sources)))
    }

    /// Makes the reply `failure` if the request has brought the fragment `id`.
    pub fn record_loss(&mut self, id: FragmentId, failure: &Failure) {
        if self.fragments.contains(&id) {
            self.failure.get_or_insert_with(|| failure.clone());
        }
    }

    /// Makes the reply `failure` if that only waits for the write of a fragment.
    pub fn record_write_failure(&mut self, sources: &Sources, running_us: i64, failure: &Failure) {
        if self.is_closed
            && (self.fragments.iter()).any(|&id| sources.spool.is_write_due(id, running_us))
        {
            self.failure.get_or_insert_with(|| failure.clone());
        }
    }

    /// Returns the name of the request's run and a source of it, if the origins must be asked about that.
    pub fn find_lookup(&self, runs: &Runs) -> Option<(&str, String)> {
        let (run, lacks_section) = (
            self.run.as_deref()?,
            !self.items.is_empty() && self.binding.is_none(),
        );
        Some((run, runs.named.find_lookup_source(run, lacks_section)?))
    }

    /// Returns the arrival of the first item that waits for the first lookup of its run, or at a step.
    pub fn find_held_arrival_us(&self, runs: &Runs) -> Option<i64> {
        let is_held = (runs.named.find_lookup_source(self.run.as_deref()?, false)).is_some()
            || self.binding.is_some();
        Some(self.items.front().filter(|_| is_held)?.1)
    }

    /// Whether the request may still bring the samples of `hole_us`, which `next` follows.
    pub fn may_fill_hole(&self, hole_us: &Range<i64>, next: &FragmentInfo) -> bool {
        let binding = self.binding.as_ref();
        match binding.and_then(|binding| Some((binding, binding.latest_us?))) {
            _ if self.is_closed || self.manifest.is_some() => false,
            Some((binding, (_, end_us))) => {
                (&binding.source, &binding.track) == (&next.source, &next.track)
                    && hole_us.contains(&end_us)
            }
            None => {
                self.opened_at_us <= next.arrived_at_us
                    && self
                        .run
                        .as_ref()
                        .is_none_or(|run| next.source.starts_with(run))
                    && paths::derive_segment_track(&self.file) == next.track
            }
        }
    }

    /// Yields the request's readings of the cluster clock.
    pub fn list_times_mut(&mut self) -> impl Iterator<Item = &mut i64> {
        (self
            .items
            .iter_mut()
            .map(|(_, arrived_at_us, _)| arrived_at_us))
        .chain((self.binding.as_mut()).map(|binding| &mut binding.started_at_us))
        .chain([&mut self.opened_at_us])
    }

    fn split_items(&mut self, bytes: &[u8], context: &Context) -> Result<(), CmafError> {
        let Some(prefix) = &mut self.manifest else {
            self.splitter.push_bytes(bytes);
            while let Some(item) = self.splitter.poll_item()? {
                (self.items).push_back((item, context.now_us, context.running_us));
            }
            return Ok(());
        };
        prefix.extend(bytes.iter().take(MAX_MPD_BYTES - prefix.len()));
        if self.buffered_bytes > MAX_MANIFEST_BYTES {
            return Err(CmafError::TooLarge {
                object: "the manifest",
                limit_bytes: MAX_MANIFEST_BYTES,
            });
        }
        Ok(())
    }

    fn handle_section(
        &mut self,
        bytes: &Bytes,
        arrived_at_us: i64,
        target: &mut Target,
    ) -> Result<(), Failure> {
        let (init, context) = (InitSection::parse(bytes)?, target.context);
        let is_repeated =
            (self.run.as_ref()).is_some_and(|run| target.runs.named.has_section(run, &init));
        if init.is_video() && !is_repeated {
            target.video_section = Some(InitId::compute(&init.bytes));
        }
        let (previous, has_media) = (self.binding.take(), self.items.len() > 1);
        if let Some(run) = &self.run {
            let named = &mut target.runs.named;
            let track = match previous {
                Some(binding) => binding.track,
                None => named.name_track(run, (&self.file, has_media), &init)?,
            };
            self.section_conflict = named
                .insert_section((run, &track), &self.file, &init, context.now_us)
                .err();
            let started_at_us = named.record_use(run, context.now_us);
            self.has_section = true;
            self.bind(run.clone(), track, init, (started_at_us, 0));
        } else {
            (target.runs.fixed).handle_section(
                self.id,
                (&self.file, has_media),
                (init, arrived_at_us),
                &context.to_fixed_url(),
            )?;
        }
        self.has_section = true;
        Ok(())
    }

    /// Returns `None` while the fragment waits for its run. An error ends the request.
    fn handle_fragment(
        &mut self,
        bytes: &Bytes,
        arrival_us: (i64, i64),
        target: &mut Target,
    ) -> Option<Result<(), Failure>> {
        if self.binding.is_none() {
            match self.assign_fragment(bytes, arrival_us, target) {
                Assignment::Run {
                    run,
                    track,
                    init,
                    began_at_us,
                    shift_us,
                } => self.bind(run, track, *init, (began_at_us, shift_us)),
                Assignment::Wait => return None,
                Assignment::Unreadable(error) => {
                    return Some(self.handle_read_error(error, target));
                }
                Assignment::Refuse(failure) => {
                    return Some(Err(target.runs.explain_failure(&self.file, failure)));
                }
            }
        }
        self.section_conflict = None;
        let binding = self.binding.as_mut()?;
        if binding.unassigned.is_empty() {
            if let Err(error) = binding.read_fragments(bytes, target.runs, target.sources) {
                return Some(self.handle_read_error(error, target));
            }
            if self.run.is_none() && binding.steps_back() {
                self.binding = None;
                return self.handle_fragment(bytes, arrival_us, target);
            }
        }
        while let Some(binding) = &mut self.binding
            && let Some(fragment) = binding.unassigned.front()
        {
            if self.run.is_none() {
                let (fixed, context) = (&mut target.runs.fixed, target.context.to_fixed_url());
                fixed.record_fragment(self.id, fragment, arrival_us.0, &context);
                if fragment.independent
                    && let Some(run) = fixed.regroup_track(self.id, fragment, context.process_id)
                {
                    (binding.source, binding.started_at_us) = run;
                }
            }
            let latest = match self.items.back() {
                Some((Item::Fragment(bytes), at_us, _)) if self.items.len() > 1 => {
                    Some((bytes, *at_us))
                }
                _ => None,
            };
            let result = (binding.assign_next_fragment(arrival_us.0, latest, target)?)
                .map_err(Failure::from)
                .and_then(|(info, media)| self.accept_fragment(info, media, target))
                .or_else(|failure| self.handle_refusal(failure, target));
            if result.is_err() {
                return Some(result);
            }
        }
        Some(Ok(()))
    }

    fn assign_fragment(
        &self,
        bytes: &Bytes,
        (arrived_at_us, arrived_at_running_us): (i64, i64),
        Target { runs, context, .. }: &mut Target,
    ) -> Assignment {
        let Some(run) = &self.run else {
            let context = context.to_fixed_url();
            let first = (bytes, arrived_at_us);
            let latest = match self.items.back() {
                Some((Item::Fragment(bytes), arrived_at_us, _)) => (bytes, *arrived_at_us),
                _ => first,
            };
            return (runs.fixed).assign_fragment(self.id, &self.file, [first, latest], &context);
        };
        let waited_us = context.running_us - arrived_at_running_us;
        match runs.named.assign_segment(run, &self.file, context.now_us) {
            Assignment::Wait
                if waited_us >= MAX_SECTION_WAIT_US
                    || (waited_us >= SECTION_TIMEOUT_US
                        && context.reachable_us - self.opened_at_reachable_us
                            >= SECTION_LOOKUP_US) =>
            {
                Assignment::Refuse(runs.named.describe_missing_section(run, &self.file))
            }
            assignment => assignment,
        }
    }

    fn bind(
        &mut self,
        source: String,
        track: String,
        init: InitSection,
        (started_at_us, shift_us): (i64, i64),
    ) {
        let (name, segment_number) = paths::split_segment_number(&self.file);
        let segment_number = segment_number.filter(|_| !self.has_section || name == track);
        self.binding = Some(Binding {
            run: self.run.clone(),
            source,
            track,
            segment_number,
            init: Arc::new(init),
            started_at_us,
            shift_us,
            reader: None,
            unassigned: VecDeque::new(),
            latest_us: None,
            latest_sample: None,
            is_continuous: false,
            is_before_step: false,
            held_since_us: None,
        });
    }

    fn accept_fragment(
        &mut self,
        mut info: FragmentInfo,
        media: Media,
        target: &mut Target,
    ) -> Result<(), Failure> {
        let (binding, context) = (self.binding.as_mut(), target.context);
        let binding = binding.expect("a fragment is read with its binding");
        (target.reports).extend(find_invalid_event(&media.fragment, &media.init));
        // Only the name says whose frames such a fragment needs.
        let (is_first, is_independent) = (binding.latest_us.is_none(), media.fragment.independent);
        let (run, named) = (self.run.as_deref(), &mut target.runs.named);
        let may_follow_other_encoder = is_first
            && media.init.is_video()
            && !is_independent
            && run.is_some_and(|run| {
                named.has_conflict(run, &info.track)
                    || (!self.has_section && named.is_section_repeated(run, &info.track))
            });
        binding.record_fragment(&mut info);
        info.reachable_at_us = binding.held_since_us.take().unwrap_or(context.reachable_us);
        let id = target
            .sources
            .accept_fragment(info, media, may_follow_other_encoder, &context)?;
        (binding.is_continuous, self.has_fragment) = (true, true);
        if let Some(run) = run.filter(|_| is_first || is_independent) {
            named.set_section_repeated(run, &binding.track, false);
        }
        let spool = &mut target.sources.spool;
        while (self
            .fragments
            .pop_front_if(|id| spool.find_fragment_mut(*id).is_none()))
        .is_some()
        {}
        self.fragments.push_back(id);
        binding.check_publication(target.sources)
    }

    /// An unreadable fragment costs only itself, unless it shows that none will be readable.
    fn handle_read_error(&mut self, error: CmafError, target: &mut Target) -> Result<(), Failure> {
        if error.is_systematic() && !self.has_fragment {
            return Err(error.into());
        }
        self.record_failure(error.into(), target);
        Ok(())
    }

    /// Ends a request that cannot succeed. Otherwise it reads on: later fragments may be usable, and
    /// closing the request could end the encoder.
    fn handle_refusal(&mut self, failure: Failure, target: &mut Target) -> Result<(), Failure> {
        let age_us = target.context.running_us - self.opened_at_running_us;
        let is_fatal = match failure.reason {
            FailureReason::InvalidInput => !self.has_fragment,
            FailureReason::Incompatible
            | FailureReason::StreamEnded
            | FailureReason::StreamDeleted => self.has_section && age_us < EARLY_REFUSAL_US,
            _ => false,
        };
        if is_fatal {
            return Err(failure);
        }
        self.record_failure(failure, target);
        Ok(())
    }

    /// Reports `failure` now, and makes it the reply unless an earlier one is.
    fn record_failure(&mut self, failure: Failure, target: &mut Target) {
        target.reports.push(failure.clone());
        self.failure.get_or_insert(failure);
    }

    /// Runs once, after the last item.
    fn close(&mut self, is_complete: bool, target: &mut Target) {
        let Target { runs, context, .. } = target;
        (self.is_closed, self.buffered_bytes) = (true, 0);
        self.splitter = Splitter::default();
        let manifest = self.manifest.take().filter(|_| is_complete);
        match (&self.run, &manifest) {
            (Some(run), Some(bytes)) => {
                if let Some(declarations) = parse_declarations(&self.file, bytes) {
                    (runs.named).add_declarations(run, declarations, context.now_us);
                }
            }
            (None, Some(bytes)) => {
                (runs.fixed).handle_manifest(&self.file, bytes, &context.to_fixed_url());
            }
            (_, None) => {}
        }
        if self.run.is_none() {
            runs.fixed.close_request(self.id);
        }
        if let (Some(run), Some(binding)) = (&self.run, &self.binding)
            && self.has_section
            && is_complete
            && binding.init.is_video()
            && binding.latest_us.is_none()
            && runs.named.find_expected_us(run, &binding.track).is_some()
        {
            runs.named.set_section_repeated(run, &binding.track, true);
        }
        if self.has_section {
            self.awaited_version = Some(runs.request_version(self.run.is_some()));
        }
        self.failure = self.failure.take().or(self.section_conflict.take());
        let spool = &mut target.sources.spool;
        for &id in &self.fragments {
            spool.advance_write(id, context.running_us + WRITE_DELAY_US);
        }
        if let Some(last) = (self.fragments.back()).and_then(|&id| spool.find_fragment_mut(id)) {
            last.flush_at_us = context.running_us;
        }
    }
}
