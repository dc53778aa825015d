//! P2b for `EXT-X-DATERANGE`: an attribute has one value in every playlist of a track, and stays for as
//! long as the range's start is in the playlist.

use std::collections::{BTreeMap, BTreeSet};

use livetier_history::Position;

use crate::playlist::MediaPlaylist;

/// The attributes that the playlists of one track have stated, by the range's `ID` and their name.
#[derive(Default)]
pub(super) struct KnownDateRanges(BTreeMap<(String, String), KnownAttribute>);

struct KnownAttribute {
    value: String,
    start_us: Option<i64>,
    /// The earliest end of a playlist that had it.
    position: Option<Position>,
    edge: String,
}

impl KnownDateRanges {
    /// Records the ranges of `playlist` from `edge`, and returns the first contradiction.
    /// `first_date_us` is the date of its first segment, skipped or not.
    pub fn merge_playlist(
        &mut self,
        playlist: &MediaPlaylist,
        first_date_us: Option<i64>,
        edge: &str,
    ) -> Option<String> {
        let (position, mut conflict) = (playlist.get_last_position(), None);
        let mut stated = BTreeSet::new();
        for range in &playlist.date_ranges {
            for (name, value) in &range.attributes {
                stated.insert((&range.id, name));
                let entry = self.0.entry((range.id.clone(), name.clone()));
                let known = entry.or_insert_with(|| KnownAttribute {
                    value: value.clone(),
                    start_us: range.start_us,
                    position,
                    edge: edge.into(),
                });
                known.position = known.position.min(position);
                if known.value != *value {
                    conflict.get_or_insert(format!(
                        "date range {:?} has {name}={value}, but {} listed it with {}",
                        range.id, known.edge, known.value
                    ));
                }
            }
        }
        let missing = self.0.iter().find(|((id, name), known)| {
            known.position < position
                && first_date_us.is_some_and(|date_us| known.start_us >= Some(date_us))
                && !stated.contains(&(id, name))
        });
        conflict.or_else(|| {
            let ((id, name), known) = missing?;
            Some(format!(
                "date range {id:?} lacks {name}, which an earlier playlist of {} had",
                known.edge
            ))
        })
    }

    /// Forgets the ranges that start before `date_us`.
    pub fn remove_ranges_before(&mut self, date_us: i64) {
        self.0.retain(|_, known| known.start_us >= Some(date_us));
    }
}
