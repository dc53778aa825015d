//! A double-ended queue whose clones share their elements.

use std::{
    collections::VecDeque,
    ops::{Bound, Index, RangeBounds},
    sync::Arc,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

const PAGE_LENGTH: usize = 64;

/// A queue of copy-on-write pages. An origin clones its whole state for each snapshot while no
/// entry can be applied, so a clone copies only one pointer for each page.
#[derive(Clone, Debug)]
pub struct PagedDeque<T> {
    /// None is empty, and all but the first and the last have [`PAGE_LENGTH`] elements.
    pages: VecDeque<Arc<VecDeque<T>>>,
    length: usize,
}

/// The methods behave like those of [`VecDeque`].
impl<T> PagedDeque<T> {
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
                .get(offset % PAGE_LENGTH),
            None => first.get(index),
        }
    }

    pub fn front(&self) -> Option<&T> {
        self.pages.front()?.front()
    }

    pub fn back(&self) -> Option<&T> {
        self.pages.back()?.back()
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

    pub fn partition_point(&self, mut predicate: impl FnMut(&T) -> bool) -> usize {
        let (mut low, mut high) = (0, self.length);
        while low < high {
            let middle = usize::midpoint(low, high);
            if predicate(&self[middle]) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }
}

impl<T: Clone> PagedDeque<T> {
    pub fn back_mut(&mut self) -> Option<&mut T> {
        Arc::make_mut(self.pages.back_mut()?).back_mut()
    }

    pub fn push_back(&mut self, value: T) {
        match self
            .pages
            .back_mut()
            .filter(|page| page.len() < PAGE_LENGTH)
        {
            Some(page) => Arc::make_mut(page).push_back(value),
            None => self.pages.push_back(Arc::new([value].into())),
        }
        self.length += 1;
    }

    pub fn push_front(&mut self, value: T) {
        match self
            .pages
            .front_mut()
            .filter(|page| page.len() < PAGE_LENGTH)
        {
            Some(page) => Arc::make_mut(page).push_front(value),
            None => self.pages.push_front(Arc::new([value].into())),
        }
        self.length += 1;
    }

    /// Keeps only the first `length` elements.
    pub fn truncate(&mut self, length: usize) {
        while self.length > length
            && let Some(page) = self.pages.back_mut()
        {
            Arc::make_mut(page).pop_back();
            self.pages.pop_back_if(|page| page.is_empty());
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
            Arc::make_mut(&mut self.pages[0]).drain(..count);
        }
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

impl<T> Index<usize> for PagedDeque<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.get(index).expect("the index is below the length")
    }
}

impl<T: Clone> FromIterator<T> for PagedDeque<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        let mut deque = Self::default();
        values.into_iter().for_each(|value| deque.push_back(value));
        deque
    }
}

impl<T: PartialEq> PartialEq for PagedDeque<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<T: Serialize> Serialize for PagedDeque<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for PagedDeque<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn changes_match_a_plain_deque_and_leave_clones_unchanged(steps in prop::collection::vec((0..3u8, 0..150usize), 1..20)) {
            let (mut deque, mut expected) = (PagedDeque::default(), VecDeque::new());
            for (action, count) in steps {
                let (clone, previous) = (deque.clone(), expected.clone());
                match action {
                    0 => (0..count).for_each(|value| { deque.push_back(value); expected.push_back(value) }),
                    1 => (0..count).for_each(|value| { deque.push_front(value); expected.push_front(value) }),
                    _ => deque.remove_front(expected.drain(..count.min(expected.len())).len()),
                }
                prop_assert!(deque.iter().eq(&expected) && clone.iter().eq(&previous));
                prop_assert_eq!((deque.front(), deque.back()), (expected.front(), expected.back()));
            }
        }
    }
}
