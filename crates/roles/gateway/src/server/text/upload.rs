//! Reads the body of a request with subtitles, and forwards its cues.

use std::sync::Arc;

use axum::{extract::Query, http::Uri};
use bytes::Bytes;
use livetier_cmaf::{InitSection, Item, Splitter, is_event_section};
use livetier_sequencer::{
    sources::EventUpload,
    text::{CueClock, TextExtent, TextSection, TextSender, TextUpload},
};
use livetier_subtitles::{
    MAX_FILE_BYTES, TextError, TextInput, parse_webvtt_file, read_fragment, read_section,
};
use livetier_timeline::{Role, TrackDefinition, TrackKind};
use serde::Deserialize;

use super::{
    TextRegistry,
    buffers::Reservation,
    events::forward_events,
    file_names::TextFile,
    outbox::{Outbox, Upload},
};
use crate::{
    core::{Failure, FailureReason},
    declarations::parse_roles,
    paths,
    server::body::BodyReader,
};

/// What manifests declare for a text track, in bits per second.
const BANDWIDTH: u64 = 10_000;

/// The target of a request.
#[derive(Clone, Copy)]
pub(crate) struct TextRequest<'a> {
    pub stream: &'a str,
    /// What follows `/v1/cmaf/STREAM/`.
    pub path: &'a str,
    pub uri: &'a Uri,
}

/// What a WebVTT file cannot state itself.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TextQuery {
    language: Option<String>,
    label: Option<String>,
    role: Option<Role>,
}

struct Forwarder<'a> {
    outbox: Arc<Outbox>,
    stream: &'a str,
    gateway: &'a str,
    sender: TextSender,
    query: TextQuery,
}

/// Handles a body that starts with `prefix`. `authorize` runs before each further chunk.
pub(crate) async fn receive_text(
    registry: &TextRegistry,
    request: TextRequest<'_>,
    (prefix, mut body): (Bytes, BodyReader),
    authorize: impl Fn() -> Result<(), Failure>,
) -> Result<(), Failure> {
    let (run, file) = paths::split_run(request.path)?;
    let Query(query) =
        Query::try_from_uri(request.uri).map_err(|error| describe_invalid(error.body_text()))?;
    let forwarder = Forwarder {
        outbox: registry.open_outbox(request.stream)?,
        stream: request.stream,
        gateway: &registry.services.context.node().name,
        sender: match run {
            Some(run) => TextSender::Run(run.into()),
            None => TextSender::Gateway(registry.services.context.node().name.clone()),
        },
        query,
    };
    let (mut bytes, mut splitter) = (Vec::from(prefix), Splitter::default());
    let mut section = forwarder.outbox.find_section(run, file);
    let (mut is_cmaf, mut has_item, mut pending_bytes) = (false, false, bytes.len());
    let mut first_failure = None;
    let mut reservation = Reservation::new(&*registry.services, &forwarder.outbox.buffered_bytes);
    loop {
        // An MP4 file starts with the size of a box, which is far below 16 MiB here.
        is_cmaf |= bytes.first() == Some(&0);
        if is_cmaf {
            splitter.push_bytes(&std::mem::take(&mut bytes));
            while let Some(item) = splitter.poll_item()? {
                match forwarder
                    .forward_item(item, (run, file), &mut section)
                    .await
                {
                    Ok(()) => {}
                    // Closing a long request could end the encoder, with its audio and video.
                    Err(failure) if has_item => {
                        registry
                            .services
                            .health
                            .report_failure(request.stream, &failure);
                        first_failure.get_or_insert(failure);
                    }
                    Err(failure) => return Err(failure),
                }
                (has_item, pending_bytes) = (true, 0);
            }
        }
        check_size(pending_bytes)?;
        reservation.resize(pending_bytes)?;
        let Some(chunk) = body.read_chunk().await? else {
            break;
        };
        authorize()?;
        pending_bytes += chunk.len();
        bytes.extend_from_slice(&chunk);
    }
    if is_cmaf {
        splitter.check_end()?;
        return first_failure.map_or(Ok(()), Err);
    }
    // ffmpeg's segment muxer writes an empty file for a segment without cues.
    let input = parse_webvtt_file(if bytes.is_empty() { b"WEBVTT" } else { &bytes })?;
    let language = forwarder.query.language.clone().or(input.language.clone());
    // The digits of a language such as es-419 are no segment number.
    let whole_name = paths::derive_init_track(file);
    let (name, number) = match &language {
        Some(tag)
            if tag.contains('-')
                && (whole_name.to_lowercase().replace('_', "-")).ends_with(&tag.to_lowercase()) =>
        {
            (whole_name, None)
        }
        _ => paths::split_segment_number(file),
    };
    let text_file = TextFile {
        run: run.map(String::from),
        track: name.clone(),
        path: file.into(),
        number,
        language,
    };
    (forwarder.outbox.recent_files.lock()).insert_file(text_file, &input.cues)?;
    let extent = number.map_or(TextExtent::Unknown, TextExtent::Segment);
    forwarder
        .forward_input(name, input, &[], extent, None)
        .await
}

impl Forwarder<'_> {
    /// `section` has the track's name and its latest initialization section.
    async fn forward_item(
        &self,
        item: Item,
        (run, file): (Option<&str>, &str),
        section: &mut Option<(String, Arc<InitSection>)>,
    ) -> Result<(), Failure> {
        if let Item::Init(bytes) = &item {
            let (name, init) = (
                paths::derive_init_track(file),
                Arc::new(InitSection::parse_text(bytes)?),
            );
            self.outbox.insert_section(run, file, init.clone()).await?;
            *section = Some((name, init));
        }
        let (name, init) = section
            .as_ref()
            .ok_or_else(|| paths::describe_unknown_track(file, &[]))?;
        let section = (matches!(item, Item::Init(_)) && run.is_some()).then(|| TextSection {
            file: file.into(),
            bytes: init.bytes.clone(),
        });
        if is_event_section(&init.bytes) {
            let upload = EventUpload {
                stream: self.stream.into(),
                gateway: self.gateway.into(),
                run: run.map(String::from),
                events: Vec::new(),
                age_us: 0,
                arrived_at_us: None,
                section,
            };
            return match &item {
                Item::Fragment(bytes) => {
                    check_size(bytes.len())?;
                    forward_events(&self.outbox, upload, bytes, init).await
                }
                Item::Init(_) if run.is_some() => {
                    self.outbox.send_upload(Upload::Events(upload)).await
                }
                Item::Init(_) => Ok(()),
            };
        }
        let mut input = read_section(init)?;
        if let Item::Fragment(bytes) = &item {
            check_size(bytes.len())?;
            read_fragment(bytes, init, &mut input)?;
        }
        let extent = match item {
            Item::Init(_) => TextExtent::Announced,
            Item::Fragment(_) => input.end_us.map_or(TextExtent::Unknown, TextExtent::Until),
        };
        self.forward_input(name.clone(), input, &init.roles, extent, section)
            .await
    }

    async fn forward_input(
        &self,
        name: String,
        input: TextInput,
        roles: &[String],
        extent: TextExtent,
        section: Option<TextSection>,
    ) -> Result<(), Failure> {
        let upload = TextUpload {
            stream: self.stream.into(),
            sender: self.sender.clone(),
            track: TrackDefinition {
                name,
                kind: TrackKind::Text,
                bandwidth: BANDWIDTH,
                codecs: input.format.to_codecs().into(),
                language: self.query.language.clone().or(input.language),
                label: self.query.label.clone(),
                roles: match self.query.role {
                    Some(role) => vec![role],
                    None => parse_roles(roles.iter().map(String::as_str)),
                },
                ..TrackDefinition::default()
            },
            definitions: input.definitions,
            clock: CueClock::for_timestamps(input.has_mpeg2_times),
            cues: input.cues,
            extent,
            age_us: 0,
            arrived_at_us: None,
            section,
        };
        upload.validate().map_err(describe_invalid)?;
        self.outbox.send_upload(Upload::Text(upload.into())).await
    }
}

fn check_size(byte_count: usize) -> Result<(), Failure> {
    if byte_count <= MAX_FILE_BYTES {
        return Ok(());
    }
    Err(FailureReason::TooLarge.with_message(format!(
        "the subtitle file or fragment is larger than the limit of {MAX_FILE_BYTES} bytes"
    )))
}

fn describe_invalid(cause: impl ToString) -> Failure {
    FailureReason::InvalidInput.with_message(cause)
}

impl From<TextError> for Failure {
    fn from(error: TextError) -> Self {
        match error {
            TextError::Cmaf(error) => error.into(),
            TextError::CueTooLarge(_) => FailureReason::TooLarge.with_message(error),
            _ => describe_invalid(error),
        }
    }
}
