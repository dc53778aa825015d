//! Collects the PES packets of one PID.

use std::sync::Arc;

use bytes::{Buf, Bytes};

use super::{MAX_PAYLOAD_BYTES, TIMESTAMP_MODULUS};
use crate::{
    frame::{Frame, FrameType, MediaEvent, Track},
    video::{ParameterSets, VideoCodec},
};

/// The start code, the stream's identifier and the length.
const PES_PREFIX_BYTES: usize = 6;
/// An adaptation field with only a program clock reference, which any packet of a frame can have.
const CLOCK_FIELD_BYTES: usize = 8;
const MAX_PES_BYTES: usize = 32 << 20;
/// Exceeds the parameter sets and messages before a picture's first slice.
const MAX_PICTURE_START_BYTES: usize = 64 << 10;

/// The fields of a transport stream packet that has a payload.
pub(super) struct Packet<'a> {
    pub starts_unit: bool,
    pub continuity_counter: u8,
    /// The counter may have any value.
    pub is_discontinuous: bool,
    pub payload: &'a [u8],
}

pub(super) struct ElementaryStream {
    pub track: Arc<Track>,
    parameter_sets: ParameterSets,
    /// The incomplete PES packet.
    pes: Option<Vec<u8>>,
    /// The start of a picture, if that had no slice yet.
    picture_start: Option<Frame>,
    continuity_counter: Option<u8>,
    previous_payload: Vec<u8>,
    /// Some multiplexers write a constant counter.
    has_counted: bool,
}

impl ElementaryStream {
    pub fn new(track: Track) -> Self {
        Self {
            track: Arc::new(track),
            parameter_sets: ParameterSets::default(),
            pes: None,
            picture_start: None,
            continuity_counter: None,
            previous_payload: Vec::new(),
            has_counted: false,
        }
    }

    pub fn read_packet(&mut self, packet: &Packet, events: &mut Vec<MediaEvent>) {
        let previous_counter = self.continuity_counter.replace(packet.continuity_counter);
        match previous_counter.map(|counter| packet.continuity_counter.wrapping_sub(counter) & 0xf)
        {
            _ if packet.is_discontinuous => {}
            None => {}
            Some(1) => self.has_counted = true,
            Some(0) if !self.has_counted => {}
            // A multiplexer may send a packet twice.
            Some(0) if packet.payload == self.previous_payload => return,
            Some(_) => {
                // Files that are sent one after another each restart the counter.
                if packet.starts_unit {
                    self.finish_last_pes(events);
                }
                self.discard_pes(events);
            }
        }
        packet.payload.clone_into(&mut self.previous_payload);
        if packet.starts_unit {
            self.finish_pes(events);
            self.pes = Some(Vec::new());
        }
        let Some(pes) = &mut self.pes else {
            return;
        };
        pes.extend_from_slice(packet.payload);
        if pes.len() > MAX_PES_BYTES {
            self.discard_pes(events);
        } else if !self.track.is_video
            && find_pes_length(pes).is_some_and(|length| pes.len() >= length)
        {
            // The length of video is not used, because some multiplexers let it overflow.
            self.finish_pes(events);
        }
    }

    /// Ends the stream, or its part before a jump of the counter. A PES packet without a length is complete if its last payload was stuffed, and
    /// otherwise it has probably been cut.
    pub fn finish_last_pes(&mut self, events: &mut Vec<MediaEvent>) {
        let has_length = self.pes.as_deref().and_then(find_pes_length).is_some();
        let is_stuffed =
            ![0, CLOCK_FIELD_BYTES].contains(&(MAX_PAYLOAD_BYTES - self.previous_payload.len()));
        if has_length || is_stuffed {
            self.finish_pes(events);
        }
    }

    /// Takes the incomplete PES packet for complete, unless its length contradicts that.
    fn finish_pes(&mut self, events: &mut Vec<MediaEvent>) {
        let Some(pes) = self.pes.take() else {
            return;
        };
        match self.parse_pes(pes.into()) {
            Some(frame) => events.extend(self.complete_frame(frame).map(MediaEvent::Frame)),
            None => self.discard_pes(events),
        }
    }

    pub fn discard_pes(&mut self, events: &mut Vec<MediaEvent>) {
        (self.pes, self.picture_start) = (None, None);
        events.push(MediaEvent::Loss(self.track.id));
    }

    /// Classifies video. A PES packet without a slice is joined with the next, which need have no time.
    fn complete_frame(&mut self, mut frame: Frame) -> Option<Frame> {
        let Some(codec) = self.get_video_codec() else {
            return Some(frame);
        };
        if let Some(start) = self.picture_start.take() {
            let payload = [&start.payload[..], &frame.payload].concat().into();
            let timed = if frame.decode_time.is_some() {
                frame
            } else {
                start
            };
            frame = Frame { payload, ..timed };
        }
        if frame.decode_time.is_some()
            && frame.payload.len() < MAX_PICTURE_START_BYTES
            && !codec.has_slice(&frame.payload)
        {
            self.picture_start = Some(frame);
            return None;
        }
        (frame.frame_type, frame.payload) = self.parameter_sets.inspect_frame(codec, frame.payload);
        let format = self.parameter_sets.get_format(codec);
        if format != self.track.format {
            Arc::make_mut(&mut self.track).format = format;
        }
        frame.track = self.track.clone();
        Some(frame)
    }

    fn parse_pes(&self, mut pes: Bytes) -> Option<Frame> {
        let &[0, 0, 1, _, _, _, _, flags, header_length] = pes.first_chunk()? else {
            return None;
        };
        match find_pes_length(&pes) {
            Some(length) if length > pes.len() => return None,
            Some(length) if !self.track.is_video => pes.truncate(length),
            _ => {}
        }
        let header_end = 9 + usize::from(header_length);
        let mut header = pes.get(9..header_end)?;
        let mut read_time =
            |mask: u8| (flags & mask == mask).then(|| read_timestamp(&mut header))?;
        let presentation_time = read_time(0x80);
        let decode_time = read_time(0xc0).or(presentation_time);
        let difference = presentation_time.unwrap_or(0) - decode_time.unwrap_or(0);
        Some(Frame {
            track: self.track.clone(),
            frame_type: FrameType::Key,
            decode_time,
            composition_offset: difference.rem_euclid(TIMESTAMP_MODULUS),
            payload: pes.slice(header_end..),
        })
    }

    fn get_video_codec(&self) -> Option<VideoCodec> {
        match self.track.header.first()? {
            0x01 | 0x02 => Some(VideoCodec::Mpeg2),
            0x1b => Some(VideoCodec::H264),
            0x24 => Some(VideoCodec::Hevc),
            _ => None,
        }
    }
}

/// Returns the size of the whole PES packet, if it states one.
fn find_pes_length(pes: &[u8]) -> Option<usize> {
    let length = pes.get(4..PES_PREFIX_BYTES)?.get_u16();
    (length > 0).then(|| PES_PREFIX_BYTES + usize::from(length))
}

/// A marker bit follows each of the three fields.
fn read_timestamp(header: &mut &[u8]) -> Option<i64> {
    let bits = header.try_get_uint(5).ok()? as i64;
    Some((bits >> 33 & 7) << 30 | (bits >> 17 & 0x7fff) << 15 | bits >> 1 & 0x7fff)
}
