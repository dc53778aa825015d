//! Divides the frames of one connection into runs. No I/O.
//!
//! ffmpeg reads the tracks of its input once. Each run therefore has fixed tracks with fixed formats,
//! and a continuous clock. A change starts a new run, at a key frame of the video.

mod outliers;

use std::{collections::VecDeque, sync::Arc};

use self::outliers::OutlierFilter;
use crate::{
    clock::{Clock, START_TIME},
    frame::{Frame, FrameType, MediaEvent, TICKS_PER_SECOND, Track},
};

/// How long the start of a run waits for the first frame of a declared track.
const TRACK_TIMEOUT: i64 = 2 * TICKS_PER_SECOND;
/// How long it waits for a key frame of video that has begun.
const KEY_FRAME_TIMEOUT: i64 = 12 * TICKS_PER_SECOND;
/// ffmpeg fills a pause of audio with silence in memory, so a longer one starts a run.
const MAX_AUDIO_PAUSE: i64 = 60 * TICKS_PER_SECOND;
/// How much audio of a new track may precede the key frame that starts its run.
const MAX_AUDIO_LEAD: i64 = TICKS_PER_SECOND / 2;
const MAX_EARLY_FRAME_COUNT: usize = 256;
/// Ends the wait if the timestamps do not advance.
const MAX_HELD_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(crate) enum RunEvent {
    /// The previous run has ended. The video is the first track.
    Start(Vec<Arc<Track>>),
    /// A frame and its decode time in the run.
    Frame(Frame, Option<i64>),
}

pub(crate) struct RunSplitter {
    /// A decoder can start at an intra refresh, and conceals a loss.
    decodes_video: bool,
    video_id: Option<u16>,
    audio_ids: Vec<u16>,
    outliers: OutlierFilter,
    run: Run,
    /// The latest audio of tracks that wait for the next run.
    early_frames: VecDeque<Frame>,
    /// The sender's time of the latest video frame.
    video_time: Option<i64>,
    /// The duration of the video since its latest key frame, without jumps and pauses.
    dependent_ticks: i64,
    /// Frames that the next ones may depend on are missing.
    needs_key_frame: bool,
    has_reported_open_gop: bool,
    events: VecDeque<RunEvent>,
}

#[derive(Default)]
struct Run {
    tracks: Vec<Arc<Track>>,
    clock: Clock,
    /// The frames before the start, while tracks can still join.
    held_events: Vec<RunEvent>,
    held_bytes: usize,
    has_started: bool,
    /// Why the next key frame must start a run.
    end_cause: Option<String>,
}

impl RunSplitter {
    pub fn new(decodes_video: bool) -> Self {
        Self {
            decodes_video,
            video_id: None,
            audio_ids: Vec::new(),
            outliers: OutlierFilter::default(),
            run: Run::default(),
            early_frames: VecDeque::new(),
            video_time: None,
            dependent_ticks: 0,
            needs_key_frame: false,
            has_reported_open_gop: false,
            events: VecDeque::new(),
        }
    }

    /// `now` is in ticks.
    pub fn handle_event(&mut self, event: MediaEvent, now: i64) {
        if !matches!(event, MediaEvent::Frame(_)) {
            self.release_outliers();
        }
        match event {
            MediaEvent::Tracks { video, audio } => {
                (self.video_id, self.audio_ids) = (video, audio);
                let mut tracks = self.run.tracks.iter();
                if let Some(track) = tracks.find(|track| self.find_position(track).is_none()) {
                    self.run.end_cause = Some(format!("{} is removed", track.describe()));
                }
            }
            MediaEvent::Loss(track_id) => {
                if Some(track_id) == self.video_id && !self.decodes_video && !self.needs_key_frame {
                    tracing::warn!(
                        "video data is lost, so the frames up to a key frame are dropped"
                    );
                    self.needs_key_frame = true;
                }
            }
            MediaEvent::Frame(frame) => {
                let frames = self.outliers.filter_frame(frame, now);
                self.handle_frames(frames);
            }
        }
    }

    /// Releases the frames that are still held.
    pub fn finish(&mut self) {
        self.release_outliers();
        self.start_run();
    }

    pub fn poll_event(&mut self) -> Option<RunEvent> {
        self.events.pop_front()
    }

    fn release_outliers(&mut self) {
        let frames = self.outliers.release_frames(|_, _| true);
        self.handle_frames(frames);
    }

    fn handle_frames(&mut self, frames: Vec<(Frame, i64)>) {
        for (frame, now) in frames {
            match frame.track.is_video {
                true => self.handle_video(frame, now),
                false => self.handle_audio(frame, now),
            }
        }
    }

    fn handle_video(&mut self, frame: Frame, now: i64) {
        let is_key_frame = frame.decode_time.is_some()
            && match frame.frame_type {
                FrameType::Key | FrameType::OpenKey => true,
                FrameType::Refresh => self.decodes_video,
                FrameType::Dependent => false,
            };
        if frame.frame_type == FrameType::OpenKey
            && !self.decodes_video
            && !self.has_reported_open_gop
        {
            self.has_reported_open_gop = true;
            tracing::warn!(
                "the H.264 video has open GOPs, at which Chromium may be unable to start; \
                 set the sender to closed GOPs, or add --ladder"
            );
        }
        let is_known = self.run.tracks.contains(&frame.track);
        self.check_key_frames(&frame, is_key_frame || (is_known && self.decodes_video));
        if !is_key_frame {
            if is_known && !self.needs_key_frame {
                self.append_frame(frame, now);
            }
            return;
        }
        self.needs_key_frame = false;
        if !is_known && !self.run.can_add_track(&frame.track) {
            self.run.end_cause = Some(self.run.describe_change(&frame.track));
        }
        let early_frames = self.end_outdated_run(frame.decode_time);
        self.append_frame(frame, now);
        for frame in early_frames {
            self.handle_audio(frame, now);
        }
    }

    fn handle_audio(&mut self, frame: Frame, now: i64) {
        let run = &mut self.run;
        let is_accepted = match run.tracks.contains(&frame.track) {
            true => !run.has_paused(&frame.track, MAX_AUDIO_PAUSE),
            false => run.can_add_track(&frame.track),
        };
        if !is_accepted {
            let cause = run.describe_change(&frame.track);
            run.end_cause.get_or_insert(cause);
        }
        let awaits_key_frame = (run.tracks.iter()).any(|track| {
            Some(track.id) == self.video_id && !run.has_paused(track, KEY_FRAME_TIMEOUT)
        });
        if !awaits_key_frame {
            self.end_outdated_run(None);
        }
        if is_accepted || !awaits_key_frame {
            self.append_frame(frame, now);
        } else {
            if self.early_frames.is_empty() {
                tracing::warn!(
                    "{}, so it is dropped until {} ms before the video's next key frame",
                    self.run.describe_change(&frame.track),
                    MAX_AUDIO_LEAD * 1000 / TICKS_PER_SECOND
                );
            }
            if self.early_frames.len() == MAX_EARLY_FRAME_COUNT {
                self.early_frames.pop_front();
            }
            self.early_frames.push_back(frame);
        }
    }

    /// Warns once for each stretch of video that has no key frame.
    fn check_key_frames(&mut self, frame: &Frame, is_key_frame: bool) {
        let Some(time) = frame.decode_time else {
            return;
        };
        let step = time - self.video_time.replace(time).unwrap_or(time);
        let was_reported = self.dependent_ticks > KEY_FRAME_TIMEOUT;
        self.dependent_ticks = match is_key_frame {
            true => 0,
            false => self.dependent_ticks + step.clamp(0, TICKS_PER_SECOND),
        };
        if self.dependent_ticks > KEY_FRAME_TIMEOUT && !was_reported {
            tracing::warn!(
                "the video has had no key frame for {} s, and no viewer can start without one; \
                 set the sender's key frame interval to 2 s, or add --ladder for intra refresh",
                KEY_FRAME_TIMEOUT / TICKS_PER_SECOND
            );
        }
    }

    /// Ends the run if it has a cause to. Returns the audio that waited for the next run, and is near
    /// the sender's `start_time` of it.
    fn end_outdated_run(&mut self, start_time: Option<i64>) -> Vec<Frame> {
        let clock_cause = (self.run.clock.has_diverged()).then(|| "the clock has changed".into());
        let Some(cause) = self.run.end_cause.take().or(clock_cause) else {
            return Vec::new();
        };
        self.start_run();
        tracing::info!("a new run starts, because {cause}");
        self.run = Run::default();
        let min_time = start_time.map_or(i64::MAX, |time| time - MAX_AUDIO_LEAD);
        let frames = self.early_frames.drain(..);
        Vec::from_iter(frames.filter(|frame| frame.decode_time >= Some(min_time)))
    }

    fn append_frame(&mut self, frame: Frame, now: i64) {
        let run = &mut self.run;
        if !run.tracks.contains(&frame.track) {
            if frame.decode_time.is_none() {
                return;
            }
            run.tracks.push(frame.track.clone());
        }
        let time = (frame.decode_time).map(|time| run.clock.convert_time(&frame.track, time, now));
        if run.has_started {
            return self.events.push_back(RunEvent::Frame(frame, time));
        }
        run.held_bytes += size_of::<RunEvent>() + frame.payload.len();
        run.held_events.push(RunEvent::Frame(frame, time));
        let lacks_track = |id: &u16| run.clock.find_track_time(*id).is_none();
        let lacks_video = self.video_id.as_ref().is_some_and(lacks_track);
        let timeout = if lacks_video && self.video_time.is_some() {
            KEY_FRAME_TIMEOUT
        } else if lacks_video || self.audio_ids.iter().any(lacks_track) {
            TRACK_TIMEOUT
        } else {
            0
        };
        if run.clock.get_latest_time() >= START_TIME + timeout || run.held_bytes > MAX_HELD_BYTES {
            self.start_run();
        }
    }

    fn start_run(&mut self) {
        if !self.run.has_started && !self.run.tracks.is_empty() {
            self.run.has_started = true;
            let mut tracks = self.run.tracks.clone();
            tracks.sort_by_key(|track| (!track.is_video, self.find_position(track)));
            self.events.push_back(RunEvent::Start(tracks));
            self.events
                .extend(std::mem::take(&mut self.run.held_events));
        }
    }

    fn find_position(&self, track: &Track) -> Option<usize> {
        let mut ids = self.video_id.iter().chain(&self.audio_ids);
        ids.position(|&id| id == track.id)
    }
}

impl Run {
    fn can_add_track(&self, track: &Track) -> bool {
        let is_replaced = |own: &Arc<Track>| own.id == track.id || (own.is_video && track.is_video);
        !self.has_started && !self.tracks.iter().any(is_replaced)
    }

    fn has_paused(&self, track: &Track, duration: i64) -> bool {
        self.clock.find_track_time(track.id) < Some(self.clock.get_latest_time() - duration)
    }

    fn describe_change(&self, track: &Track) -> String {
        let change = match self.tracks.iter().find(|own| own.id == track.id) {
            Some(own) if **own == *track => "returned",
            Some(_) => "changed its format",
            None => "begun",
        };
        format!("{} has {change}", track.describe())
    }
}

#[cfg(test)]
mod tests;
