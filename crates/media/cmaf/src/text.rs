//! Reads and writes subtitle tracks (ISO/IEC 14496-30): WebVTT as `wvtt`, and IMSC as `stpp`.

use std::ops::Range;

use bytes::{BufMut, Bytes};

use crate::{
    CmafError, InitSection, MediaFormat, Result,
    boxes::{filter_boxes, find_box, iterate_boxes, skip_bytes},
    movie_fragment::{DEFAULT_BASE_IS_MOOF, MovieFragment},
    writer::build_box,
};

/// The written tracks count microseconds.
const TIMESCALE: u32 = 1_000_000;
const TRACK_ID: u32 = 1;
/// The reserved bytes and the data reference index with which every sample entry starts.
const ENTRY_PREFIX: [u8; 8] = [0, 0, 0, 0, 0, 0, 0, 1];
/// With a data offset, and the duration and the size of each sample.
const TRUN_FLAGS: u32 = 0x301;
const UNITY_MATRIX: [u32; 9] = [0x1_0000, 0, 0, 0, 0x1_0000, 0, 0, 0, 0x4000_0000];
/// `und`, in five bits for each letter.
const UNDEFINED_LANGUAGE: u16 = 0x55c4;

/// One sample of a subtitle track.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TextSample {
    pub range_us: Range<i64>,
    pub data: Bytes,
}

/// One `vttc` box of a `wvtt` sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CueBox<'a> {
    pub settings: &'a [u8],
    pub payload: &'a [u8],
}

/// Whether `bytes`, an initialization section, has the handler of a subtitle track.
pub fn is_text_section(bytes: &[u8]) -> bool {
    let handler = find_box(bytes, "moov/trak/mdia/hdlr").and_then(|hdlr| skip_bytes(hdlr, 8));
    handler.is_ok_and(|handler| matches!(handler.first_chunk(), Some(b"text" | b"subt" | b"sbtl")))
}

/// Returns the codec string of the subtitle sample entry `kind` with the content `entry`.
pub(crate) fn format_codecs(kind: &[u8; 4], entry: &[u8]) -> Result<String> {
    let has_images = (entry.windows(6)).any(|text| text == b"image/" || text == b"/image");
    match kind {
        b"wvtt" => Ok("wvtt".into()),
        b"stpp" if !has_images => Ok("stpp.ttml.im1t".into()),
        b"stpp" => Err(CmafError::UnsupportedText("stpp with images".into())),
        _ => Err(CmafError::UnsupportedText(kind.escape_ascii().to_string())),
    }
}

impl InitSection {
    /// Parses the initialization section of a subtitle track or an event track.
    pub fn parse_text(bytes: &[u8]) -> Result<Self> {
        let section = Self::parse_any(bytes)?;
        match section.format {
            MediaFormat::Text => Ok(section),
            _ => Err(CmafError::UnsupportedText(section.codecs)),
        }
    }

    /// Returns what precedes the cues in a WebVTT file, if this is a `wvtt` track.
    pub fn find_webvtt_header(&self) -> Option<&[u8]> {
        let entries = find_box(&self.bytes, "moov/trak/mdia/minf/stbl/stsd").ok()?;
        let entry = find_box(entries.get(8..)?, "wvtt").ok()?;
        find_box(entry.get(ENTRY_PREFIX.len()..)?, "vttC").ok()
    }

    /// Returns the samples of the [`Item::Fragment`](crate::Item::Fragment) `bytes` of a subtitle track.
    pub fn read_text_samples(&self, bytes: &Bytes) -> Result<Vec<TextSample>> {
        let samples = MovieFragment::parse(bytes, self, None)?.samples.into_iter();
        let samples = samples.map(|sample| TextSample {
            range_us: self.convert_to_us(sample.decode_time)..self.convert_to_us(sample.end_time()),
            data: sample.data,
        });
        Ok(samples.collect())
    }
}

/// Returns the cues of a `wvtt` sample.
pub fn read_cue_boxes(sample: &[u8]) -> Result<Vec<CueBox<'_>>> {
    if !sample.is_empty() && iterate_boxes(sample).next().is_none() {
        return Err(CmafError::MissingBox("vttc or vtte"));
    }
    let cues = filter_boxes(sample, "vttc").map(|vttc| {
        Ok(CueBox {
            settings: find_box(vttc, "sttg").unwrap_or_default(),
            payload: find_box(vttc, "payl")?,
        })
    });
    cues.collect()
}

/// Returns a `wvtt` sample with `cues`.
pub fn write_cue_boxes(cues: &[CueBox]) -> Vec<u8> {
    if cues.is_empty() {
        return build_box(b"vtte", &[]);
    }
    let boxes = cues.iter().flat_map(|cue| {
        let settings = match cue.settings {
            [] => Vec::new(),
            settings => build_box(b"sttg", &[settings]),
        };
        build_box(b"vttc", &[&settings, &build_box(b"payl", &[cue.payload])])
    });
    boxes.collect()
}

/// Returns the initialization section for `wvtt` samples.
pub fn write_webvtt_section() -> Vec<u8> {
    let entry = build_box(b"wvtt", &[&ENTRY_PREFIX, &build_box(b"vttC", &[b"WEBVTT"])]);
    write_section(b"text", b"nmhd", &entry)
}

/// Returns the initialization section for IMSC documents.
pub fn write_imsc_section() -> Vec<u8> {
    let entry = build_box(
        b"stpp",
        &[&ENTRY_PREFIX, b"http://www.w3.org/ns/ttml\0\0\0"],
    );
    write_section(b"subt", b"sthd", &entry)
}

/// Returns a fragment of `samples`, which are contiguous and of which there is at least one.
pub fn write_text_fragment(sequence_number: u32, samples: &[TextSample]) -> Vec<u8> {
    let build_moof = |data_offset: usize| {
        let mut trun = pack_integers(&[TRUN_FLAGS, samples.len() as u32, data_offset as u32]);
        for sample in samples {
            trun.put_u32((sample.range_us.end - sample.range_us.start) as u32);
            trun.put_u32(sample.data.len() as u32);
        }
        let start_us = samples[0].range_us.start;
        let traf = [
            build_table(b"tfhd", &[DEFAULT_BASE_IS_MOOF, TRACK_ID]),
            build_box(b"tfdt", &[&[1, 0, 0, 0], &start_us.to_be_bytes()]),
            build_box(b"trun", &[&trun]),
        ];
        let mfhd = build_table(b"mfhd", &[0, sequence_number]);
        build_box(b"moof", &[&mfhd, &build_box(b"traf", &[&traf.concat()])])
    };
    let data = Vec::from_iter(samples.iter().map(|sample| &sample.data[..]));
    let data_offset = build_moof(0).len() + build_box(b"mdat", &[]).len();
    [build_moof(data_offset), build_box(b"mdat", &data)].concat()
}

fn write_section(handler: &[u8; 4], media_header: &[u8; 4], entry: &[u8]) -> Vec<u8> {
    let matrix = pack_integers(&UNITY_MATRIX);
    let stbl = [
        build_box(b"stsd", &[&pack_integers(&[0, 1]), entry]),
        build_table(b"stts", &[0; 2]),
        build_table(b"stsc", &[0; 2]),
        build_table(b"stsz", &[0; 3]),
        build_table(b"stco", &[0; 2]),
    ];
    let dref = build_box(
        b"dref",
        &[&pack_integers(&[0, 1]), &build_table(b"url ", &[1])],
    );
    let minf = [
        build_table(media_header, &[0]),
        build_box(b"dinf", &[&dref]),
        build_box(b"stbl", &[&stbl.concat()]),
    ];
    let language = u32::from(UNDEFINED_LANGUAGE) << 16;
    let mdia = [
        build_table(b"mdhd", &[0, 0, 0, TIMESCALE, 0, language]),
        build_box(b"hdlr", &[&[0; 8], handler, &[0; 13]]),
        build_box(b"minf", &[&minf.concat()]),
    ];
    let tkhd = pack_integers(&[3, 0, 0, TRACK_ID, 0, 0, 0, 0, 0, 0]);
    let trak = [
        build_box(b"tkhd", &[&tkhd, &matrix, &[0; 8]]),
        build_box(b"mdia", &[&mdia.concat()]),
    ];
    let mvhd = pack_integers(&[0, 0, 0, TIMESCALE, 0, 0x1_0000, 0x0100_0000, 0, 0]);
    let next_track_id = (TRACK_ID + 1).to_be_bytes();
    let moov = [
        build_box(b"mvhd", &[&mvhd, &matrix, &[0; 24], &next_track_id]),
        build_box(b"trak", &[&trak.concat()]),
        build_box(
            b"mvex",
            &[&build_table(b"trex", &[0, TRACK_ID, 1, 0, 0, 0])],
        ),
    ];
    [
        build_box(b"ftyp", &[b"iso6\0\0\0\0iso6cmfc"]),
        build_box(b"moov", &[&moov.concat()]),
    ]
    .concat()
}

/// Returns a box whose content is `fields`.
fn build_table(kind: &[u8; 4], fields: &[u32]) -> Vec<u8> {
    build_box(kind, &[&pack_integers(fields)])
}

fn pack_integers(fields: &[u32]) -> Vec<u8> {
    fields.iter().copied().flat_map(u32::to_be_bytes).collect()
}
