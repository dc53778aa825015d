//! Reads what the manifests must signal from a track's media: its keys, and its events.

use livetier_cmaf::{EventMessage, Fragment, FragmentKey, InitSection, SCTE35_SCHEME};
use livetier_sequencer::{
    parse_scte35,
    sources::{MAX_APPEND_EVENTS, SourceEvent, TrackAppend},
};
use livetier_timeline::{InbandEventStream, InitId, MAX_INBAND_EVENT_STREAMS, MediaKey};

use super::cutter::Part;
use crate::failure::{Failure, FailureReason};

/// Adds the key and the SCTE-35 events of `part`, which has the section `init`, to `append`.
pub(crate) fn append_signals(append: &mut TrackAppend, part: &Part, init: InitId) {
    let start_us = part.get_start_us();
    if let Some(encryption) = &part.init.encryption
        && let Some(FragmentKey { key_id, pssh }) = part.pieces[0].find_key(encryption)
    {
        let key = MediaKey { init, key_id, pssh };
        if (append.keys.last()).is_none_or(|(_, previous)| !key.repeats(previous)) {
            append.keys.push((start_us, key));
        }
    }
    let events =
        iter_messages(part).filter_map(|message| convert_message(&message, start_us).ok()?);
    for event in events {
        let is_copy = |other| event.is_copy_of(other);
        if append.events.len() < MAX_APPEND_EVENTS && !append.events.iter().any(is_copy) {
            append.events.push(event);
        }
    }
}

/// Adds the kinds of `emsg` boxes in `part` to `streams`.
pub(crate) fn record_inband_events(streams: &mut Vec<InbandEventStream>, part: &Part) {
    for EventMessage { scheme, value, .. } in iter_messages(part) {
        let stream = InbandEventStream { scheme, value };
        if streams.len() < MAX_INBAND_EVENT_STREAMS
            && !streams.contains(&stream)
            && stream.validate().is_ok()
        {
            streams.push(stream);
        }
    }
}

/// Returns why an `emsg` box of `fragment` cannot be signalled. The media is published regardless.
pub(crate) fn find_invalid_event(fragment: &Fragment, init: &InitSection) -> Option<Failure> {
    let cause = fragment
        .iter_events(init)
        .find_map(|message| match message {
            Ok(message) => convert_message(&message, 0).err(),
            Err(error) => Some(error.to_string()),
        })?;
    Some(FailureReason::InvalidInput.with_message(format!(
        "an event in the fragment at start_us {} is not signalled: {cause}",
        fragment.start_us
    )))
}

/// Returns `None` for another scheme than SCTE-35, and for a heartbeat.
pub(crate) fn convert_message(
    message: &EventMessage,
    announced_us: i64,
) -> Result<Option<SourceEvent>, String> {
    if message.scheme != SCTE35_SCHEME {
        return Ok(None);
    }
    let content = parse_scte35(message.data.clone()).map_err(|error| error.to_string())?;
    let Some(mut content) = content else {
        return Ok(None);
    };
    content.duration_us = content.duration_us.or(message.duration_us);
    let event = SourceEvent {
        announced_us,
        time_us: message.time_us,
        content,
    };
    event.validate().map_err(|error| error.to_string())?;
    Ok(Some(event))
}

fn iter_messages(part: &Part) -> impl Iterator<Item = EventMessage> {
    (part.pieces.iter()).flat_map(|piece| piece.iter_events(&part.init).flatten())
}
