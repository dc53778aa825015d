//! Turns the media messages of RTMP into frames.

use std::sync::Arc;

use bytes::{BufMut, Bytes};

use super::{
    AUDIO_TAG, TICKS_PER_MS, VIDEO_TAG, aac::remove_adts_header, writer::MAX_PAYLOAD_BYTES,
};
use crate::{
    frame::{Frame, FrameType, MediaEvent, Track},
    report::Warnings,
    video::{
        UnitType, VideoCodec, begins_with_start_code, contains_unit, join_prefixed_units,
        split_message_units, split_prefixed_units,
    },
};

/// The flags, the packet type and the composition offset precede the data of H.264.
const AVC_PREFIX_BYTES: usize = 5;
const AVC_KEY_FRAME_FLAGS: u8 = 0x17;
const AVC_INTER_FRAME_FLAGS: u8 = 0x27;

pub(crate) struct FlvReader {
    audio_header: Bytes,
    video_header: Bytes,
    /// The sequence header of H.264 had start codes in place of a configuration record.
    uses_start_codes: bool,
    /// The latest picture parameter sets of H.264, if `video_header` lacks one of them.
    picture_sets: Vec<Vec<u8>>,
    /// The latest picture of H.264, which the next message may continue.
    picture: Option<Picture>,
    events: Vec<MediaEvent>,
    warnings: Warnings,
}

struct Picture {
    timestamp_ms: u32,
    has_slice: bool,
    payload: Vec<u8>,
}

enum Content {
    SequenceHeader,
    Frame {
        needs_header: bool,
    },
    /// Further tracks in the form of enhanced RTMP.
    Multitrack,
    Other,
}

impl Default for FlvReader {
    fn default() -> Self {
        Self {
            audio_header: Bytes::new(),
            video_header: Bytes::new(),
            uses_start_codes: false,
            picture_sets: Vec::new(),
            picture: None,
            events: vec![MediaEvent::Tracks {
                video: Some(VIDEO_TAG.into()),
                audio: vec![AUDIO_TAG.into()],
            }],
            warnings: Warnings::default(),
        }
    }
}

impl FlvReader {
    /// `tag_type` is that of audio or video.
    pub fn read_tag(&mut self, tag_type: u8, timestamp_ms: u32, payload: Bytes) -> Vec<MediaEvent> {
        let is_video = tag_type == VIDEO_TAG;
        let is_aac = !is_video && matches!(payload.first(), Some(0xa0..=0xaf));
        match classify_tag(is_video, &payload) {
            Content::SequenceHeader if is_video => {
                self.finish_picture();
                self.read_video_header(payload);
            }
            Content::SequenceHeader => self.audio_header = payload,
            Content::Frame { .. } if is_video && payload[0] & 0x8f == 7 => {
                self.read_avc(timestamp_ms, &payload);
            }
            // Some senders repeat the configuration of AAC as a frame, which no decoder accepts.
            Content::Frame { .. } if is_aac && self.audio_header.get(2..) == payload.get(2..) => {}
            Content::Frame { .. } if is_aac => {
                let payload = remove_adts_header(payload);
                self.emit_frame((false, true), FrameType::Key, timestamp_ms, payload);
            }
            Content::Frame { needs_header } => {
                let frame_type = match !is_video || is_marked_as_key_frame(&payload) {
                    true => FrameType::Key,
                    false => FrameType::Dependent,
                };
                self.emit_frame((is_video, needs_header), frame_type, timestamp_ms, payload);
            }
            Content::Multitrack => {
                (self.warnings)
                    .warn_once("the further tracks of enhanced RTMP are left out".into());
            }
            Content::Other => {}
        }
        std::mem::take(&mut self.events)
    }

    /// Returns the last frame.
    pub fn finish(mut self) -> Vec<MediaEvent> {
        self.finish_picture();
        self.events
    }

    fn read_video_header(&mut self, payload: Bytes) {
        self.picture_sets.clear();
        self.uses_start_codes =
            payload[0] & 0x8f == 7 && begins_with_start_code(&payload[AVC_PREFIX_BYTES..]);
        if self.uses_start_codes {
            self.video_header.clear();
            self.update_avc_header(&self.split_units(&payload).unwrap_or_default());
        } else {
            self.video_header = payload;
        }
    }

    /// Some senders write one message for each NAL unit, but a sample must be a whole picture.
    fn read_avc(&mut self, timestamp_ms: u32, payload: &[u8]) {
        let Some(units) = self.split_units(payload) else {
            return self.discard_video();
        };
        let mut types = (units.iter()).map(|unit| (VideoCodec::H264.classify_unit(unit), unit));
        let first_slice = types.clone().find(|(kind, _)| kind.is_slice());
        let has_slice = first_slice.is_some();
        let continues_picture = match first_slice {
            // `first_mb_in_slice` is above 0.
            Some((_, slice)) => slice.get(1).is_some_and(|byte| byte & 0x80 == 0),
            None => types.all(|(kind, _)| kind == UnitType::Trailer),
        };
        let prefix = &payload[..AVC_PREFIX_BYTES];
        let data = join_prefixed_units(&units, self.get_length_bytes().into());
        match &mut self.picture {
            Some(picture)
                if (continues_picture || !picture.has_slice)
                    && picture.payload.len() + data.len() <= MAX_PAYLOAD_BYTES =>
            {
                if !picture.has_slice {
                    picture.payload[..AVC_PREFIX_BYTES].copy_from_slice(prefix);
                    (picture.timestamp_ms, picture.has_slice) = (timestamp_ms, has_slice);
                }
                picture.payload.extend_from_slice(&data);
            }
            _ => {
                self.finish_picture();
                self.picture = Some(Picture {
                    timestamp_ms,
                    has_slice,
                    payload: [prefix, &data].concat(),
                });
            }
        }
    }

    /// Leaves out a message of video that no demuxer would accept.
    fn discard_video(&mut self) {
        self.finish_picture();
        (self.warnings).warn_once("a message of the video has invalid NAL unit lengths".into());
        self.events.push(MediaEvent::Loss(VIDEO_TAG.into()));
    }

    fn finish_picture(&mut self) {
        let Some(mut picture) = self.picture.take().filter(|picture| picture.has_slice) else {
            return;
        };
        let is_marked = is_marked_as_key_frame(&picture.payload);
        let data = &picture.payload[AVC_PREFIX_BYTES..];
        let units = split_prefixed_units(data, self.get_length_bytes().into()).unwrap_or_default();
        self.update_avc_header(&units);
        let frame_type = VideoCodec::H264.classify_frame(&units, is_marked);
        if let Some(data) = self.restore_picture_sets(&units, frame_type)
            && AVC_PREFIX_BYTES + data.len() <= MAX_PAYLOAD_BYTES
        {
            picture.payload.splice(AVC_PREFIX_BYTES.., data);
        }
        picture.payload[0] = match frame_type {
            FrameType::Key | FrameType::OpenKey => AVC_KEY_FRAME_FLAGS,
            FrameType::Refresh | FrameType::Dependent => AVC_INTER_FRAME_FLAGS,
        };
        self.emit_frame(
            (true, true),
            frame_type,
            picture.timestamp_ms,
            picture.payload.into(),
        );
    }

    /// Stores the picture parameter sets among `units`. Returns the data of a key frame that lacks the latest ones,
    /// with those added.
    fn restore_picture_sets(&mut self, units: &[&[u8]], frame_type: FrameType) -> Option<Vec<u8>> {
        let sets = VideoCodec::H264.filter_units(units, UnitType::PictureParameters);
        if !sets.is_empty() {
            let is_known = sets
                .iter()
                .all(|unit| contains_unit(&self.video_header, unit));
            self.picture_sets =
                Vec::from_iter(sets.into_iter().filter(|_| !is_known).map(Vec::from));
            return None;
        }
        if self.picture_sets.is_empty() || frame_type == FrameType::Dependent {
            return None;
        }
        let index = units.iter().position(|unit| {
            let kind = VideoCodec::H264.classify_unit(unit);
            !matches!(kind, UnitType::Delimiter | UnitType::SequenceParameters)
        })?;
        let mut units = units.to_vec();
        units.splice(index..index, self.picture_sets.iter().map(Vec::as_slice));
        Some(join_prefixed_units(&units, self.get_length_bytes().into()))
    }

    /// A relay that copies a transport stream sends new parameter sets only inside the frames.
    fn update_avc_header(&mut self, units: &[&[u8]]) {
        let [sequence_sets, picture_sets] =
            [UnitType::SequenceParameters, UnitType::PictureParameters]
                .map(|kind| VideoCodec::H264.filter_units(units, kind));
        let is_known = |unit: &&[u8]| contains_unit(&self.video_header, unit);
        let Some(&[_, profile, constraints, level, ..]) = sequence_sets.first().copied() else {
            return;
        };
        let is_valid = |sets: &[&[u8]]| {
            (1..32).contains(&sets.len()) && sets.iter().all(|unit| unit.len() <= 0xffff)
        };
        if sequence_sets.iter().all(is_known)
            || !is_valid(&sequence_sets)
            || !is_valid(&picture_sets)
        {
            return;
        }
        let mut header = vec![
            AVC_KEY_FRAME_FLAGS,
            0,
            0,
            0,
            0,
            1,
            profile,
            constraints,
            level,
        ];
        header.push(0xfc | (self.get_length_bytes() - 1));
        for (reserved_bits, sets) in [(0xe0, sequence_sets), (0, picture_sets)] {
            header.push(reserved_bits | sets.len() as u8);
            for unit in sets {
                header.put_u16(unit.len() as u16);
                header.put_slice(unit);
            }
        }
        self.video_header = header.into();
    }

    fn split_units<'a>(&self, payload: &'a [u8]) -> Option<Vec<&'a [u8]>> {
        split_message_units(
            &payload[AVC_PREFIX_BYTES..],
            self.get_length_bytes().into(),
            self.uses_start_codes,
        )
    }

    fn get_length_bytes(&self) -> u8 {
        let flags = self.video_header.get(AVC_PREFIX_BYTES + 4);
        flags.map_or(4, |flags| (flags & 3) + 1)
    }

    fn emit_frame(
        &mut self,
        (is_video, needs_header): (bool, bool),
        frame_type: FrameType,
        timestamp_ms: u32,
        payload: Bytes,
    ) {
        let (tag_type, header, codec) = match is_video {
            true => (VIDEO_TAG, &self.video_header, payload[0] & 0xf),
            false => (AUDIO_TAG, &self.audio_header, payload[0] >> 4),
        };
        let (header, format) = match needs_header {
            true => (header.clone(), Bytes::new()),
            false => (Bytes::new(), vec![codec].into()),
        };
        let track = Track {
            id: tag_type.into(),
            is_video,
            name: "audio".into(),
            header,
            format,
        };
        if needs_header && track.header.is_empty() {
            let message = format!(
                "{} is left out until its sequence header arrives",
                track.describe()
            );
            return self.warnings.warn_once(message);
        }
        self.events.push(MediaEvent::Frame(Frame {
            track: Arc::new(track),
            frame_type,
            decode_time: Some(i64::from(timestamp_ms) * TICKS_PER_MS),
            composition_offset: 0,
            payload,
        }));
    }
}

fn classify_tag(is_video: bool, payload: &[u8]) -> Content {
    let [flags, packet_type, rest @ ..] = payload else {
        return Content::Other;
    };
    let frame = Content::Frame { needs_header: true };
    match (is_video, flags >> 4, flags & 0xf) {
        // Sound format 10 is AAC. ffmpeg sends an empty header until it has seen a frame.
        (false, 10, _) if rest.is_empty() => Content::Other,
        (false, 10, _) if *packet_type == 0 => Content::SequenceHeader,
        (false, 10, _) => frame,
        // Enhanced RTMP has the sound format 9, or sets the highest bit for video. The lowest four are
        // its packet type.
        (false, 9, 0) | (true, 8.., 0 | 5) => Content::SequenceHeader,
        (false, 9, 1) => Content::Frame {
            needs_header: matches!(payload.get(1..5), Some(b"mp4a" | b"Opus" | b"fLaC")),
        },
        (false, 9, 5) | (true, 8.., 6) => Content::Multitrack,
        // Frame type 5 is a command.
        (false, 9, _) | (true, 5 | 13, _) | (true, 8.., 2 | 4) => Content::Other,
        (true, 8.., _) => frame,
        // Codec 7 is H.264, and some senders use 12 for HEVC in the same form.
        (true, _, 7 | 12) if payload.len() <= AVC_PREFIX_BYTES => Content::Other,
        (true, _, 7 | 12) => match packet_type {
            0 => Content::SequenceHeader,
            1 => frame,
            _ => Content::Other,
        },
        _ => Content::Frame {
            needs_header: false,
        },
    }
}

fn is_marked_as_key_frame(payload: &[u8]) -> bool {
    payload[0] >> 4 & 7 == 1
}
