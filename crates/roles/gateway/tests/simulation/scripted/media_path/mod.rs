//! A scripted encoder with irregular timestamps, and what the real planner publishes of it.

mod confirmation;
mod sections;
mod steps;
mod two_gateways;

use std::collections::HashSet;

use livetier_cmaf::{Fragment, InitSection};
use livetier_sequencer::{
    Command,
    sources::{SourceCommand, plan_stream},
};
use livetier_timeline::Checksum;

use super::*;
use crate::media::{AUDIO_TIMESCALE, SECOND_US};

const VIDEO: usize = 0;
const AUDIO: usize = 1;
const TRACKS: [&str; 2] = ["video", "audio"];
const SEGMENT_US: i64 = 2 * SECOND_US;

/// One fragment, in the request for its segment.
struct Chunk {
    track: usize,
    /// Counts from 1.
    segment: i64,
    sent_at_us: i64,
    header: FragmentHeader,
    has_32_bit_time: bool,
    samples: Vec<SampleId>,
}

/// A sample on the origins.
#[derive(Debug)]
struct StoredSample {
    id: SampleId,
    presentation_us: i64,
    is_published: bool,
}

impl Chunk {
    fn encode(&self) -> Bytes {
        let mut bytes = build_fragment(&self.header, &self.samples).to_vec();
        if self.has_32_bit_time {
            // The box keeps its size, with 4 unused bytes at its end.
            let offset = 4 + bytes.windows(4).position(|kind| kind == b"tfdt").unwrap();
            bytes[offset] = 0;
            bytes.copy_within(offset + 8..offset + 12, offset + 4);
        }
        bytes.into()
    }

    fn get_timescale(&self) -> i64 {
        [VIDEO_TIMESCALE, AUDIO_TIMESCALE][self.track]
    }

    fn shift_time(&mut self, offset_us: i64) {
        self.header.start_ticks += offset_us * self.get_timescale() / SECOND_US;
    }
}

/// Returns `segment_count` segments of both tracks, with `frame_counts` samples in each fragment.
fn plan_chunks(segment_count: i64, frame_counts: [usize; 2]) -> Vec<Chunk> {
    let mut chunks = Vec::new();
    for (track, timescale, sample_ticks) in [
        (VIDEO, VIDEO_TIMESCALE, FRAME_TICKS),
        (AUDIO, AUDIO_TIMESCALE, AUDIO_FRAME_TICKS),
    ] {
        let get_time_us = |index: usize| index as i64 * sample_ticks * SECOND_US / timescale;
        let samples = (0..).map(|index| SampleId {
            run: 0,
            track,
            index,
            capture_time_us: get_time_us(index),
            is_key_frame: track == AUDIO || index % KEY_FRAME_INTERVAL == 0,
        });
        let get_segment = |sample: &SampleId| sample.capture_time_us / SEGMENT_US + 1;
        let samples = Vec::from_iter(samples.take_while(|id| get_segment(id) <= segment_count));
        let segments =
            samples.chunk_by(|earlier, later| get_segment(earlier) == get_segment(later));
        let fragments =
            segments.flat_map(|samples| samples.chunks(frame_counts[track]).enumerate());
        chunks.extend(fragments.zip(1..).map(|((index, samples), number)| Chunk {
            track,
            segment: get_segment(&samples[0]),
            sent_at_us: get_time_us(samples[0].index + samples.len()),
            header: FragmentHeader {
                sequence_number: number,
                start_ticks: samples[0].index as i64 * sample_ticks,
                sample_ticks,
                has_styp: index == 0,
            },
            has_32_bit_time: false,
            samples: samples.into(),
        }));
    }
    chunks
}

/// Returns a gateway that has the sections of both tracks under `prefix`, and gets the real limits.
fn start_gateway(prefix: &str) -> Fixture {
    let mut fixture = Fixture::start();
    fixture.has_real_limits = true;
    for track in [VIDEO, AUDIO] {
        let path = format!("{prefix}{}/init.mp4", TRACKS[track]);
        (fixture.send_file(&path, [build_section(track == VIDEO, 0)])).unwrap();
    }
    fixture
}

/// Sends `chunks` at their times, and returns the failed replies. `handle_tick` gets the elapsed time.
fn send_chunks_with(
    fixture: &mut Fixture,
    prefix: &str,
    chunks: &[Chunk],
    mut handle_tick: impl FnMut(&mut Fixture, i64),
) -> Vec<FailureReason> {
    let mut queue = Vec::from_iter(chunks);
    queue.sort_by_key(|chunk| chunk.sent_at_us);
    let (mut requests, mut pending) = (BTreeMap::new(), &queue[..]);
    for time_us in (0..queue[queue.len() - 1].sent_at_us + 8 * SECOND_US).step_by(TICK_US as usize)
    {
        handle_tick(fixture, time_us);
        while let Some((chunk, rest)) = pending.split_first()
            && chunk.sent_at_us <= time_us
        {
            let (key, path) = (
                (chunk.track, chunk.segment),
                format!("{prefix}{}/{}.m4s", TRACKS[chunk.track], chunk.segment),
            );
            let id = *(requests.entry(key)).or_insert_with(|| fixture.open_request(&path, []));
            fixture.send_bytes(id, chunk.encode());
            if !rest.iter().any(|next| (next.track, next.segment) == key) {
                fixture.stream.finish_request(id, Ok(()), fixture.time);
            }
            pending = rest;
        }
        fixture.advance_time(TICK_US);
        run_planner(fixture);
    }
    assert!(!fixture.stream.get_status(fixture.time).has_requests);
    let replies = fixture.replies.values();
    Vec::from_iter(replies.filter_map(|reply| Some(reply.as_ref().err()?.reason)))
}

/// Sends `chunks` to a new gateway, which must confirm them all. Returns what the origins have.
fn send_chunks(prefix: &str, chunks: &[Chunk]) -> Vec<StoredSample> {
    let mut fixture = start_gateway(prefix);
    assert_eq!(
        send_chunks_with(&mut fixture, prefix, chunks, |_, _| {}),
        []
    );
    list_stored_samples(&fixture)
}

fn run_planner(fixture: &mut Fixture) {
    let (origins, now_us) = (&mut fixture.origins, fixture.time.monotonic_us);
    let input = origins.create_planner_input(now_us, 1).unwrap();
    if let Some(plan) = plan_stream(&origins.sequencer, STREAM_NAME, &input) {
        let command = Command::Source(Box::new(SourceCommand::Plan(plan)));
        (origins.commit_command(&command, now_us, &mut fixture.history)).unwrap();
    }
}

fn list_stored_samples(fixture: &Fixture) -> Vec<StoredSample> {
    let stream = fixture
        .origins
        .sequencer
        .timeline()
        .find_stream(STREAM_NAME);
    let tracks = stream.into_iter().flat_map(|stream| &stream.tracks);
    let segments = tracks.flat_map(|track| track.segments().iter());
    let published: HashSet<_> = segments
        .flat_map(|segment| segment.parts.iter().map(|part| part.checksum))
        .collect();
    let mut samples = Vec::new();
    for part in fixture.origins.list_recorded_parts() {
        let init = InitSection::parse(&part.section).unwrap();
        let fragments = Fragment::parse_all(&part.bytes, &init).unwrap().into_iter();
        samples.extend(
            fragments
                .flat_map(|fragment| fragment.samples)
                .map(|sample| StoredSample {
                    id: SampleId::decode(&sample.data).unwrap(),
                    presentation_us: init
                        .convert_to_us(sample.decode_time + i64::from(sample.composition_offset)),
                    is_published: published.contains(&Checksum::compute(&part.bytes)),
                }),
        );
    }
    samples
}

/// Fails unless each sample of `chunks` is stored once, and published.
#[track_caller]
fn assert_published(chunks: &[Chunk], stored: &[StoredSample]) {
    for id in chunks.iter().flat_map(|chunk| &chunk.samples) {
        let copies = stored.iter().filter(|sample| sample.id == *id);
        let flags = Vec::from_iter(copies.map(|sample| sample.is_published));
        assert_eq!(flags, [true], "{id:?}");
    }
}
