//! The files that hold the pages of a snapshot. A page never changes, so it is written once, and not
//! with each snapshot.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    sync::Arc,
};

use livetier_encoding::{Blob, BlobId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

/// Each file has its own fsync, behind which that of a live part may have to wait.
const MAX_FILE_BYTES: usize = 8 << 20;

/// A hash of the identifiers of a file's pages. So an old snapshot never finds other pages under it.
pub(crate) type FileNumber = u64;

/// Where the pages of one snapshot are.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PageManifest {
    pub files: Vec<FileNumber>,
    /// For each page, the index of its file in `files`, and its index in that file.
    pages: Vec<(u32, u32)>,
}

/// The pages that are on stable storage.
#[derive(Debug, Default)]
pub(crate) struct PageCatalog {
    locations: HashMap<BlobId, (FileNumber, u32)>,
    /// The size of each file's pages, used or not.
    file_bytes: BTreeMap<FileNumber, usize>,
}

/// The pages of a file that has yet to be written.
pub(crate) struct PageFile<'a>(Vec<&'a Blob>);

impl PageCatalog {
    /// Returns the pages of `manifest`, or `None` if a file is absent or corrupt.
    pub fn load_pages(
        &mut self,
        manifest: &PageManifest,
        mut read_file: impl FnMut(FileNumber) -> io::Result<Option<Vec<u8>>>,
    ) -> io::Result<Option<Vec<Arc<Blob>>>> {
        let mut files = Vec::new();
        for &number in &manifest.files {
            let Some(pages) = read_file(number)?.and_then(|encoded| decode_pages(&encoded)) else {
                return Ok(None);
            };
            let file = PageFile(pages.iter().map(|page| &**page).collect());
            if file.compute_number() != number {
                return Ok(None);
            }
            self.add_file(&file);
            files.push(pages);
        }
        let find_page =
            |&(file, index): &(u32, u32)| files.get(file as usize)?.get(index as usize).cloned();
        Ok(manifest.pages.iter().map(find_page).collect())
    }

    /// Returns the files to write, so that all of `pages` are stored. It forgets each file that is
    /// not `is_intact`, or less than half of which is used, so its remaining pages move.
    pub fn plan_files<'a>(
        &mut self,
        pages: &'a [Arc<Blob>],
        is_intact: impl Fn(FileNumber) -> bool,
    ) -> Vec<PageFile<'a>> {
        let mut ids = HashSet::with_capacity(pages.len());
        let pages = Vec::from_iter(pages.iter().filter(|page| ids.insert(page.id)));
        let mut used_bytes = BTreeMap::<_, usize>::new();
        for page in &pages {
            if let Some(&(number, _)) = self.locations.get(&page.id) {
                *used_bytes.entry(number).or_default() += page.bytes.len();
            }
        }
        self.file_bytes.retain(|number, total_bytes| {
            used_bytes
                .get(number)
                .is_some_and(|bytes| 2 * bytes >= *total_bytes)
                && is_intact(*number)
        });
        (self.locations)
            .retain(|id, (number, _)| ids.contains(id) && self.file_bytes.contains_key(number));

        let (mut files, mut last_file_bytes) = (Vec::<PageFile>::new(), 0);
        for page in pages
            .into_iter()
            .filter(|page| !self.locations.contains_key(&page.id))
        {
            match files
                .last_mut()
                .filter(|_| last_file_bytes < MAX_FILE_BYTES)
            {
                Some(file) => file.0.push(page),
                None => {
                    files.push(PageFile(vec![page]));
                    last_file_bytes = 0;
                }
            }
            last_file_bytes += page.bytes.len();
        }
        files
    }

    /// Records that `file` is on stable storage.
    pub fn add_file(&mut self, file: &PageFile) {
        let number = file.compute_number();
        self.file_bytes.insert(number, file.count_bytes());
        for (index, page) in (0..).zip(&file.0) {
            self.locations.insert(page.id, (number, index));
        }
    }

    /// All of `pages` must be stored.
    pub fn create_manifest(&self, pages: &[Arc<Blob>]) -> PageManifest {
        let files = Vec::from_iter(self.file_bytes.keys().copied());
        let locate_page = |page: &Arc<Blob>| {
            let (number, index) = self.locations[&page.id];
            (files.partition_point(|&other| other < number) as u32, index)
        };
        PageManifest {
            pages: pages.iter().map(locate_page).collect(),
            files,
        }
    }
}

impl PageFile<'_> {
    pub fn compute_number(&self) -> FileNumber {
        let mut hasher = Xxh3::new();
        self.0.iter().for_each(|page| hasher.update(&page.id));
        hasher.digest()
    }

    pub fn count_bytes(&self) -> usize {
        self.0.iter().map(|page| page.bytes.len()).sum()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        self.0
            .iter()
            .for_each(|page| page.append_frame(&mut encoded));
        encoded
    }
}

fn decode_pages(mut encoded: &[u8]) -> Option<Vec<Arc<Blob>>> {
    let mut pages = Vec::new();
    while !encoded.is_empty() {
        pages.push(Arc::new(Blob::take_frame(&mut encoded)?));
    }
    Some(pages)
}
