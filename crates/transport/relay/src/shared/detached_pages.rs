//! Pages of history that were fetched out of order, because a viewer waits for one of their segments.
//!
//! A track loads its history from the newest page backwards, which takes a round trip for each.

use std::collections::{BTreeMap, BTreeSet};

use livetier_timeline::{PartKey, Segment};

use crate::cache::TrackKey;

/// Pages end at multiples of this many segments, which is the usual length of one, so that none overlap.
const PAGE_ALIGNMENT: u64 = 1024;

/// A track, and the number after the page's last segment.
pub(crate) type PageKey = (TrackKey, u64);

#[derive(Default)]
pub(crate) struct DetachedPages {
    pages: BTreeMap<PageKey, Vec<Segment>>,
    /// The pages that lookups have missed since the engine last took them.
    pub(crate) missed_keys: BTreeSet<PageKey>,
}

impl DetachedPages {
    /// Records a miss unless the segment is found.
    pub(crate) fn find_segment(&mut self, track: TrackKey, msn: u64) -> Option<&Segment> {
        let mut end_msn = msn
            .checked_add(1)?
            .checked_next_multiple_of(PAGE_ALIGNMENT)?;
        while let Some(page) = self.pages.get(&(track, end_msn)) {
            end_msn -= page.len() as u64;
            if let Some(offset) = msn.checked_sub(end_msn) {
                return page.get(offset as usize);
            }
        }
        self.missed_keys.insert((track, end_msn));
        None
    }

    pub(crate) fn find_part_length(&self, key: PartKey) -> Option<u32> {
        let track = (key.epoch, key.track);
        let mut pages = self.pages.range((track, 0)..=(track, u64::MAX));
        pages.find_map(|(_, page)| {
            let offset = page.partition_point(|segment| segment.part_indices().end <= key.index);
            let segment = page.get(offset)?;
            let part = key.index.checked_sub(segment.first_part_index)?;
            Some(segment.parts.get(part as usize)?.length)
        })
    }

    /// Stores the closed segments of `page` that adjoin the end of `key`. Returns whether it has any.
    pub(crate) fn insert_page(&mut self, key: PageKey, page: &[Segment]) -> bool {
        let adjoining = (page.iter().rev().zip((0..key.1).rev()))
            .take_while(|(segment, msn)| segment.closed && segment.header.msn == *msn);
        let count = adjoining.count();
        (self.pages).extend((count > 0).then(|| (key, page[page.len() - count..].to_vec())));
        count > 0
    }

    pub(crate) fn retain_pages(&mut self, is_needed: impl Fn(PageKey) -> bool) {
        self.pages.retain(|&key, _| is_needed(key));
    }
}
