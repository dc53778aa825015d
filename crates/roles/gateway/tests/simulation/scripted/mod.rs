//! Scripted exchanges between one gateway's core and the real recordings, without a planner.

mod conflicts;
mod deletions;
mod holes;
mod media_path;
mod old_spool;
mod parts;
mod restarts;
mod spool;

use std::{cell::RefCell, collections::BTreeMap, io, ops::Range};

use bytes::Bytes;
use livetier_gateway::core::{
    Action, BootClock, CallError, Disk, Failure, FailureReason, RequestId, Settings, Stream, Time,
};
use livetier_sequencer::sources::{AppendRequest, SourcePart, SourceSettings, StreamLimits};

use crate::{
    history::History,
    media::{
        AUDIO_FRAME_TICKS, FragmentHeader, SampleId, VIDEO_TIMESCALE, build_fragment, build_section,
    },
    origins::{Origins, STREAM_NAME},
};

const TICK_US: i64 = 20_000;
const FRAME_TICKS: i64 = VIDEO_TIMESCALE / 30;
const KEY_FRAME_INTERVAL: usize = 60;
const LIMITS: StreamLimits = StreamLimits {
    target_duration_s: 2,
    part_target_us: 342_000,
    segment_duration_us: 2_000_000,
};

#[derive(Clone, Default)]
struct TestDisk {
    files: RefCell<BTreeMap<String, Bytes>>,
    is_failing: bool,
    is_full: bool,
}

struct Fixture {
    stream: Stream,
    disk: TestDisk,
    origins: Origins,
    history: History,
    is_reachable: bool,
    /// Replaces the limits in each reply.
    limits: Option<StreamLimits>,
    /// The replies keep the limits of the origins instead.
    has_real_limits: bool,
    /// The origins may reject an append.
    allows_rejections: bool,
    time: Time,
    replies: BTreeMap<RequestId, Result<(), Failure>>,
    reports: Vec<Failure>,
    calls: Vec<AppendRequest>,
}

impl Fixture {
    /// Returns a gateway that has the sections of the tracks `video` and `audio` of the run `a`.
    fn start() -> Self {
        let (disk, time) = (TestDisk::default(), Time::default());
        let mut fixture = Self {
            stream: load_stream(&disk, time),
            disk,
            origins: Origins::new(false),
            history: History::default(),
            is_reachable: true,
            limits: Some(LIMITS),
            has_real_limits: false,
            allows_rejections: false,
            time,
            replies: BTreeMap::new(),
            reports: Vec::new(),
            calls: Vec::new(),
        };
        for (track, is_video) in [("video", true), ("audio", false)] {
            let path = format!("run=a/{track}/init.mp4");
            fixture
                .send_file(&path, [build_section(is_video, 0)])
                .unwrap();
        }
        fixture
    }

    /// Starts a new process on the same disk.
    fn restart_gateway(&mut self) {
        self.stream = load_stream(&self.disk, self.time);
        self.replies.clear();
    }

    fn open_request(&mut self, path: &str, items: impl IntoIterator<Item = Bytes>) -> RequestId {
        let id = self.stream.open_request(path, self.time);
        items
            .into_iter()
            .for_each(|bytes| self.send_bytes(id, bytes));
        id
    }

    fn send_bytes(&mut self, id: RequestId, bytes: Bytes) {
        self.stream.handle_body(id, bytes, self.time);
        self.perform_actions();
    }

    /// Ends the body, and advances the time until the reply.
    fn finish_request(&mut self, id: RequestId) -> Result<(), FailureReason> {
        self.stream.finish_request(id, Ok(()), self.time);
        self.perform_actions();
        for _ in 0..1000 {
            if let Some(reply) = self.replies.remove(&id) {
                return reply.map_err(|failure| failure.reason);
            }
            self.advance_time(TICK_US);
        }
        panic!("request {id} has no reply");
    }

    fn send_file(
        &mut self,
        path: &str,
        items: impl IntoIterator<Item = Bytes>,
    ) -> Result<(), FailureReason> {
        let id = self.open_request(path, items);
        self.finish_request(id)
    }

    /// Sends `frames` of the run `a` in one request, in fragments of 10.
    fn send_video(&mut self, frames: Range<usize>) -> Result<(), FailureReason> {
        self.send_file("run=a/video/1.m4s", build_video(0, frames, 10))
    }

    fn advance_time(&mut self, duration_us: i64) {
        for _ in 0..duration_us / TICK_US {
            self.time.monotonic_us += TICK_US;
            self.time.running_us += TICK_US;
            self.time.wall_us += TICK_US;
            self.stream.handle_timeout(self.time);
            self.perform_actions();
        }
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.stream.poll_action() {
            match action {
                Action::Reply(id, reply) => assert!(self.replies.insert(id, reply).is_none()),
                Action::CallOrigin(id, _, _) if !self.is_reachable => {
                    (self.stream).handle_origin_reply(id, Err(CallError::Unavailable), self.time);
                }
                Action::CallOrigin(id, request, bodies) => {
                    let (now_us, history) = (self.time.monotonic_us, &mut self.history);
                    let result = self
                        .origins
                        .commit_append(&request, &bodies, now_us, history);
                    let mut status = match result {
                        Ok(status) => status,
                        Err(rejection) => {
                            assert!(self.allows_rejections, "{rejection}");
                            let error = CallError::Invalid(rejection.to_string());
                            self.stream.handle_origin_reply(id, Err(error), self.time);
                            continue;
                        }
                    };
                    if !self.has_real_limits {
                        status.limits = self.limits;
                        status.boundary_us = self.limits.map(|_| 0);
                    }
                    self.calls.push(*request);
                    self.stream.handle_origin_reply(id, Ok(status), self.time);
                }
                Action::Disk(request) => {
                    let reply = request.execute(&self.disk);
                    self.stream.handle_disk_reply(reply, self.time);
                }
                Action::Report(failure) => self.reports.push(failure),
            }
        }
    }

    fn list_parts(&self, source: &str, track: &str) -> Vec<SourcePart> {
        let source = self.origins.sequencer.get_source(STREAM_NAME, source);
        let recording = source.and_then(|source| source.tracks.get(track));
        recording.map_or(Vec::new(), |track| track.parts.iter().copied().collect())
    }

    /// Returns the frames of each part in the video of the run `a`.
    fn list_video_parts(&self) -> Vec<Range<usize>> {
        let convert_to_frame = |time_us: i64| ((time_us * 30 + 500_000) / 1_000_000) as usize;
        let parts = self.list_parts("a", "video").into_iter();
        parts
            .map(|part| convert_to_frame(part.start_us)..convert_to_frame(part.end_us))
            .collect()
    }

    fn list_media_files(&self) -> Vec<String> {
        let mut names = self.disk.list_files().unwrap();
        names.retain(|name| name.ends_with(".media"));
        names
    }
}

fn load_stream(disk: &TestDisk, time: Time) -> Stream {
    let settings = Settings {
        gateway: "gateway".into(),
        process_id: time.monotonic_us as u64,
        boot_clock: Some(BootClock {
            boot_id: "boot".into(),
            time_us: 0,
        }),
        source: SourceSettings::default(),
        fairplay_key_uri: None,
        reorder_timeout_us: 300_000,
        spool_limit_bytes: usize::MAX,
    };
    Stream::load(STREAM_NAME, settings, disk, time).unwrap()
}

/// Returns the video `frames` of the encoder `run`, in fragments of `fragment_frames`.
fn build_video(run: usize, frames: Range<usize>, fragment_frames: usize) -> Vec<Bytes> {
    build_fragments(run, frames, fragment_frames, FRAME_TICKS)
}

fn build_audio(frames: Range<usize>, fragment_frames: usize) -> Vec<Bytes> {
    build_fragments(0, frames, fragment_frames, AUDIO_FRAME_TICKS)
}

fn build_fragments(run: usize, frames: Range<usize>, length: usize, ticks: i64) -> Vec<Bytes> {
    let samples = Vec::from_iter(frames.map(|index| SampleId {
        run,
        track: 0,
        index,
        capture_time_us: 0,
        is_key_frame: index % KEY_FRAME_INTERVAL == 0,
    }));
    let build_chunk = |samples: &[SampleId]| {
        let header = FragmentHeader {
            sequence_number: (samples[0].index / length) as u32,
            start_ticks: samples[0].index as i64 * ticks,
            sample_ticks: ticks,
            has_styp: false,
        };
        build_fragment(&header, samples)
    };
    samples.chunks(length).map(build_chunk).collect()
}

impl TestDisk {
    fn check_health(&self) -> io::Result<()> {
        match self.is_failing {
            true => Err(io::Error::other("the disk fails")),
            false => Ok(()),
        }
    }
}

impl Disk for TestDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.files.borrow().keys().cloned().collect())
    }

    fn read_file(&self, name: &str) -> io::Result<Bytes> {
        self.check_health()?;
        (self.files.borrow().get(name).cloned()).ok_or(io::ErrorKind::NotFound.into())
    }

    fn write_file(&self, name: &str, chunks: &[Bytes]) -> io::Result<()> {
        self.check_health()?;
        if self.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        (self.files.borrow_mut()).insert(name.into(), chunks.concat().into());
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.files.borrow_mut().remove(name);
        Ok(())
    }
}
