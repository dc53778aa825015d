//! Turns the body of an upload into cues.

use bytes::Bytes;
use livetier_cmaf::{InitSection, Item, Splitter, read_cue_boxes};
use livetier_timeline::{Cue, TextFormat};

use crate::{Result, TextError, decode_utf8, imsc, parse_webvtt_file, webvtt};

/// The content of one WebVTT file, or of CMAF fragments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TextInput {
    pub format: TextFormat,
    /// Ordered by their start.
    pub cues: Vec<Cue>,
    /// The `STYLE` and `REGION` blocks of WebVTT, each with an empty line after it.
    pub definitions: String,
    pub language: Option<String>,
    /// The times are MPEG-2 timestamps, which wrap after 26.5 hours.
    pub has_mpeg2_times: bool,
    /// The end of the last sample. A WebVTT file states none.
    pub end_us: Option<i64>,
}

impl TextInput {
    /// Parses a WebVTT file, or CMAF. Fragments before the body's own initialization section use `section`.
    pub fn parse(body: &[u8], section: Option<&[u8]>) -> Result<Self> {
        // An MP4 file starts with the size of a box, which is far below 16 MiB here.
        if body.first() != Some(&0) {
            return parse_webvtt_file(body);
        }
        let items = Splitter::split_bytes(body)?;
        let mut section = match (items.first(), section) {
            (Some(Item::Init(bytes)), _) => InitSection::parse_text(bytes)?,
            (_, Some(bytes)) => InitSection::parse_text(bytes)?,
            (_, None) => return Err(TextError::MissingSection),
        };
        let mut input = read_section(&section)?;
        for item in items {
            match item {
                Item::Init(bytes) => section = InitSection::parse_text(&bytes)?,
                Item::Fragment(bytes) => read_fragment(&bytes, &section, &mut input)?,
            }
        }
        input.cues.sort_by_key(|cue| cue.start_us);
        Ok(input)
    }

    pub(crate) fn new(format: TextFormat) -> Self {
        Self {
            format,
            cues: Vec::new(),
            definitions: String::new(),
            language: None,
            has_mpeg2_times: false,
            end_us: None,
        }
    }
}

/// Whether `prefix`, the first 9 or more bytes of a body, starts a WebVTT file.
pub fn is_webvtt_file(prefix: &[u8]) -> bool {
    let text = prefix.strip_prefix("\u{feff}".as_bytes()).unwrap_or(prefix);
    text.starts_with(webvtt::SIGNATURE.as_bytes())
}

/// Returns what the initialization section of a subtitle track states, without cues.
pub fn read_section(section: &InitSection) -> Result<TextInput> {
    let format = TextFormat::from_codecs(&section.codecs).unwrap_or(TextFormat::WebVtt);
    let header = (section.find_webvtt_header()).filter(|header| is_webvtt_file(header));
    let header = header.map(parse_webvtt_file).transpose()?;
    Ok(TextInput {
        definitions: header.map(|header| header.definitions).unwrap_or_default(),
        language: section.language.clone(),
        ..TextInput::new(format)
    })
}

/// Adds the cues of the fragment `bytes` of the track `section` to `input`.
pub fn read_fragment(bytes: &Bytes, section: &InitSection, input: &mut TextInput) -> Result<()> {
    if TextFormat::from_codecs(&section.codecs) != Some(input.format) {
        return Err(TextError::MixedFormats);
    }
    for sample in section.read_text_samples(bytes)? {
        let times_us = (sample.range_us.start, sample.range_us.end);
        input.end_us = input.end_us.max(Some(sample.range_us.end));
        match input.format {
            TextFormat::Imsc => {
                (input.cues).extend(imsc::create_cue(sample.range_us, &sample.data)?)
            }
            TextFormat::WebVtt => {
                for cue in read_cue_boxes(&sample.data)? {
                    let (settings, payload) =
                        (decode_utf8(cue.settings)?, decode_utf8(cue.payload)?);
                    (input.cues).extend(webvtt::create_cue(times_us, settings, payload)?);
                }
            }
        }
    }
    Ok(())
}
