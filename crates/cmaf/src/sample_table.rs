//! Index-based access to the samples of a fragment, for the gateway's segmenter.

use std::ops::Range;

use bytes::Bytes;

use crate::{
    CaptionServices, Fragment, FragmentReader, InitSection, Result, movie_fragment::MovieFragment,
};

/// The samples of one fragment.
pub struct SampleTable<'a> {
    fragment: &'a Fragment,
    init: &'a InitSection,
}

impl Fragment {
    /// Returns the fragments to use instead of `bytes` if a sample of it exceeds `max_sample_us`.
    pub fn split_at_holes(
        bytes: &Bytes,
        init: &InitSection,
        max_sample_us: i64,
    ) -> Option<Vec<Self>> {
        let samples = MovieFragment::parse(bytes, init, None).ok()?.samples;
        samples
            .iter()
            .find(|sample| init.convert_to_us(sample.duration.into()) > max_sample_us)?;
        let mut reader = FragmentReader::with_sample_duration(
            samples[0].duration.min(init.timescale.div_ceil(25)),
        );
        reader.read_fragments(bytes.clone(), init).ok()
    }
}

impl<'a> SampleTable<'a> {
    /// `fragment` must have been parsed with `init`.
    pub fn parse(fragment: &'a Fragment, init: &'a InitSection) -> Result<Self> {
        Ok(Self { fragment, init })
    }

    /// The number of samples, at least 1.
    pub fn count_samples(&self) -> usize {
        self.fragment.samples.len()
    }

    /// Whether a decoder can start at the sample `index`.
    pub fn is_sync_sample(&self, index: usize) -> bool {
        self.fragment.samples[index].is_independent
    }

    /// Returns the caption services that the samples carry.
    pub fn find_captions(&self) -> CaptionServices {
        self.fragment.find_captions(self.init)
    }

    /// Returns the duration of the samples `indices`, which must not be empty.
    pub fn get_duration_us(&self, indices: Range<usize>) -> i64 {
        let samples = &self.fragment.samples;
        (self.init)
            .convert_to_us(samples[indices.end - 1].end_time() - samples[indices.start].decode_time)
    }

    /// Returns a fragment of the samples `indices`.
    pub fn write_fragment(&self, indices: Range<usize>) -> Result<Fragment> {
        self.fragment.slice_samples(indices, self.init)
    }
}
