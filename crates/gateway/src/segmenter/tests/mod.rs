//! Model encoders upload to a segmenter in virtual time. Each sample's data names its encoder, its
//! track and its index, so the checks need nothing of the segmenter but its verdicts and its parts.

mod breaks;
mod driver;
mod encoder;
mod grid;
mod output;
mod property;
mod requests;

const SECOND_US: i64 = 1_000_000;
const MILLISECOND_US: i64 = 1000;
