//! One column: integers, less a prediction, as compressed variable-length numbers.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Error;

/// Microseconds since the Unix epoch, from 2005 to 2112.
const TIMESTAMPS: Range<u64> = 1 << 50..1 << 52;
const TRIAL_LEVEL: i32 = 3;
const FINAL_LEVEL: i32 = 19;

/// What is subtracted from each value of a column.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Predictor {
    Zero,
    /// The column's previous value.
    Previous,
    /// One of the [`RecentTimestamps`], which are usually in the same record.
    Timestamp(u8),
}

/// The latest timestamps in any column, newest first.
#[derive(Default)]
pub struct RecentTimestamps([u64; 3]);

/// Encodes a column with several predictors, to keep the best.
#[derive(Default)]
pub struct ColumnWriter {
    previous: u64,
    candidates: Vec<(Predictor, Vec<u8>)>,
}

pub struct ColumnReader {
    predictor: Predictor,
    previous: u64,
    bytes: Vec<u8>,
    offset: usize,
}

impl Predictor {
    fn predict_value(self, previous: u64, timestamps: &RecentTimestamps) -> u64 {
        match self {
            Self::Zero => 0,
            Self::Previous => previous,
            Self::Timestamp(age) => timestamps.0[usize::from(age) % timestamps.0.len()],
        }
    }
}

impl RecentTimestamps {
    fn observe_value(&mut self, value: u64) {
        if TIMESTAMPS.contains(&value) {
            self.0 = [value, self.0[0], self.0[1]];
        }
    }
}

impl ColumnWriter {
    pub fn write_value(&mut self, value: u64, timestamps: &mut RecentTimestamps) {
        use Predictor::{Previous, Timestamp, Zero};
        if self.is_empty() {
            let predictors: &[_] = match TIMESTAMPS.contains(&value) {
                true => &[Previous, Timestamp(0), Timestamp(1), Timestamp(2)],
                false => &[Zero, Previous],
            };
            self.candidates
                .extend(predictors.iter().map(|predictor| (*predictor, Vec::new())));
        }
        for (predictor, bytes) in &mut self.candidates {
            let residual = value.wrapping_sub(predictor.predict_value(self.previous, timestamps));
            let buffer = &mut [0; 10];
            let number = postcard::to_slice(&residual.cast_signed(), buffer);
            bytes.extend_from_slice(number.expect("64 bits take at most 10 bytes"));
        }
        self.previous = value;
        timestamps.observe_value(value);
    }

    pub fn is_empty(&self) -> bool {
        self.candidates.is_empty()
    }

    /// Returns the best predictor and its compressed block.
    pub fn compress_column(&self) -> io::Result<(Predictor, Vec<u8>)> {
        let measure_size = |bytes| {
            zstd::bulk::compress(bytes, TRIAL_LEVEL).map_or(usize::MAX, |block| block.len())
        };
        let best = self
            .candidates
            .iter()
            .min_by_key(|(_, bytes)| measure_size(bytes));
        let (predictor, bytes) = best.ok_or_else(|| io::Error::other("a column is empty"))?;
        Ok((*predictor, compress_block(bytes)?))
    }
}

impl ColumnReader {
    pub fn new(predictor: Predictor, block: &[u8]) -> io::Result<Self> {
        Ok(Self {
            predictor,
            previous: 0,
            bytes: decompress_block(block)?,
            offset: 0,
        })
    }

    pub fn read_value(&mut self, timestamps: &mut RecentTimestamps) -> Result<u64, Error> {
        let (residual, rest) = postcard::take_from_bytes::<i64>(&self.bytes[self.offset..])
            .map_err(|error| Error(format!("a column is malformed: {error}")))?;
        self.offset = self.bytes.len() - rest.len();
        let prediction = self.predictor.predict_value(self.previous, timestamps);
        self.previous = prediction.wrapping_add_signed(residual);
        timestamps.observe_value(self.previous);
        Ok(self.previous)
    }
}

pub fn compress_block(bytes: &[u8]) -> io::Result<Vec<u8>> {
    zstd::bulk::compress(bytes, FINAL_LEVEL)
}

pub fn decompress_block(block: &[u8]) -> io::Result<Vec<u8>> {
    zstd::decode_all(block)
}
