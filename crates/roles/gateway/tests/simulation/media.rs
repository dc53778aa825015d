//! Writes CMAF in which each sample states its own identity.

use std::fmt;

use bytes::{Buf, BufMut, Bytes};

pub const SECOND_US: i64 = 1_000_000;
pub const VIDEO_TIMESCALE: i64 = 90_000;
pub const AUDIO_TIMESCALE: i64 = 48_000;
pub const AUDIO_FRAME_TICKS: i64 = 1024;

const IDR_SLICE: u8 = 0x65;
const NON_IDR_SLICE: u8 = 0x41;
const SYNC_FLAGS: u32 = 0x0200_0000;
const NON_SYNC_FLAGS: u32 = 0x0101_0000;

/// The whole content of a sample.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SampleId {
    pub run: usize,
    pub track: usize,
    /// Counts the samples of the track from the start of the run.
    pub index: usize,
    /// The virtual time at which the camera took the sample.
    pub capture_time_us: i64,
    pub is_key_frame: bool,
}

impl SampleId {
    pub const BYTES: u32 = 20;

    /// The sample is one H.264 NAL unit, because a reader may check the flags against its type.
    fn encode(&self, output: &mut Vec<u8>) {
        output.put_u32(Self::BYTES - 4);
        output.put_u8(match self.is_key_frame {
            true => IDR_SLICE,
            false => NON_IDR_SLICE,
        });
        output.put_slice(&[0x88, self.run as u8, self.track as u8]);
        output.put_u32(self.index as u32);
        output.put_i64(self.capture_time_us);
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        if bytes.len() != Self::BYTES as usize || bytes.get_u32() != Self::BYTES - 4 {
            return None;
        }
        let [unit_type, _, run, track] = bytes.get_u32().to_be_bytes();
        Some(Self {
            run: run.into(),
            track: track.into(),
            index: bytes.get_u32() as usize,
            capture_time_us: bytes.get_i64(),
            is_key_frame: unit_type == IDR_SLICE,
        })
    }
}

impl fmt::Debug for SampleId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = if self.is_key_frame { " key" } else { "" };
        write!(
            formatter,
            "<run {} track {} sample {}{key} captured {}>",
            self.run, self.track, self.index, self.capture_time_us
        )
    }
}

/// Returns an initialization section. Sections with the same arguments are equal.
pub fn build_section(is_video: bool, variant: u32) -> Bytes {
    let (handler, timescale, entry) = if is_video {
        let size = encode_words(&[(320 + 16 * variant) << 16 | 180]);
        let parameter_sets = [0xe1, 0, 4, 0x67, 0x64, 0, 0x1e, 1, 0, 2, 0x68, 0xce];
        let configuration = build_box(b"avcC", &[&[1, 0x64, 0, 0x1e, 0xff], &parameter_sets]);
        let entry = build_box(b"avc1", &[&[0; 24], &size, &[0; 50], &configuration]);
        (b"vide", VIDEO_TIMESCALE, entry)
    } else {
        let fields = encode_words(&[0, 1, 0, 0, 2 << 16 | 16, 0, 48_000 << 16]);
        let bitrate = build_box(b"btrt", &[&encode_words(&[0, 64_000 + variant, 0])]);
        let entry = build_box(b"fLaC", &[&fields, &bitrate]);
        (b"soun", AUDIO_TIMESCALE, entry)
    };
    let stsd = build_box(b"stsd", &[&encode_words(&[0, 1]), &entry]);
    let mdhd = build_box(
        b"mdhd",
        &[&encode_words(&[0, 0, 0, timescale as u32, 0, 0])],
    );
    let hdlr = build_box(b"hdlr", &[&[0; 8], handler]);
    let minf = build_box(b"minf", &[&build_box(b"stbl", &[&stsd])]);
    let trak = build_box(b"trak", &[&build_box(b"mdia", &[&mdhd, &hdlr, &minf])]);
    let trex = build_box(b"trex", &[&encode_words(&[0, 1, 1, 0, 0, 0])]);
    let moov = build_box(b"moov", &[&trak, &build_box(b"mvex", &[&trex])]);
    [build_box(b"ftyp", &[b"cmfc", &[0; 4]]), moov]
        .concat()
        .into()
}

/// The boxes of a fragment, apart from its samples.
pub struct FragmentHeader {
    pub sequence_number: u32,
    pub start_ticks: i64,
    pub sample_ticks: i64,
    pub has_styp: bool,
}

pub fn build_fragment(header: &FragmentHeader, samples: &[SampleId]) -> Bytes {
    build_overlapping_fragment(header, samples, false)
}

/// With `has_overlap`, the last sample is declared with twice its duration.
pub fn build_overlapping_fragment(
    header: &FragmentHeader,
    samples: &[SampleId],
    has_overlap: bool,
) -> Bytes {
    let has_durations = u32::from(has_overlap);
    let moof_bytes = 96 + 4 * (1 + has_durations) * samples.len() as u32;
    let flags = 0x401 | has_durations << 8;
    let mut trun = vec![flags, samples.len() as u32, moof_bytes + 8];
    for (index, sample) in samples.iter().enumerate() {
        let duration = header.sample_ticks as u32 * (1 + u32::from(index + 1 == samples.len()));
        trun.extend(has_overlap.then_some(duration));
        trun.push(match sample.is_key_frame {
            true => SYNC_FLAGS,
            false => NON_SYNC_FLAGS,
        });
    }
    let tfhd = [0x2_0018, 1, header.sample_ticks as u32, SampleId::BYTES];
    let ticks = header.start_ticks;
    let tfdt = [1 << 24, (ticks >> 32) as u32, ticks as u32];
    let traf = build_box(
        b"traf",
        &[
            &build_box(b"tfhd", &[&encode_words(&tfhd)]),
            &build_box(b"tfdt", &[&encode_words(&tfdt)]),
            &build_box(b"trun", &[&encode_words(&trun)]),
        ],
    );
    let mfhd = build_box(b"mfhd", &[&encode_words(&[0, header.sequence_number])]);
    let moof = build_box(b"moof", &[&mfhd, &traf]);
    assert_eq!(moof.len(), moof_bytes as usize);
    let mut data = Vec::new();
    samples.iter().for_each(|sample| sample.encode(&mut data));
    let styp = (header.has_styp).then(|| build_box(b"styp", &[b"cmfs", &[0; 4]]));
    let boxes = [styp.unwrap_or_default(), moof, build_box(b"mdat", &[&data])];
    boxes.concat().into()
}

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

fn build_box(kind: &[u8; 4], contents: &[&[u8]]) -> Vec<u8> {
    let size = 8 + contents.iter().map(|content| content.len()).sum::<usize>();
    let mut output = Vec::with_capacity(size);
    output.put_u32(size as u32);
    output.put_slice(kind);
    contents.iter().for_each(|bytes| output.put_slice(bytes));
    output
}
