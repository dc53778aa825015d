//! A live encoder that writes CMAF, and the requests in which it uploads that.

use std::ops::Range;

use bytes::Bytes;

use super::SECOND_US;

/// A multiple of all usual frame rates and of 48 kHz.
pub const TIMESCALE: i64 = 240_000;
const AUDIO_FRAME_TICKS: i64 = 5120;

/// A track whose name starts with `a` is audio.
#[derive(Clone, Debug)]
pub struct Encoder {
    /// Two encoders with the same `content` and settings produce the same bytes.
    pub content: u32,
    pub tracks: Vec<&'static str>,
    pub width: u32,
    pub started_at_us: i64,
    pub duration_us: i64,
    pub first_timestamp_us: i64,
    pub frame_ticks: i64,
    pub segment_frames: i64,
    /// A fragment ends with the first sample that reaches this duration.
    pub fragment_us: i64,
    /// Each of them restarts the key frame interval.
    pub extra_key_frames: Vec<i64>,
    pub dropped_frames: Range<i64>,
    /// The source has no frames during this media time, so the previous sample spans it.
    pub dropout_us: Range<i64>,
    /// From this media time on, the second value is added to the timestamps.
    pub jump_us: (i64, i64),
    pub delivery: Delivery,
    /// Writes `styp` boxes and `mfhd` sequence numbers.
    pub has_marks: bool,
    pub has_32_bit_times: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Delivery {
    ChunkedSegments,
    WholeSegments,
    LongRequest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SampleId {
    pub content: u32,
    pub index: u32,
    /// The timestamp that the encoder gave the sample.
    pub ticks: i64,
    pub width: u32,
}

#[derive(Clone, Debug)]
pub struct Item {
    pub sent_at_us: i64,
    pub bytes: Bytes,
    /// Empty for an initialization section.
    pub samples: Vec<SampleId>,
}

#[derive(Clone, Debug)]
pub struct Upload {
    pub track: &'static str,
    pub number: Option<u64>,
    pub items: Vec<Item>,
}

#[derive(Clone, Copy)]
struct Frame {
    index: i64,
    start_ticks: i64,
    duration_ticks: i64,
    is_key_frame: bool,
}

impl Encoder {
    /// The documented ffmpeg command, running during `seconds`.
    pub fn new(content: u32, tracks: &[&'static str], seconds: Range<i64>) -> Self {
        Self {
            content,
            tracks: tracks.into(),
            width: 320,
            started_at_us: seconds.start * SECOND_US,
            duration_us: (seconds.end - seconds.start) * SECOND_US,
            first_timestamp_us: 0,
            frame_ticks: TIMESCALE / 30,
            segment_frames: 60,
            fragment_us: 333_000,
            extra_key_frames: Vec::new(),
            dropped_frames: 0..0,
            dropout_us: 0..0,
            jump_us: (0, 0),
            delivery: Delivery::ChunkedSegments,
            has_marks: false,
            has_32_bit_times: false,
        }
    }

    pub fn list_uploads(&self) -> Vec<Upload> {
        self.tracks
            .iter()
            .flat_map(|track| self.list_track_uploads(track))
            .collect()
    }

    fn list_track_uploads(&self, track: &'static str) -> Vec<Upload> {
        let init = Item {
            sent_at_us: self.started_at_us,
            bytes: build_init(track, self.width),
            samples: Vec::new(),
        };
        let mut uploads = vec![Upload {
            track,
            number: None,
            items: vec![init],
        }];
        let mut sequence_numbers = 1..;
        for (number, mut frames) in (1..).zip(self.list_segments(track)) {
            let (mut items, segment_end_us) = (Vec::new(), get_end_us(&frames));
            while !frames.is_empty() {
                let limit_us = convert_to_us(frames[0].start_ticks) + self.fragment_us;
                let count =
                    frames.partition_point(|frame| convert_to_us(frame.start_ticks) < limit_us);
                let fragment = Vec::from_iter(frames.drain(..count));
                let mut item = self.build_fragment(
                    &fragment,
                    sequence_numbers.next().unwrap(),
                    items.is_empty(),
                );
                if self.delivery == Delivery::WholeSegments {
                    item.sent_at_us = self.started_at_us + segment_end_us;
                }
                items.push(item);
            }
            match self.delivery {
                Delivery::LongRequest => uploads[0].items.extend(items),
                _ => uploads.push(Upload {
                    track,
                    number: Some(number),
                    items,
                }),
            }
        }
        uploads
    }

    /// Like ffmpeg, it ends a segment at the first key frame after a multiple of the duration.
    fn list_segments(&self, track: &str) -> Vec<Vec<Frame>> {
        let duration_ticks = if is_audio(track) {
            AUDIO_FRAME_TICKS
        } else {
            self.frame_ticks
        };
        let (mut segments, mut key_frame_index) = (Vec::<Vec<Frame>>::new(), 0);
        for index in 0..convert_to_ticks(self.duration_us) / duration_ticks {
            if index - key_frame_index == self.segment_frames
                || self.extra_key_frames.contains(&index)
                || is_audio(track)
            {
                key_frame_index = index;
            }
            let frame = Frame {
                index,
                start_ticks: index * duration_ticks,
                duration_ticks,
                is_key_frame: index == key_frame_index,
            };
            if self.dropout_us.contains(&convert_to_us(frame.start_ticks)) {
                segments
                    .last_mut()
                    .unwrap()
                    .last_mut()
                    .unwrap()
                    .duration_ticks += duration_ticks;
                continue;
            }
            if frame.is_key_frame
                && frame.start_ticks
                    >= segments.len() as i64 * self.segment_frames * self.frame_ticks
            {
                segments.push(Vec::new());
            }
            let frames = segments.last_mut().unwrap();
            if self.dropped_frames.contains(&index) && !frame.is_key_frame {
                frames.last_mut().unwrap().duration_ticks += duration_ticks;
            } else {
                frames.push(frame);
            }
        }
        segments
    }

    fn build_fragment(&self, frames: &[Frame], sequence_number: u32, starts_segment: bool) -> Item {
        let has_jumped = convert_to_us(frames[0].start_ticks) >= self.jump_us.0;
        let offset_ticks =
            convert_to_ticks(self.first_timestamp_us + i64::from(has_jumped) * self.jump_us.1);
        let samples = Vec::from_iter(frames.iter().map(|frame| SampleId {
            content: self.content,
            index: frame.index as u32,
            ticks: frame.start_ticks + offset_ticks,
            width: self.width,
        }));
        let ticks = samples[0].ticks;
        let tfdt = if self.has_32_bit_times {
            vec![0, ticks as u32]
        } else {
            vec![1 << 24, (ticks >> 32) as u32, ticks as u32]
        };
        let mut trun = vec![0x500, frames.len() as u32];
        trun.extend(frames.iter().flat_map(|frame| {
            [
                frame.duration_ticks as u32,
                u32::from(!frame.is_key_frame) << 16,
            ]
        }));
        let traf = [
            (b"tfhd", vec![0x2_0010, 1, SampleId::BYTES as u32]),
            (b"tfdt", tfdt),
            (b"trun", trun),
        ];
        let traf = build_box(
            b"traf",
            &traf.map(|(kind, words)| build_box(kind, &[encode_words(&words)])),
        );
        let mfhd = build_box(
            b"mfhd",
            &[encode_words(&[
                0,
                u32::from(self.has_marks) * sequence_number,
            ])],
        );
        let styp = (self.has_marks && starts_segment).then(|| build_box(b"styp", &[]));
        let mdat = build_box(
            b"mdat",
            &Vec::from_iter(samples.iter().map(SampleId::encode)),
        );
        Item {
            sent_at_us: self.started_at_us + get_end_us(frames),
            bytes: [
                styp.unwrap_or_default(),
                build_box(b"moof", &[mfhd, traf]),
                mdat,
            ]
            .concat()
            .into(),
            samples,
        }
    }
}

impl SampleId {
    pub const BYTES: usize = 20;

    pub fn decode(mut bytes: &[u8]) -> Self {
        use bytes::Buf;
        Self {
            content: bytes.get_u32(),
            index: bytes.get_u32(),
            ticks: bytes.get_i64(),
            width: bytes.get_u32(),
        }
    }

    fn encode(&self) -> Vec<u8> {
        encode_words(&[
            self.content,
            self.index,
            (self.ticks >> 32) as u32,
            self.ticks as u32,
            self.width,
        ])
    }
}

impl Upload {
    pub fn is_segment(&self, track: &str, number: u64) -> bool {
        self.track == track && self.number == Some(number)
    }

    pub fn get_start_us(&self) -> i64 {
        self.items[0].sent_at_us
    }

    pub fn get_end_us(&self) -> i64 {
        self.items.last().unwrap().sent_at_us
    }

    /// Returns a copy of which nothing is sent before `time_us`.
    pub fn postpone_until(&self, time_us: i64) -> Self {
        let mut upload = self.clone();
        upload
            .items
            .iter_mut()
            .for_each(|item| item.sent_at_us = item.sent_at_us.max(time_us));
        upload
    }
}

pub fn is_audio(track: &str) -> bool {
    track.starts_with('a')
}

pub fn build_init(track: &str, width: u32) -> Bytes {
    let (handler, entry) = if is_audio(track) {
        (b"soun", build_box(b"fLaC", &[vec![0; 28]]))
    } else {
        let configuration = build_box(b"avcC", &[vec![1, 0x64, 0, 0x1e]]);
        (
            b"vide",
            build_box(
                b"avc1",
                &[
                    vec![0; 24],
                    encode_words(&[width << 16 | 180]),
                    vec![0; 50],
                    configuration,
                ],
            ),
        )
    };
    let stsd = build_box(b"stsd", &[encode_words(&[0, 1]), entry]);
    let mdia = [
        build_box(b"mdhd", &[encode_words(&[0, 0, 0, TIMESCALE as u32, 0, 0])]),
        build_box(b"hdlr", &[vec![0; 8], handler.into()]),
        build_box(b"minf", &[build_box(b"stbl", &[stsd])]),
    ];
    let mvex = build_box(
        b"mvex",
        &[build_box(b"trex", &[encode_words(&[0, 1, 1, 0, 0, 0])])],
    );
    build_box(
        b"moov",
        &[build_box(b"trak", &[build_box(b"mdia", &mdia)]), mvex],
    )
    .into()
}

pub fn convert_to_us(ticks: i64) -> i64 {
    (ticks * 25).div_euclid(6)
}

fn convert_to_ticks(time_us: i64) -> i64 {
    time_us * 6 / 25
}

fn get_end_us(frames: &[Frame]) -> i64 {
    let last = frames.last().unwrap();
    convert_to_us(last.start_ticks + last.duration_ticks)
}

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

fn build_box(kind: &[u8; 4], contents: &[Vec<u8>]) -> Vec<u8> {
    let content = contents.concat();
    [
        &encode_words(&[content.len() as u32 + 8]),
        &kind[..],
        &content,
    ]
    .concat()
}
