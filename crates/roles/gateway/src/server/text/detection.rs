//! Tells subtitles and event tracks from audio and video, by a request's path and the start of its body.

use bytes::{Bytes, BytesMut};
use livetier_cmaf::{Item, MAX_INIT_BYTES, Splitter, is_event_section, is_text_section};
use livetier_subtitles::is_webvtt_file;

use super::{TextRegistry, upload::TextRequest};
use crate::{core::Failure, paths, server::body::BodyReader};

/// Holds a box header, and the signature of WebVTT after a byte order mark.
const PREFIX_BYTES: usize = 9;

/// Holds back the start of a body until its kind is known. The core could not use those bytes sooner.
pub(crate) struct Detector<'a> {
    registry: &'a TextRegistry,
    request: TextRequest<'a>,
    prefix: BytesMut,
    splitter: Splitter,
}

/// The kind of a body, with all its bytes so far.
pub(crate) enum Detection {
    Media(Bytes),
    Text(Bytes),
}

impl<'a> Detector<'a> {
    pub fn new(registry: &'a TextRegistry, request: TextRequest<'a>) -> Self {
        Self {
            registry,
            request,
            prefix: BytesMut::new(),
            splitter: Splitter::default(),
        }
    }

    /// Reads `body` until its kind is known.
    pub async fn read_prefix(mut self, body: &mut BodyReader) -> Result<Detection, Failure> {
        let Ok((run, file)) = paths::split_run(self.request.path) else {
            return Ok(Detection::Media(Bytes::new()));
        };
        loop {
            let chunk = body.read_chunk().await?;
            self.prefix
                .extend_from_slice(chunk.as_ref().map_or(&[], |bytes| bytes));
            if let Some(run) = run.filter(|_| self.prefix.len() >= PREFIX_BYTES) {
                self.restore_sections(run, file).await;
            }
            match self.detect_text(run, file, chunk.as_ref()) {
                Some(true) => return Ok(Detection::Text(self.prefix.freeze())),
                Some(false) => return Ok(Detection::Media(self.prefix.freeze())),
                None => {}
            }
        }
    }

    async fn restore_sections(&self, run: &str, file: &str) {
        let (registry, stream) = (self.registry, self.request.stream);
        let may_need_section =
            self.prefix[0] == 0 && !self.starts_with_section() && !paths::has_media_extension(file);
        registry
            .restore_sections(stream, run, may_need_section)
            .await;
        if self.starts_with_section() {
            registry.lookups.lock().end_wait(stream, run);
        }
    }

    fn starts_with_section(&self) -> bool {
        matches!(self.prefix.get(4..8), Some(b"ftyp" | b"moov"))
    }

    /// `chunk` is the newest part of the prefix, or `None` at the body's end. Returns `None` if it needs more.
    fn detect_text(
        &mut self,
        run: Option<&str>,
        file: &str,
        chunk: Option<&Bytes>,
    ) -> Option<bool> {
        if paths::is_text_file(file) || paths::is_auxiliary_file(file) {
            return Some(paths::is_text_file(file));
        }
        let is_unfinished = chunk.is_some() && self.prefix.len() <= MAX_INIT_BYTES;
        let starts_with_section = self.starts_with_section();
        if starts_with_section || self.prefix.len() < PREFIX_BYTES {
            self.splitter.push_bytes(chunk.map_or(&[], |bytes| bytes));
        }
        let outbox = self.registry.find_outbox(self.request.stream);
        if !starts_with_section {
            let has_section =
                || outbox.is_some_and(|outbox| outbox.find_section(run, file).is_some());
            return (self.prefix.len() >= PREFIX_BYTES || !is_unfinished)
                .then(|| is_webvtt_file(&self.prefix) || has_section());
        }
        match self.splitter.poll_item() {
            Ok(None) if is_unfinished => None,
            Ok(Some(Item::Init(bytes))) if is_text_section(&bytes) || is_event_section(&bytes) => {
                Some(true)
            }
            // An encoder that numbers its tracks can give audio or video the former name of a text track.
            _ => {
                outbox.inspect(|outbox| outbox.forget_section(run, file));
                Some(false)
            }
        }
    }
}
