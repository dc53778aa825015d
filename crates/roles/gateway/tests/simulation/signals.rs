//! The cue and the event that a run sends with each segment.
//!
//! A gateway's text outbox is outside its core, so it is modelled: it holds an upload until the origins are reachable.

use livetier_sequencer::{
    Command,
    sources::{EventUpload, SourceCommand, SourceEvent},
    text::{TextExtent, TextSender, TextUpload},
};
use livetier_timeline::{
    Cue, EventContent, Scte35Message, SpliceSignal, TrackDefinition, TrackKind,
};

use crate::{encoder::Run, media::SampleId, origins::STREAM_NAME};

pub const TEXT_TRACK: &str = "text";
const CUE_DURATION_US: i64 = 300_000;

/// A cue and an event at the time of `sample`.
#[derive(Clone, Copy, Debug)]
pub struct Signal {
    pub sample: SampleId,
    pub decode_time_us: i64,
    pub due_time_us: i64,
}

/// Lists one signal for each segment of the run's first track, which is due just before that segment.
pub fn list_signals(run: &Run) -> Vec<Signal> {
    let track = &run.tracks[0];
    let fragments = track
        .list_segments()
        .into_iter()
        .map(|segment| segment[0].1);
    let signals = fragments.map(|fragment| Signal {
        sample: track.samples[fragment.samples.start],
        decode_time_us: track.compute_decode_time_us(fragment.samples.start),
        due_time_us: fragment.due_time_us - 1000,
    });
    signals.collect()
}

impl Signal {
    /// The cue's text, and the event's message.
    pub fn format_label(&self) -> String {
        format!("{}/{}", self.sample.run, self.sample.index)
    }

    pub fn create_commands(
        &self,
        gateway: usize,
        now_us: i64,
        received_at_us: i64,
    ) -> [Command; 2] {
        let (run, age_us) = (format!("r{}", self.sample.run), now_us - self.due_time_us);
        let text = TextUpload {
            stream: STREAM_NAME.into(),
            sender: TextSender::Run(run.clone()),
            track: TrackDefinition {
                name: TEXT_TRACK.into(),
                kind: TrackKind::Text,
                bandwidth: 1000,
                codecs: "wvtt".into(),
                ..TrackDefinition::default()
            },
            cues: vec![Cue {
                start_us: self.decode_time_us,
                end_us: self.decode_time_us + CUE_DURATION_US,
                text: self.format_label().as_str().into(),
                ..Cue::default()
            }],
            extent: TextExtent::Until(self.decode_time_us + CUE_DURATION_US),
            age_us,
            ..TextUpload::default()
        };
        let events = EventUpload {
            stream: STREAM_NAME.into(),
            gateway: format!("gateway-{gateway}"),
            run: Some(run),
            events: vec![SourceEvent {
                announced_us: self.decode_time_us,
                time_us: self.decode_time_us,
                content: EventContent {
                    duration_us: None,
                    scte35: Some(Scte35Message {
                        signal: SpliceSignal::Other,
                        section: self.format_label().into(),
                    }),
                    asset_list: None,
                },
            }],
            age_us,
            arrived_at_us: None,
            section: None,
        };
        [
            Command::PutText {
                upload: Box::new(text),
                received_at_us,
            },
            Command::Source(Box::new(SourceCommand::AddEvents {
                upload: events,
                received_at_us,
            })),
        ]
    }
}
