//! FLV's tags, which are the media messages of RTMP.

mod aac;
mod reader;
mod writer;

pub(crate) use reader::FlvReader;
pub(crate) use writer::FlvWriter;

use crate::frame::TICKS_PER_SECOND;

pub(crate) const AUDIO_TAG: u8 = 8;
pub(crate) const VIDEO_TAG: u8 = 9;
const TICKS_PER_MS: i64 = TICKS_PER_SECOND / 1000;

#[cfg(test)]
mod tests;
