//! A double-ended queue whose clones share their elements.

use std::{
    collections::VecDeque,
    fmt,
    marker::PhantomData,
    ops::{Bound, Index, RangeBounds},
    sync::Arc,
};

use bytes::Bytes;
use livetier_encoding::Blob;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{
        Error, MapAccess, SeqAccess, Visitor,
        value::{MapAccessDeserializer, SeqAccessDeserializer},
    },
};

use crate::{
    Checksum,
    packing::Pack,
    page::{PAGE_LENGTH, Page},
};

/// A queue of copy-on-write pages. An origin clones its whole state for each snapshot while no
/// entry can be applied, so a clone copies only pointers for each page.
#[derive(Clone, Debug)]
pub struct PagedDeque<T> {
    /// None is empty, and all but the first and the last have [`PAGE_LENGTH`] elements.
    pages: VecDeque<Page<T>>,
    length: usize,
}

/// The form in which an origin holds and stores the pages of a [`PagedDeque`] of any type. It has no
/// effect on the elements.
pub trait PackedPages {
    /// Packs up to `max_count` of the pages between the first and the last, and returns their number.
    /// A page that has been read since the previous call counts again.
    fn pack_pages(&mut self, max_count: usize) -> usize;

    /// Moves the packed pages to `output`, so that they are not serialized. The queue and its
    /// deserialized copy must not be read until [`Self::attach_pages`].
    fn detach_pages(&mut self, output: &mut Vec<Arc<Blob>>);

    /// Takes the pages back from `blobs`. Returns false if there are too few, or one has an unknown format.
    fn attach_pages(&mut self, blobs: &mut dyn Iterator<Item = Arc<Blob>>) -> bool;
}

/// The serialized form of a queue that has packed pages. Any other is a sequence of elements.
#[derive(Serialize, Deserialize)]
struct SerializedPages {
    pages: Vec<Bytes>,
}

/// The methods behave like those of [`VecDeque`].
impl<T: Pack> PagedDeque<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        let first = self.pages.front()?;
        match index.checked_sub(first.len()) {
            Some(offset) => self
                .pages
                .get(1 + offset / PAGE_LENGTH)?
                .get_elements()
                .get(offset % PAGE_LENGTH),
            None => first.get_elements().get(index),
        }
    }

    pub fn front(&self) -> Option<&T> {
        self.pages.front()?.get_elements().front()
    }

    pub fn back(&self) -> Option<&T> {
        self.pages.back()?.get_elements().back()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + ExactSizeIterator + Clone {
        self.range(..)
    }

    pub fn range(
        &self,
        range: impl RangeBounds<usize>,
    ) -> impl DoubleEndedIterator<Item = &T> + ExactSizeIterator + Clone {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index + 1,
            Bound::Excluded(&index) => index,
            Bound::Unbounded => self.length,
        };
        (start..end).map(|index| &self[index])
    }

    /// Unpacks at most one page.
    pub fn partition_point(&self, mut predicate: impl FnMut(&T) -> bool) -> usize {
        let Some(first) = self.pages.front() else {
            return 0;
        };
        let mut is_reached = |page: &Page<T>| page.test_first(&mut predicate);
        // Expiry searches each track twice a second, and finds the point in the first page.
        let index = match self.pages.get(1).is_some_and(&mut is_reached) {
            true => self.pages.partition_point(is_reached).saturating_sub(1),
            false => 0,
        };
        let start = (index.checked_sub(1)).map_or(0, |count| first.len() + count * PAGE_LENGTH);
        start + self.pages[index].get_elements().partition_point(predicate)
    }

    /// Returns the checksums of all elements, in order. It unpacks no page.
    pub fn list_checksums(&self) -> Vec<Checksum> {
        let mut checksums = Vec::new();
        (self.pages.iter()).for_each(|page| page.copy_checksums(&mut checksums));
        checksums
    }

    pub fn back_mut(&mut self) -> Option<&mut T> {
        self.pages.back_mut()?.get_elements_mut().back_mut()
    }

    pub fn push_back(&mut self, value: T) {
        match self
            .pages
            .back_mut()
            .filter(|page| page.len() < PAGE_LENGTH)
        {
            Some(page) => page.get_elements_mut().push_back(value),
            None => self.pages.push_back(Page::new([value].into())),
        }
        self.length += 1;
    }

    pub fn push_front(&mut self, value: T) {
        match self
            .pages
            .front_mut()
            .filter(|page| page.len() < PAGE_LENGTH)
        {
            Some(page) => page.get_elements_mut().push_front(value),
            None => self.pages.push_front(Page::new([value].into())),
        }
        self.length += 1;
    }

    /// Keeps only the first `length` elements.
    pub fn truncate(&mut self, length: usize) {
        while self.length > length
            && let Some(page) = self.pages.back_mut()
        {
            page.get_elements_mut().pop_back();
            self.pages.pop_back_if(|page| page.len() == 0);
            self.length -= 1;
        }
    }

    /// Removes the first `count` elements, which must exist.
    pub fn remove_front(&mut self, mut count: usize) {
        self.length -= count;
        while let Some(page) = self.pages.pop_front_if(|page| page.len() <= count) {
            count -= page.len();
        }
        if count > 0 {
            self.pages[0].get_elements_mut().drain(..count);
        }
    }
}

impl<T: Pack> PackedPages for PagedDeque<T> {
    fn pack_pages(&mut self, max_count: usize) -> usize {
        let inner_count = self.pages.len().saturating_sub(2);
        let inner_pages = self.pages.iter_mut().skip(1).take(inner_count);
        let results = inner_pages.map(Page::pack_elements);
        results
            .filter(|&was_packed| was_packed)
            .take(max_count)
            .count()
    }

    fn detach_pages(&mut self, output: &mut Vec<Arc<Blob>>) {
        output.extend(self.pages.iter_mut().filter_map(Page::detach_blob));
    }

    fn attach_pages(&mut self, blobs: &mut dyn Iterator<Item = Arc<Blob>>) -> bool {
        self.pages.iter_mut().all(|page| page.attach_blob(blobs))
    }
}

impl<T> Default for PagedDeque<T> {
    fn default() -> Self {
        Self {
            pages: VecDeque::new(),
            length: 0,
        }
    }
}

impl<T: Pack> Index<usize> for PagedDeque<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.get(index).expect("the index is below the length")
    }
}

impl<T: Pack> FromIterator<T> for PagedDeque<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        let mut deque = Self::default();
        values.into_iter().for_each(|value| deque.push_back(value));
        deque
    }
}

impl<T: Pack + PartialEq> PartialEq for PagedDeque<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<T: Pack + Serialize> Serialize for PagedDeque<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.pages.iter().all(Page::is_plain) {
            return serializer.collect_seq(self.iter());
        }
        let pages = self.pages.iter().map(Page::to_bytes).collect();
        SerializedPages { pages }.serialize(serializer)
    }
}

impl<'de, T: Pack + Deserialize<'de>> Deserialize<'de> for PagedDeque<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DequeVisitor(PhantomData))
    }
}

struct DequeVisitor<T>(PhantomData<T>);

impl<'de, T: Pack + Deserialize<'de>> Visitor<'de> for DequeVisitor<T> {
    type Value = PagedDeque<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a sequence, or a map with packed pages")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, elements: A) -> Result<Self::Value, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(elements)).map(PagedDeque::from_iter)
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<Self::Value, A::Error> {
        let SerializedPages { pages } =
            Deserialize::deserialize(MapAccessDeserializer::new(fields))?;
        let pages: Option<VecDeque<_>> =
            pages.iter().map(|bytes| Page::from_bytes(bytes)).collect();
        let pages = pages.ok_or_else(|| Error::custom("a packed page has an unknown version"))?;
        let length = pages.iter().map(Page::len).sum();
        Ok(PagedDeque { pages, length })
    }
}

#[cfg(test)]
mod tests {
    use livetier_encoding::{decode, encode};
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn changes_match_a_plain_deque_and_leave_clones_unchanged(steps in prop::collection::vec((0..7u8, 0..150usize), 1..30)) {
            let (mut deque, mut expected) = (PagedDeque::default(), VecDeque::<u64>::new());
            for (action, count) in steps {
                let (clone, previous) = (deque.clone(), expected.clone());
                match action {
                    0 => for _ in 0..count {
                        expected.push_back(expected.back().map_or(1 << 20, |last| last + 3));
                        deque.push_back(expected[expected.len() - 1]);
                    },
                    1 => for _ in 0..count {
                        expected.push_front(expected.front().map_or(1 << 20, |first| first - 2));
                        deque.push_front(expected[0]);
                    },
                    2 => deque.remove_front(expected.drain(..count.min(expected.len())).len()),
                    3 => {
                        expected.truncate(expected.len().saturating_sub(count));
                        deque.truncate(expected.len());
                    }
                    4 => deque = decode(&encode(&deque)).unwrap(),
                    _ => {
                        let mut blobs = Vec::new();
                        deque.pack_pages(count);
                        deque.detach_pages(&mut blobs);
                        deque = decode(&encode(&deque)).unwrap();
                        prop_assert_eq!(deque.clone().attach_pages(&mut std::iter::empty()), blobs.is_empty());
                        prop_assert!(deque.attach_pages(&mut blobs.into_iter()));
                    }
                }
                for limit in expected.iter().step_by(21).chain([&0, &u64::MAX]) {
                    let is_below = |value: &u64| value < limit;
                    prop_assert_eq!(deque.clone().partition_point(is_below), expected.partition_point(is_below));
                }
                prop_assert!(deque.clone().iter().eq(&expected) && clone.iter().eq(&previous));
                prop_assert_eq!((deque.front(), deque.back()), (expected.front(), expected.back()));
            }
        }
    }

    #[test]
    fn search_unpacks_one_page() {
        let mut deque = PagedDeque::from_iter(0..100 * PAGE_LENGTH as u64);
        assert_eq!([deque.pack_pages(90), deque.pack_pages(90)], [90, 8]);
        assert_eq!(deque.partition_point(|&value| value < 3000), 3000);
        assert_eq!(deque.pack_pages(usize::MAX), 1);
    }
}
