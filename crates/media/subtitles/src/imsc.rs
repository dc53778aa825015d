//! IMSC documents. They pass through unchanged, unless their cue has been moved in time.

use std::{borrow::Cow, ops::Range};

use livetier_timeline::{Cue, MAX_CUE_BYTES};
use roxmltree::{Document, Node};

use crate::{ClockTime, MAX_TIME_US, Result, TextError, decode_utf8};

/// The sample for a time without text.
pub(crate) const EMPTY_DOCUMENT: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n\
    <tt xmlns=\"http://www.w3.org/ns/ttml\" xml:lang=\"\"><head/><body><div/></body></tt>";
const PARAMETER_NAMESPACE: &str = "http://www.w3.org/ns/ttml#parameter";

/// The rates by which frames and ticks are converted, per second (TTML2, section 7.2).
struct Rates {
    frames: f64,
    ticks: f64,
}

/// Returns the document of a sample as a cue. `None` if it displays nothing.
pub(crate) fn create_cue(range_us: Range<i64>, sample: &[u8]) -> Result<Option<Cue>> {
    if sample.len() > MAX_CUE_BYTES {
        return Err(TextError::CueTooLarge(sample.len()));
    }
    let text = decode_utf8(sample)?.trim_matches(['\0', ' ', '\r', '\n']);
    if text.is_empty() {
        return Ok(None);
    }
    let document = Document::parse(text).map_err(|error| TextError::Document(error.to_string()))?;
    let root_name = document.root_element().tag_name().name();
    if root_name != "tt" {
        return Err(TextError::Document(format!(
            "the root element is {root_name:?}, but must be \"tt\""
        )));
    }
    list_absolute_times(&document)?;
    let has_text = document.descendants().any(|node| node.has_tag_name("p"));
    Ok((has_text && !range_us.is_empty()).then(|| Cue {
        start_us: range_us.start,
        end_us: range_us.end,
        text: text.into(),
        ..Cue::default()
    }))
}

/// Returns the document of `cue`, with its offset added to the times.
pub(crate) fn shift_document(cue: &Cue) -> Cow<'_, str> {
    let mut text = Cow::Borrowed(&*cue.text);
    if cue.offset_us != 0
        && let Ok(document) = Document::parse(&cue.text)
        && let Ok(times) = list_absolute_times(&document)
    {
        for (range, time_us) in times.into_iter().rev() {
            let time = ClockTime(time_us.saturating_add(cue.offset_us));
            text.to_mut().replace_range(range, &time.to_string());
        }
    }
    text
}

/// Returns the byte range and the value of each time that counts from the start of the track, in the
/// order of the text. The times inside an element with `begin` count from that.
fn list_absolute_times(document: &Document) -> Result<Vec<(Range<usize>, i64)>> {
    let rates = Rates::from_root(document.root_element());
    let is_absolute =
        |node: &Node| !(node.ancestors().skip(1)).any(|ancestor| ancestor.has_attribute("begin"));
    let attributes = (document.descendants().filter(is_absolute))
        .flat_map(|node| node.attributes())
        .filter(|attribute| matches!(attribute.name(), "begin" | "end"));
    let times = attributes.map(|attribute| {
        let (name, value) = (attribute.name(), attribute.value());
        let time_us = rates.parse_time_us(value.trim()).ok_or_else(|| {
            TextError::Document(format!("{name}={value:?} is not a time expression"))
        })?;
        // The name precedes the first quotation mark, and another ends the attribute.
        let range = attribute.range();
        let name_length = document.input_text()[range.clone()].find(['"', '\'']);
        let start = range.start + name_length.unwrap_or(0) + 1;
        Ok((start..range.end - 1, time_us))
    });
    times.collect()
}

impl Rates {
    fn from_root(root: Node) -> Self {
        let get_parameter = |name| root.attribute((PARAMETER_NAMESPACE, name));
        let multiplier = get_parameter("frameRateMultiplier").and_then(|text| {
            let (numerator, denominator) = text.split_once(' ')?;
            Some(parse_decimal(numerator)? / parse_decimal(denominator.trim())?)
        });
        let frame_rate = get_parameter("frameRate").and_then(parse_decimal);
        let frames = frame_rate.unwrap_or(30.0) * multiplier.unwrap_or(1.0);
        let tick_rate = get_parameter("tickRate").and_then(parse_decimal);
        Self {
            frames,
            ticks: tick_rate.or(frame_rate.map(|_| frames)).unwrap_or(1.0),
        }
    }

    fn parse_time_us(&self, text: &str) -> Option<i64> {
        let units = [
            ("ms", 0.001),
            ("s", 1.0),
            ("m", 60.0),
            ("h", 3600.0),
            ("f", 1.0 / self.frames),
            ("t", 1.0 / self.ticks),
        ];
        let (numbers, units_s) = match Vec::from_iter(text.split(':')) {
            fields if matches!(fields.len(), 3 | 4) => {
                (fields, vec![3600.0, 60.0, 1.0, 1.0 / self.frames])
            }
            _ => units.into_iter().find_map(|(suffix, unit_s)| {
                Some((vec![text.strip_suffix(suffix)?], vec![unit_s]))
            })?,
        };
        let terms_us = (numbers.into_iter().zip(units_s))
            .map(|(number, unit_s)| Some(parse_decimal(number)? * unit_s * 1e6));
        let time_us = terms_us.sum::<Option<f64>>()?.round();
        (time_us <= MAX_TIME_US as f64).then_some(time_us as i64)
    }
}

fn parse_decimal(text: &str) -> Option<f64> {
    let is_decimal = (text.bytes()).all(|byte| byte.is_ascii_digit() || byte == b'.');
    text.parse().ok().filter(|_| is_decimal)
}
