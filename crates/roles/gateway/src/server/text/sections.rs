//! The initialization sections of one stream's text and event tracks.

use std::{collections::VecDeque, path::Path, sync::Arc};

use bytes::Bytes;
use livetier_cmaf::{InitSection, is_event_section};
use serde::{Deserialize, Serialize};

use crate::paths::{self, SectionFile};

/// The oldest section is forgotten beyond this count.
const MAX_SECTIONS: usize = 256;

/// Oldest first.
#[derive(Default)]
pub(super) struct Sections(VecDeque<Section>);

struct Section {
    stored: StoredSection,
    name: String,
    init: Arc<InitSection>,
}

#[derive(Clone, Serialize, Deserialize)]
struct StoredSection {
    run: Option<String>,
    file: String,
    bytes: Bytes,
}

impl Sections {
    /// Skips what is unreadable.
    pub fn decode(bytes: &[u8]) -> Self {
        let stored: Vec<StoredSection> = serde_json::from_slice(bytes).unwrap_or_default();
        let sections = stored.into_iter().filter_map(|stored| {
            let init = InitSection::parse_text(&stored.bytes).ok()?;
            Some(Section::new(stored, init.into()))
        });
        Self(sections.collect())
    }

    pub fn encode(&self) -> Vec<u8> {
        let stored = Vec::from_iter(self.0.iter().map(|section| &section.stored));
        serde_json::to_vec(&stored).expect("a section has only string keys")
    }

    /// Returns the name and the section of the track to which the segment `file` belongs.
    pub fn find_section(
        &self,
        run: Option<&str>,
        file: &str,
    ) -> Option<(String, Arc<InitSection>)> {
        let find_track = |name: &str| {
            let sections = (self.0.iter()).filter(|section| section.matches_file(run, name, file));
            sections.max_by_key(|section| section.has_extension_of(file))
        };
        let (name, _) = paths::find_segment_track(file, |name| {
            find_track(name).map(|section| SectionFile::new(&section.stored.file, &section.init))
        })?;
        find_track(&name).map(|section| (name.clone(), section.init.clone()))
    }

    /// Whether a section of the same track and extension as `file` exists.
    pub fn has_section(&self, run: Option<&str>, file: &str) -> bool {
        let name = paths::derive_init_track(file);
        (self.0.iter())
            .any(|section| section.matches_file(run, &name, file) && section.has_extension_of(file))
    }

    /// Subtitles and an event track can differ only in their extensions.
    pub fn insert_section(&mut self, run: Option<&str>, file: &str, init: Arc<InitSection>) {
        let stored = StoredSection {
            run: run.map(String::from),
            file: file.into(),
            bytes: init.bytes.clone(),
        };
        let new = Section::new(stored, init);
        self.0.retain(|old| {
            let is_same_kind =
                is_event_section(&old.init.bytes) == is_event_section(&new.init.bytes);
            !(old.matches_file(run, &new.name, file)
                && (is_same_kind || old.has_extension_of(file)))
        });
        self.0.push_back(new);
        self.0.drain(..self.0.len().saturating_sub(MAX_SECTIONS));
    }

    /// Removes the sections that were uploaded to `file`. Returns whether there were any.
    pub fn remove_sections(&mut self, run: Option<&str>, file: &str) -> bool {
        let (count, name) = (self.0.len(), paths::derive_init_track(file));
        (self.0).retain(|section| !section.matches_file(run, &name, file));
        self.0.len() < count
    }
}

impl Section {
    fn new(stored: StoredSection, init: Arc<InitSection>) -> Self {
        let name = paths::derive_init_track(&stored.file);
        Self { stored, name, init }
    }

    /// Whether `file` can be of this section's track, which is called `name`.
    fn matches_file(&self, run: Option<&str>, name: &str, file: &str) -> bool {
        (self.stored.run.as_deref(), &*self.name) == (run, name)
            && paths::is_text_file(&self.stored.file) == paths::is_text_file(file)
            && !paths::has_media_extension(file)
    }

    fn has_extension_of(&self, file: &str) -> bool {
        Path::new(&self.stored.file).extension() == Path::new(file).extension()
    }
}

#[cfg(test)]
mod tests {
    use livetier_subtitles::render_section;
    use livetier_timeline::TextFormat;

    use super::*;

    #[test]
    fn subtitles_and_event_track_may_differ_only_in_their_extensions() {
        let text = render_section(TextFormat::WebVtt).to_vec();
        let mut events = text.clone();
        for (old, new) in [(b"text", b"meta"), (b"wvtt", b"evte")] {
            let index = events.windows(4).rposition(|window| window == old).unwrap();
            events[index..index + 4].copy_from_slice(new);
        }
        let mut sections = Sections::default();
        for (file, bytes) in [("news/init.cmft", text), ("news/init.cmfm", events)] {
            sections.insert_section(None, file, InitSection::parse_text(&bytes).unwrap().into());
        }
        let sections = Sections::decode(&sections.encode());
        let kinds = ["news/1.cmft", "news/1.cmfm"]
            .map(|file| is_event_section(&sections.find_section(None, file).unwrap().1.bytes));
        assert_eq!(kinds, [false, true]);
    }
}
