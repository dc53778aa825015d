//! Reads event messages: `emsg` boxes (ISO/IEC 23009-1), and the samples of event tracks (23001-18).

use bytes::{Buf, BufMut, Bytes};

use crate::{
    CmafError, Fragment, InitSection, Result,
    boxes::{filter_boxes, find_box, get_offset, iterate_boxes},
    movie_fragment::MovieFragment,
    writer::build_box,
};

/// The scheme of an event message whose data is a binary SCTE-35 message.
pub const SCTE35_SCHEME: &str = "urn:scte:scte35:2013:bin";
const UNKNOWN_DURATION: u32 = u32::MAX;
const MIN_TIMESCALE: u32 = 1000;

/// One timed event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventMessage {
    pub scheme: String,
    pub value: String,
    /// The presentation time, on the track's timeline.
    pub time_us: i64,
    pub duration_us: Option<u64>,
    pub data: Bytes,
}

impl Fragment {
    /// Yields the `emsg` boxes before the fragment's `moof` box.
    pub fn iter_events(&self, init: &InitSection) -> impl Iterator<Item = Result<EventMessage>> {
        filter_boxes(&self.bytes, "emsg").map(|content| {
            let times = (self.samples.iter())
                .map(|sample| sample.decode_time + i64::from(sample.composition_offset));
            let start_us = init.convert_to_us(times.min().unwrap_or(0));
            EventMessage::parse_emsg(content, start_us)
        })
    }
}

impl InitSection {
    /// Returns the events in the [`Item::Fragment`](crate::Item::Fragment) `bytes` of an event track,
    /// each with the decode time of its sample in microseconds.
    pub fn read_event_samples(&self, bytes: &Bytes) -> Result<Vec<(i64, EventMessage)>> {
        let mut events = Vec::new();
        for sample in MovieFragment::parse(bytes, self, None)?.samples {
            let time_us = self.convert_to_us(sample.decode_time);
            for (kind, content) in iterate_boxes(&sample.data) {
                let event = match &kind {
                    b"emsg" => EventMessage::parse_emsg(content, time_us)?,
                    b"emib" => EventMessage::read_emib(content, sample.decode_time, self)
                        .ok_or(CmafError::InvalidEventBox("emib"))?,
                    _ => continue,
                };
                events.push((time_us, event));
            }
        }
        Ok(events)
    }
}

/// Whether `bytes`, an initialization section, has the handler of a metadata track.
pub fn is_event_section(bytes: &[u8]) -> bool {
    find_box(bytes, "moov/trak/mdia/hdlr").is_ok_and(|hdlr| hdlr.get(8..12) == Some(b"meta"))
}

/// Returns the codec string of the metadata sample entry `kind`.
pub(crate) fn format_codecs(kind: &[u8; 4]) -> Result<String> {
    let name = kind.escape_ascii().to_string();
    match kind {
        b"evte" | b"urim" => Ok(name),
        _ => Err(CmafError::UnsupportedEventTrack(name)),
    }
}

impl EventMessage {
    /// The time in a box of version 0 counts from `start_us`.
    fn parse_emsg(content: &[u8], start_us: i64) -> Result<Self> {
        Self::read_emsg(content, start_us).ok_or(CmafError::InvalidEventBox("emsg"))
    }

    fn read_emsg(mut fields: &[u8], start_us: i64) -> Option<Self> {
        let version = fields.try_get_u32().ok()? >> 24;
        let leading_names = match version {
            0 => Some((read_string(&mut fields)?, read_string(&mut fields)?)),
            1 => None,
            _ => return None,
        };
        let timescale = fields.try_get_u32().ok()?;
        let ticks = fields.try_get_uint(if version == 0 { 4 } else { 8 }).ok()?;
        let (duration, _id) = (fields.try_get_u32().ok()?, fields.try_get_u32().ok()?);
        let (scheme, value) = match leading_names {
            Some(names) => names,
            None => (read_string(&mut fields)?, read_string(&mut fields)?),
        };
        let origin_us = if version == 0 { start_us } else { 0 };
        Some(Self {
            scheme,
            value,
            time_us: origin_us.checked_add_unsigned(convert_to_us(ticks, timescale)?)?,
            duration_us: convert_duration(duration, timescale),
            data: Bytes::copy_from_slice(fields),
        })
    }

    fn read_emib(mut fields: &[u8], sample_time: i64, init: &InitSection) -> Option<Self> {
        let _version_and_reserved = fields.try_get_u64().ok()?;
        let time = sample_time.checked_add(fields.try_get_i64().ok()?)?;
        let (duration, _id) = (fields.try_get_u32().ok()?, fields.try_get_u32().ok()?);
        Some(Self {
            scheme: read_string(&mut fields)?,
            value: read_string(&mut fields)?,
            time_us: init.convert_to_us(time),
            duration_us: convert_duration(duration, init.timescale),
            data: Bytes::copy_from_slice(fields),
        })
    }
}

/// Returns the fragment `bytes` with version 1 in place of each valid `emsg` box of version 0, if it has
/// one. Those count from `start_ticks`. Players would count from the start of the segment or the part that
/// they have loaded, which need not be the encoder's.
pub(crate) fn convert_relative_events(
    bytes: &[u8],
    start_ticks: i64,
    init: &InitSection,
) -> Option<Vec<u8>> {
    let convert_box = |content: &[u8]| {
        let mut fields = content.strip_prefix(&[0; 4])?;
        let (scheme, value) = (read_string(&mut fields)?, read_string(&mut fields)?);
        let [timescale, delta, duration, id] = [(); 4].map(|()| fields.try_get_u32().ok());
        // A coarse timescale could not express the start.
        let factor = MIN_TIMESCALE.checked_div(timescale?)?.max(1);
        let timescale = timescale? * factor;
        let start = i128::from(start_ticks) * i128::from(timescale) / i128::from(init.timescale);
        let time = (start + i128::from(delta?) * i128::from(factor)).max(0);
        let mut content = vec![1, 0, 0, 0];
        content.put_u32(timescale);
        content.put_u64(time.try_into().ok()?);
        content.put_u32(duration?.saturating_mul(factor));
        content.put_u32(id?);
        let names = format!("{scheme}\0{value}\0");
        Some(build_box(b"emsg", &[&content, names.as_bytes(), fields]))
    };
    filter_boxes(bytes, "emsg").find_map(convert_box)?;
    let boxes = iterate_boxes(bytes).map(|(kind, content)| {
        let converted = (&kind == b"emsg").then(|| convert_box(content)).flatten();
        converted.unwrap_or_else(|| build_box(&kind, &[content]))
    });
    Some(boxes.flatten().collect())
}

/// Adds `offset_us` to the absolute times of the `emsg` boxes in the fragment `bytes`.
pub(crate) fn shift_event_times(bytes: &mut [u8], offset_us: i64) {
    let updates = filter_boxes(bytes, "emsg").filter_map(|content| {
        let mut fields = content.strip_prefix(&[1, 0, 0, 0])?;
        let ticks = i128::from(offset_us) * i128::from(fields.try_get_u32().ok()?) / 1_000_000;
        let offset = get_offset(bytes, fields);
        let time = fields.try_get_u64().ok()?;
        Some((offset, time.saturating_add_signed(ticks.try_into().ok()?)))
    });
    for (offset, time) in Vec::from_iter(updates) {
        bytes[offset..][..8].copy_from_slice(&time.to_be_bytes());
    }
}

fn read_string(fields: &mut &[u8]) -> Option<String> {
    let length = fields.iter().position(|&byte| byte == 0)?;
    let text = str::from_utf8(&fields.split_off(..=length)?[..length]).ok()?;
    Some(text.into())
}

fn convert_to_us(ticks: u64, timescale: u32) -> Option<u64> {
    let time_us = (u128::from(ticks) * 1_000_000).checked_div(timescale.into())?;
    time_us.try_into().ok()
}

fn convert_duration(ticks: u32, timescale: u32) -> Option<u64> {
    convert_to_us(ticks.into(), timescale).filter(|_| ticks != UNKNOWN_DURATION && ticks != 0)
}
