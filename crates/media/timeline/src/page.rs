//! One page of a [`crate::PagedDeque`], as elements, in packed form, or both.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use livetier_encoding::Blob;

use crate::{
    Checksum,
    packing::{Pack, PageReader, pack_page},
};

pub(crate) const PAGE_LENGTH: usize = 64;

/// A page with neither form is *detached*: see [`crate::PackedPages::detach_pages`].
#[derive(Clone, Debug)]
pub(crate) struct Page<T> {
    /// Set by the first read of a packed page. Only a full page can be without it.
    elements: OnceLock<Arc<VecDeque<T>>>,
    packed: Option<Arc<Blob>>,
}

impl<T: Pack> Page<T> {
    pub fn new(elements: VecDeque<T>) -> Self {
        Self {
            elements: Arc::new(elements).into(),
            packed: None,
        }
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self {
                elements: OnceLock::new(),
                packed: None,
            });
        }
        Some(Self::new(PageReader::new(bytes)?.unpack_page()))
    }

    /// Returns the packed form, which is empty for a detached page.
    pub fn to_bytes(&self) -> Bytes {
        match (&self.packed, self.elements.get()) {
            (Some(packed), _) => packed.bytes.clone(),
            (None, Some(elements)) => pack_page(elements).into(),
            (None, None) => Bytes::new(),
        }
    }

    pub fn len(&self) -> usize {
        (self.elements.get()).map_or(PAGE_LENGTH, |elements| elements.len())
    }

    /// Whether the page is neither packed nor detached.
    pub fn is_plain(&self) -> bool {
        self.packed.is_none() && self.elements.get().is_some()
    }

    pub fn get_elements(&self) -> &VecDeque<T> {
        (self.elements).get_or_init(|| Arc::new(self.create_reader().unpack_page()))
    }

    pub fn get_elements_mut(&mut self) -> &mut VecDeque<T> {
        self.get_elements();
        self.packed = None;
        Arc::make_mut(self.elements.get_mut().expect("the elements have been set"))
    }

    /// Applies `predicate` to the first element, and unpacks no other.
    pub fn test_first(&self, predicate: impl FnOnce(&T) -> bool) -> bool {
        match self.elements.get() {
            Some(elements) => predicate(&elements[0]),
            None => predicate(&T::unpack(None, &mut self.create_reader())),
        }
    }

    pub fn copy_checksums(&self, output: &mut Vec<Checksum>) {
        match self.elements.get() {
            Some(elements) => (elements.iter()).for_each(|element| element.copy_checksums(output)),
            None => self.create_reader().copy_checksums(output),
        }
    }

    /// Leaves a full page with only its packed form. Returns whether it had elements.
    pub fn pack_elements(&mut self) -> bool {
        let Some(elements) = self.elements.take() else {
            return false;
        };
        self.packed.get_or_insert_with(|| {
            let bytes = Bytes::from(pack_page(&elements));
            let id = Checksum::compute(&bytes).0;
            Arc::new(Blob { id, bytes })
        });
        true
    }

    pub fn detach_blob(&mut self) -> Option<Arc<Blob>> {
        self.packed.take().inspect(|_| drop(self.elements.take()))
    }

    /// Completes a detached page with the next of `blobs`. Returns false if that is no full page.
    pub fn attach_blob(&mut self, blobs: &mut dyn Iterator<Item = Arc<Blob>>) -> bool {
        if self.packed.is_some() || self.elements.get().is_some() {
            return true;
        }
        self.packed = blobs.next().filter(|blob| {
            PageReader::new(&blob.bytes).is_some_and(|page| page.count_elements() == PAGE_LENGTH)
        });
        self.packed.is_some()
    }

    fn create_reader(&self) -> PageReader<'_> {
        let packed = self.packed.as_ref().expect("a detached page is not read");
        PageReader::new(&packed.bytes).expect("the header has been checked")
    }
}
