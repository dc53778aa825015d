//! Lengthens the rewind window of a running stream.

use livetier_timeline::{StreamDefinition, TrackChange};

use crate::{Outcome, Rejection, editor::StreamEditor};

impl StreamEditor<'_> {
    /// A window never shrinks, so a delayed copy of the request removes no media.
    pub fn extend_window(&mut self, window_s: u32) -> Result<Outcome, Rejection> {
        let current = self.stream().definition.clone();
        let definition = StreamDefinition {
            window_s,
            ..StreamDefinition::clone(&current)
        };
        definition.validate()?;
        if window_s == current.window_s {
            return Ok(Outcome::Unchanged);
        }
        if window_s < current.window_s {
            return Err(Rejection::Invalid(format!(
                "window_s is {window_s}, but the stream's window of {} s cannot be shortened",
                current.window_s
            )));
        }
        // Segments outlive their playlist entries. Listing them again would lower the media sequence number.
        for id in current.track_ids() {
            let track = self.get_track(id);
            let first = track.get_window(current.window_us()).next();
            if let Some(first_msn) = first.map(|segment| segment.header.msn)
                && Some(first_msn) > track.first_listed_msn()
            {
                self.emit_change(id, TrackChange::Unlisted { first_msn });
            }
        }
        self.emit_definition(definition, self.list_superseded_tracks());
        self.state.created_definition.get_or_insert(current);
        Ok(Outcome::Applied)
    }
}
