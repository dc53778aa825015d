//! Schedules with further streams, which the edges load while faults happen.

use std::collections::BTreeMap;

use livetier_relay::{Shared, engine::Input, testing::build_definition};
use livetier_timeline::{Epoch, PartKey};
use rand::prelude::*;

use crate::{
    check_drawn_schedules,
    checker::{Rule, is_excused},
    is_detected,
    schedule::{Audience, Schedule},
    world::{Defect, Environment},
};

/// Three round trips to another region, and the detection of one failed shield.
const MAX_LOAD_DELAY_MS: u64 = 1000;

/// The streams beside `final`. Each has one track.
#[derive(Default)]
pub struct Channels {
    epochs: Vec<Epoch>,
    /// The sequence of each part of any stream.
    sequences: BTreeMap<PartKey, u64>,
    /// By edge and stream, until it is loaded.
    request_times_ms: BTreeMap<(usize, Epoch), u64>,
}

#[test]
fn loading_streams_during_a_fault_delays_no_watched_stream() {
    check_drawn_schedules(60_000..60_300, |seed| {
        draw_schedule(seed, seed as usize % 2)
    });
}

#[test]
fn loaded_streams_are_current_under_overlapping_faults() {
    check_drawn_schedules(70_000..70_300, |seed| draw_schedule(seed, 5));
}

#[test]
fn skipped_record_of_a_loaded_stream_is_detected() {
    assert!(is_detected(
        Defect::SkippedRecords,
        Rule::LoadedStreamIsCurrent,
        |seed| draw_schedule(seed, 1)
    ));
}

fn draw_schedule(seed: u64, fault_count: usize) -> Schedule {
    Schedule {
        audience: Audience::Steady,
        channel_count: 12,
        ..Schedule::draw(seed, fault_count)
    }
}

impl Environment {
    pub fn create_channels(&mut self) {
        let create =
            |index| (self.origin).create_stream(&format!("channel-{index}"), build_definition(1));
        self.channels.epochs = (0..self.network.schedule.channel_count)
            .map(create)
            .collect();
    }

    pub fn publish_channel_parts(&mut self) {
        for index in 0..self.channels.epochs.len() {
            let bytes = bytes::Bytes::from(self.network.random.random::<[u8; 32]>().to_vec());
            let name = format!("channel-{index}");
            let key = self.origin.publish_next_part(&name, "v0", bytes.clone());
            self.checker.channel_parts.insert(key, bytes);
        }
    }

    pub fn index_part_sequences(&mut self, first_index: usize) {
        for (sequence, (_, record)) in (1..).zip(&self.checker.records).skip(first_index) {
            (self.channels.sequences).extend(record.as_part().map(|(key, _)| (key, sequence)));
        }
    }

    /// Returns a viewer's request for a random channel at `edge`, if there are channels.
    pub fn draw_channel_request(&mut self, edge: usize) -> Option<Input> {
        let epoch = *self.channels.epochs.choose(&mut self.network.random)?;
        let time_ms = self.channels.request_times_ms.entry((edge, epoch));
        time_ms.or_insert(self.network.now_ms);
        Some(Input::StreamRequested(epoch))
    }

    pub fn forget_channel_requests(&mut self, edge: usize) {
        (self.channels.request_times_ms).retain(|(node, _), _| *node != edge);
    }

    /// Checks that each loaded stream of `edge` has exactly the parts up to the timeline's sequence.
    pub fn check_loaded_streams(&mut self, edge: usize, shared: &Shared) {
        let Self {
            channels,
            checker,
            network,
            ..
        } = self;
        let now_ms = network.now_ms;
        shared.read_timeline(|_, timeline| {
            for stream in timeline.streams() {
                channels.request_times_ms.remove(&(edge, stream.epoch));
                for (id, track) in stream.iter_tracks() {
                    let end = track.part_indices().end;
                    let is_applied = |index| {
                        let (epoch, track) = (stream.epoch, id);
                        let sequence = channels.sequences.get(&PartKey {
                            epoch,
                            track,
                            index,
                        });
                        sequence.is_some_and(|&sequence| sequence <= timeline.sequence())
                    };
                    let is_current = (end == 0 || is_applied(end - 1)) && !is_applied(end);
                    checker.check_rule(Rule::LoadedStreamIsCurrent, is_current, || {
                        format!("{} ends at {end} on edge {edge} at {now_ms}", stream.name)
                    });
                }
            }
        });
        for (&(node, epoch), &requested_ms) in &channels.request_times_ms {
            let is_late = node == edge && now_ms > requested_ms + MAX_LOAD_DELAY_MS;
            let is_kept = !is_late || is_excused(&network.schedule, edge, now_ms);
            checker.check_rule(Rule::StreamIsLoaded, is_kept, || {
                format!("edge {edge} lacks {epoch} at {now_ms}, requested at {requested_ms}")
            });
        }
    }
}
