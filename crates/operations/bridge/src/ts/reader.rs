//! Turns a transport stream into the frames of one program.

use anyhow::{Result, ensure};

use super::{
    PACKET_BYTES, SYNC_BYTE,
    streams::{ElementaryStream, Packet},
    tables::Tables,
};
use crate::{
    frame::{MediaEvent, Track},
    report::Warnings,
};

/// Blu-ray adds a timestamp to each packet, and DVB's ASI can add parity bytes.
const PACKET_STRIDES: [usize; 3] = [PACKET_BYTES, 192, 204];
/// Two further sync bytes confirm the first.
const SYNC_BYTES: usize = 2 * 204 + 1;
const MAX_UNSYNCHRONIZED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct TsReader {
    buffer: Vec<u8>,
    /// The distance between packets, while `buffer` begins with one.
    stride: Option<usize>,
    /// The bytes since the latest program table that were no packets.
    skipped_bytes: usize,
    tables: Tables,
    streams: Vec<ElementaryStream>,
    events: Vec<MediaEvent>,
    warnings: Warnings,
}

impl TsReader {
    pub fn read_bytes(&mut self, bytes: &[u8]) -> Result<Vec<MediaEvent>> {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.extend_from_slice(bytes);
        let mut rest = &buffer[..];
        while rest.len() >= self.stride.unwrap_or(SYNC_BYTES) {
            let is_stride = |stride: &usize| (0..3).all(|index| rest[index * stride] == SYNC_BYTE);
            match self.stride {
                Some(stride) if rest[0] == SYNC_BYTE => {
                    self.read_packet(&rest[..PACKET_BYTES]);
                    rest = &rest[stride..];
                }
                Some(_) => self.stride = None,
                None => {
                    self.stride = PACKET_STRIDES.into_iter().find(is_stride);
                    let skipped_bytes = usize::from(self.stride.is_none());
                    self.skipped_bytes += skipped_bytes;
                    rest = &rest[skipped_bytes..];
                }
            }
        }
        self.buffer = rest.into();
        ensure!(
            self.skipped_bytes <= MAX_UNSYNCHRONIZED_BYTES,
            "it is not MPEG-TS: {} bytes have no packets with a program table",
            self.skipped_bytes
        );
        Ok(std::mem::take(&mut self.events))
    }

    /// Returns the last frames.
    pub fn finish(mut self) -> Vec<MediaEvent> {
        if self.streams.is_empty() {
            tracing::error!("the input is not MPEG-TS, or no program has video or audio");
        }
        for stream in &mut self.streams {
            stream.finish_last_pes(&mut self.events);
        }
        self.events
    }

    fn read_packet(&mut self, packet: &[u8]) {
        let [_, high, low, flags, ref body @ ..] = *packet else {
            return;
        };
        let pid = u16::from_be_bytes([high, low]) & 0x1fff;
        let (is_corrupt, starts_unit) = (high & 0x80 != 0, high & 0x40 != 0);
        let (is_scrambled, has_payload) = (flags & 0xc0 != 0, flags & 0x10 != 0);
        let adaptation_bytes = (flags & 0x20 != 0).then(|| 1 + usize::from(body[0]));
        let Some((adaptation, payload)) = body.split_at_checked(adaptation_bytes.unwrap_or(0))
        else {
            return;
        };
        // The next packet's continuity counter shows the loss of a corrupt one.
        if is_corrupt || !has_payload {
            return;
        }
        match self
            .streams
            .iter_mut()
            .find(|stream| stream.track.id == pid)
        {
            Some(stream) if is_scrambled => {
                let track = stream.track.describe();
                (self.warnings).warn_once(format!("{track} is left out while it is scrambled"));
                stream.discard_pes(&mut self.events);
            }
            Some(stream) if !self.tables.has_pid(pid) => {
                let packet = Packet {
                    starts_unit,
                    continuity_counter: flags & 0xf,
                    is_discontinuous: adaptation.get(1).is_some_and(|flags| flags & 0x80 != 0),
                    payload,
                };
                stream.read_packet(&packet, &mut self.events);
            }
            _ if self.tables.has_pid(pid) => {
                if let Some(tracks) = self.tables.read_payload(pid, starts_unit, payload) {
                    self.skipped_bytes = 0;
                    self.update_streams(tracks);
                }
            }
            _ => {}
        }
    }

    fn update_streams(&mut self, mut tracks: Vec<Track>) {
        let is_same = |stream: &ElementaryStream, track: &Track| {
            (stream.track.id, &stream.track.header) == (track.id, &track.header)
        };
        if tracks.is_empty() {
            (self.warnings).warn_once("the input has neither video nor audio".into());
        }
        if self.streams.len() == tracks.len()
            && (self.streams.iter().zip(&tracks)).all(|(stream, track)| is_same(stream, track))
        {
            return;
        }
        let list_ids = |is_video: bool| {
            let tracks = tracks
                .iter()
                .filter(move |track| track.is_video == is_video);
            tracks.map(|track| track.id)
        };
        let (video, audio) = (list_ids(true).next(), list_ids(false).collect());
        let mut previous_streams = std::mem::take(&mut self.streams);
        let previous_tracks = Vec::from_iter(previous_streams.iter().map(|stream| &*stream.track));
        number_audio_names(&mut tracks, &previous_tracks);
        for track in tracks {
            let stream = (previous_streams.extract_if(.., |stream| is_same(stream, &track))).next();
            self.streams
                .push(stream.unwrap_or_else(|| ElementaryStream::new(track)));
        }
        for mut stream in previous_streams {
            stream.finish_last_pes(&mut self.events);
        }
        self.events.push(MediaEvent::Tracks { video, audio });
    }
}

/// Adds its position among the audio to each name that another of `tracks` has. A PID keeps its name of
/// `previous_tracks` for as long as it keeps its language.
fn number_audio_names(tracks: &mut [Track], previous_tracks: &[&Track]) {
    let find_previous_name = |track: &Track| {
        let mut candidates = previous_tracks.iter().filter(|other| !other.is_video);
        let name = &candidates.find(|other| other.id == track.id)?.name;
        (name.trim_end_matches(char::is_numeric) == track.name).then(|| name.clone())
    };
    let audio_tracks = Vec::from_iter(tracks.iter_mut().filter(|track| !track.is_video));
    let mut names = Vec::from_iter(audio_tracks.iter().map(|track| find_previous_name(track)));
    for (index, track) in audio_tracks.into_iter().enumerate() {
        if names[index].is_none() {
            let numbered_names = (index + 1..).map(|number| format!("{}{number}", track.name));
            let mut candidates = std::iter::once(track.name.clone()).chain(numbered_names);
            names[index] = candidates.find(|name| !names.iter().flatten().any(|used| used == name));
        }
        track.name = names[index].clone().unwrap_or_default();
    }
}
