//! Assigns the requests of encoders that send no run name to runs.

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};
use livetier_timeline::validate_name;
use serde::{Deserialize, Serialize};

use crate::{
    declarations::{Declarations, parse_declarations},
    failure::{Failure, FailureReason},
    paths,
};

/// How long a segment waits for an initialization section that is on another connection.
const SECTION_TIMEOUT_US: i64 = 2_000_000;

/// The newest run. A second section of a track opens the next.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct FixedUrlRuns {
    run: String,
    began_at_us: i64,
    /// Each track's section, and where it was uploaded.
    sections: BTreeMap<String, (Bytes, String)>,
    declarations: Declarations,
    #[serde(skip)]
    is_changed: bool,
}

pub(crate) struct Context {
    pub now_us: i64,
    pub running_us: i64,
    pub target_duration_us: i64,
    pub process_id: u64,
}

pub(crate) enum Assignment {
    Run {
        run: String,
        track: String,
        init: InitSection,
        began_at_us: i64,
    },
    Wait,
    Refuse(Failure),
}

impl FixedUrlRuns {
    pub fn restore_run(
        run: &str,
        began_at_us: i64,
        _start_time: Option<&str>,
        tracks: Vec<(String, InitSection, Option<i64>, Option<u64>)>,
    ) -> Self {
        let sections =
            (tracks.into_iter()).map(|(track, init, ..)| (track, (init.bytes, String::new())));
        Self {
            run: run.into(),
            began_at_us,
            sections: sections.collect(),
            ..Self::default()
        }
    }

    pub fn handle_manifest(&mut self, file: &str, bytes: &[u8], _context: &Context) {
        if let Some(declarations) = parse_declarations(file, bytes) {
            self.is_changed |= declarations != self.declarations;
            self.declarations = declarations;
        }
    }

    pub fn handle_section(
        &mut self,
        _request: u64,
        file: &str,
        init: InitSection,
        context: &Context,
    ) -> Result<(), Failure> {
        let track = paths::derive_init_track(file);
        validate_name("track", &track)
            .map_err(|error| FailureReason::InvalidInput.with_message(error))?;
        if self.sections.is_empty() || self.sections.contains_key(&track) {
            self.run = format!("{:016x}-{:x}", context.process_id, context.running_us);
            self.began_at_us = context.now_us;
            self.sections.clear();
        }
        self.sections.insert(track, (init.bytes, file.into()));
        self.is_changed = true;
        Ok(())
    }

    pub fn assign_fragment(
        &mut self,
        _request: u64,
        file: &str,
        _bytes: &Bytes,
        arrived_at_us: i64,
        context: &Context,
    ) -> Assignment {
        let unnumbered = self.sections.get(&paths::derive_init_track(file));
        let tracks = paths::list_segment_tracks(file, unnumbered.map(|(_, file)| &**file));
        let section = (tracks.iter()).find_map(|(track, _)| self.sections.get_key_value(track));
        let timeout_us = SECTION_TIMEOUT_US.min(context.target_duration_us);
        match section.map(|(track, (bytes, _))| (track, InitSection::parse(bytes))) {
            Some((track, Ok(init))) => Assignment::Run {
                run: self.run.clone(),
                track: track.clone(),
                init,
                began_at_us: self.began_at_us,
            },
            None if context.now_us - arrived_at_us < timeout_us => Assignment::Wait,
            _ => Assignment::Refuse(FailureReason::MissingInit.with_message(format!(
                "track {:?} has no initialization section; restart the encoder so that it sends one",
                paths::derive_segment_track(file)
            ))),
        }
    }

    pub fn record_fragment(&mut self, _run: &str, _track: &str, _: &Fragment, _: &Context) {}

    pub fn close_request(&mut self, _request: u64) {}

    pub fn get_declarations(&self, run: &str) -> Option<&Declarations> {
        (run == self.run).then_some(&self.declarations)
    }

    pub fn shift_times(&mut self, from_us: i64, delta_us: i64) {
        if self.began_at_us >= from_us {
            self.began_at_us += delta_us;
            self.is_changed = true;
        }
    }

    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_changed)
    }
}
