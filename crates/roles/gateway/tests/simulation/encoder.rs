//! One run of a live encoder: its samples, and the requests in which it uploads them.

use std::ops::Range;

use bytes::Bytes;

use crate::media::{
    AUDIO_FRAME_TICKS, AUDIO_TIMESCALE, FragmentHeader, SECOND_US, SampleId, VIDEO_TIMESCALE,
    build_overlapping_fragment, build_section,
};

/// The Unix time at virtual time 0. It is a multiple of every sample and segment duration.
pub const START_UNIX_TIME_US: i64 = 1_800_000_000 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Delivery {
    /// One request for each segment, in which each fragment is sent when it is complete.
    ChunkedSegments,
    WholeSegments,
    /// One request for each track, which starts with the section.
    LongRequest,
}

#[derive(Clone, Debug)]
pub struct RunSettings {
    /// Counts the runs of a scenario.
    pub id: usize,
    /// Runs of one encoder follow each other.
    pub encoder: usize,
    pub gateways: Vec<usize>,
    pub has_name: bool,
    /// All runs of the encoder have one name, which is a mistake of its supervisor.
    pub reuses_name: bool,
    /// The capture times. The process is killed at their end, unless `finishes_requests`.
    pub capture_us: Range<i64>,
    pub finishes_requests: bool,
    /// The run continues after all faults.
    pub is_final: bool,
    /// From the capture of a sample to its output.
    pub input_delay_us: i64,
    /// Timestamps count from the Unix epoch. Otherwise they start at 0.
    pub is_locked: bool,
    pub video_track_count: usize,
    pub has_audio: bool,
    pub section_variant: u32,
    pub frames_per_s: i64,
    pub segment_us: i64,
    pub key_frames_per_segment: i64,
    /// A fragment ends with the first sample that reaches this duration.
    pub fragment_us: i64,
    pub delivery: Delivery,
    pub has_styp: bool,
    pub has_manifest: bool,
    pub irregularities: Irregularities,
}

/// What sets a run apart from one with a fixed ladder and evenly rising timestamps.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Irregularities {
    /// The tracks are called `stream0` and so on, so another ladder shifts their names.
    pub has_indexed_names: bool,
    /// A locked run's segments count from its own start, as with ffmpeg's `-output_ts_offset`.
    pub has_own_grid: bool,
    /// For how long the video, and the audio, start after the run.
    pub start_delays_us: [i64; 2],
    /// The first segment, counted from 0, whose timestamps are shifted in all tracks, and the shift.
    pub jump_us: Option<(i64, i64)>,
    /// The last sample of each fragment with a multiple of this index is declared twice as long.
    pub overlap_interval: Option<usize>,
}

pub struct Run {
    pub settings: RunSettings,
    pub tracks: Vec<Track>,
}

pub struct Track {
    /// The same in each run, whatever its ladder.
    pub role: &'static str,
    pub name: &'static str,
    pub section: Bytes,
    pub timescale: i64,
    pub sample_ticks: i64,
    /// The decode time of sample 0.
    first_ticks: i64,
    /// By how much the declared duration of a sample can exceed the true one.
    pub overlap_ticks: i64,
    /// The first sample whose decode time is shifted, and the shift.
    jump_ticks: (usize, i64),
    pub samples: Vec<SampleId>,
    pub fragments: Vec<EncodedFragment>,
}

pub struct EncodedFragment {
    pub segment_number: i64,
    pub samples: Range<usize>,
    pub bytes: Bytes,
    /// When it reaches a gateway without any fault.
    pub due_time_us: i64,
}

/// One HTTP request, with the times at which a gateway can read it.
#[derive(Clone, Debug)]
pub struct Upload {
    pub run: usize,
    /// `None` for a manifest.
    pub track: Option<usize>,
    pub gateway: usize,
    pub path: String,
    /// Never empty. The request begins with the first, and ends with the last.
    pub chunks: Vec<Chunk>,
    pub is_cut: bool,
}

#[derive(Clone, Debug)]
pub struct Chunk {
    pub time_us: i64,
    pub bytes: Bytes,
    pub content: Content,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Content {
    Section,
    /// An index into [`Track::fragments`].
    Fragment(usize),
    /// A manifest, the start of a fragment, or nothing.
    Other,
}

impl Run {
    pub fn new(settings: RunSettings) -> Self {
        let mut names = Vec::from(&["v0", "v1"][..settings.video_track_count]);
        names.extend(settings.has_audio.then_some("a0"));
        let tracks = (names.into_iter().enumerate())
            .map(|(index, name)| Track::encode(&settings, index, name))
            .collect();
        Self { settings, tracks }
    }

    /// Returns the requests to `gateway`. A long request is opened again at the first segment after
    /// each of `reconnection_times_us`.
    pub fn list_uploads(&self, gateway: usize, reconnection_times_us: &[i64]) -> Vec<Upload> {
        let mut uploads = Vec::new();
        for index in 0..self.tracks.len() {
            let first_index = uploads.len();
            self.add_track_uploads(index, gateway, reconnection_times_us, &mut uploads);
            if !self.settings.finishes_requests {
                self.cut_last_upload(&mut uploads[first_index..]);
            }
        }
        if self.settings.has_manifest {
            let bytes = self.build_manifest();
            for segment in self.tracks[0].list_segments() {
                let chunk = Chunk {
                    time_us: segment[0].1.due_time_us + 1000,
                    bytes: bytes.clone(),
                    content: Content::Other,
                };
                uploads.push(self.create_upload(None, gateway, "manifest.mpd", vec![chunk]));
            }
        }
        uploads
    }

    fn add_track_uploads(
        &self,
        index: usize,
        gateway: usize,
        reconnection_times_us: &[i64],
        uploads: &mut Vec<Upload>,
    ) {
        let (settings, track) = (&self.settings, &self.tracks[index]);
        let create_section_upload = |time_us| {
            let file = match settings.delivery {
                Delivery::LongRequest => format!("Streams({}.cmfv)", track.name),
                _ => format!("init-{}.m4s", track.name),
            };
            let chunk = Chunk {
                time_us,
                bytes: track.section.clone(),
                content: Content::Section,
            };
            self.create_upload(Some(index), gateway, &file, vec![chunk])
        };
        let mut previous_time_us = settings.capture_us.start + settings.input_delay_us;
        uploads.push(create_section_upload(previous_time_us));
        for segment in track.list_segments() {
            let chunks = segment.iter().map(|&(index, fragment)| Chunk {
                time_us: fragment.due_time_us,
                bytes: fragment.bytes.clone(),
                content: Content::Fragment(index),
            });
            let start_time_us = segment[0].1.due_time_us;
            if settings.delivery == Delivery::LongRequest {
                let interval_us = previous_time_us..start_time_us;
                if (reconnection_times_us.iter()).any(|time_us| interval_us.contains(time_us)) {
                    uploads.push(create_section_upload(start_time_us));
                }
                uploads.last_mut().unwrap().chunks.extend(chunks);
            } else {
                let file = format!(
                    "chunk-{}-{:05}.m4s",
                    track.name, segment[0].1.segment_number
                );
                uploads.push(self.create_upload(Some(index), gateway, &file, chunks.collect()));
            }
            previous_time_us = start_time_us;
        }
    }

    /// A killed process leaves its last request open, unless it sends whole segments.
    fn cut_last_upload(&self, uploads: &mut [Upload]) {
        if self.settings.delivery != Delivery::WholeSegments
            && let Some(upload) = uploads.last_mut()
        {
            upload.is_cut = true;
            upload.chunks.push(Chunk {
                time_us: self.get_stop_time_us(),
                bytes: Bytes::new(),
                content: Content::Other,
            });
        }
    }

    /// When the last track that starts late has begun, and the timestamps have jumped.
    pub fn get_regular_time_us(&self) -> i64 {
        let irregularities = &self.settings.irregularities;
        let track_count = match irregularities.start_delays_us {
            [0, 0] => 1,
            _ => self.tracks.len(),
        };
        let times_us = self.tracks[..track_count].iter().filter_map(|track| {
            Some(
                track
                    .fragments
                    .get(track.find_fragment(track.jump_ticks.0))?
                    .due_time_us,
            )
        });
        times_us.max().unwrap()
    }

    /// When the process sends its last byte.
    pub fn get_stop_time_us(&self) -> i64 {
        self.settings.capture_us.end + self.settings.input_delay_us
    }

    fn create_upload(
        &self,
        track: Option<usize>,
        gateway: usize,
        file: &str,
        chunks: Vec<Chunk>,
    ) -> Upload {
        let run = self.settings.id;
        Upload {
            run,
            track,
            gateway,
            path: match self.settings.has_name {
                true if self.settings.reuses_name => {
                    format!("run=e{}/{file}", self.settings.encoder)
                }
                true => format!("run=r{run}/{file}"),
                false => file.into(),
            },
            chunks,
            is_cut: false,
        }
    }

    fn build_manifest(&self) -> Bytes {
        let settings = &self.settings;
        let start_time_us = match settings.is_locked && !settings.irregularities.has_own_grid {
            true => 0,
            false => START_UNIX_TIME_US + settings.capture_us.start + settings.input_delay_us,
        };
        let start_time = jiff::Timestamp::from_microsecond(start_time_us).unwrap();
        let sets = self.tracks.iter().map(|track| {
            format!(
                r#"<AdaptationSet><Representation id="{}"><SegmentTemplate timescale="1000000" duration="{}" initialization="init-$RepresentationID$.m4s" media="chunk-$RepresentationID$-$Number%05d$.m4s" startNumber="1"/></Representation></AdaptationSet>"#,
                track.name, settings.segment_us
            )
        });
        let sets = String::from_iter(sets);
        format!(
            r#"<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="dynamic" availabilityStartTime="{start_time:.3}"><Period>{sets}</Period></MPD>"#
        )
        .into()
    }
}

impl Track {
    fn encode(settings: &RunSettings, track_index: usize, role: &'static str) -> Self {
        let (is_video, irregularities) = (role.starts_with('v'), &settings.irregularities);
        let (timescale, sample_ticks) = match is_video {
            true => (VIDEO_TIMESCALE, VIDEO_TIMESCALE / settings.frames_per_s),
            false => (AUDIO_TIMESCALE, AUDIO_FRAME_TICKS),
        };
        let to_ticks = |time_us: i64| time_us * timescale / SECOND_US;
        let (segment_ticks, capture_us) = (to_ticks(settings.segment_us), &settings.capture_us);
        // Ticks count from `zero_time_us`. A locked encoder starts at a segment boundary.
        let (zero_time_us, epoch_ticks, first_segment) = match settings.is_locked {
            true if irregularities.has_own_grid => {
                let start_ms = divide_rounding_up(capture_us.start, 1000);
                let epoch_ms = START_UNIX_TIME_US / 1000 + start_ms;
                (start_ms * 1000, epoch_ms * (timescale / 1000), 0)
            }
            true => (
                0,
                START_UNIX_TIME_US / SECOND_US * timescale,
                divide_rounding_up(capture_us.start, settings.segment_us),
            ),
            // A jump back must leave the times positive.
            false => {
                let jump_us = irregularities.jump_us.map_or(0, |(_, jump_us)| jump_us);
                (capture_us.start, to_ticks((-jump_us).max(0)), 0)
            }
        };
        let delay_ticks = to_ticks(irregularities.start_delays_us[usize::from(!is_video)]);
        let first_frame =
            divide_rounding_up(first_segment * segment_ticks + delay_ticks, sample_ticks);
        let (jump_segment, jump_us) = irregularities.jump_us.unwrap_or_default();
        let jump_frame = divide_rounding_up(jump_segment * segment_ticks, sample_ticks);
        let jump_ticks = (
            (jump_frame - first_frame).max(0) as usize,
            to_ticks(jump_us),
        );
        let get_time_us = |frame: i64| zero_time_us + frame * sample_ticks * SECOND_US / timescale;
        let get_segment = |frame: i64| frame * sample_ticks / segment_ticks;
        let key_frame_ticks = segment_ticks / settings.key_frames_per_segment;
        let frames = (first_frame..).take_while(|frame| get_time_us(frame + 1) <= capture_us.end);
        let mut samples = Vec::from_iter(frames.enumerate().map(|(index, frame)| SampleId {
            run: settings.id,
            track: track_index,
            index,
            capture_time_us: get_time_us(frame),
            is_key_frame: !is_video
                || index == 0
                || frame * sample_ticks % key_frame_ticks < sample_ticks,
        }));

        let mut fragments = Vec::<EncodedFragment>::new();
        let (mut start, fragment_ticks) = (0, to_ticks(settings.fragment_us).max(1));
        while start < samples.len() {
            let frame = first_frame + start as i64;
            let segment = get_segment(frame);
            let segment_end_frame = divide_rounding_up((segment + 1) * segment_ticks, sample_ticks);
            let end_frame =
                segment_end_frame.min(frame + divide_rounding_up(fragment_ticks, sample_ticks));
            let due_frame = match settings.delivery {
                Delivery::WholeSegments => segment_end_frame,
                _ => end_frame,
            };
            if get_time_us(due_frame) > capture_us.end && !settings.finishes_requests {
                break;
            }
            let end = samples.len().min((end_frame - first_frame) as usize);
            let segment_number = epoch_ticks / segment_ticks + segment + 1;
            let starts_segment =
                (fragments.last()).is_none_or(|last| last.segment_number != segment_number);
            let header = FragmentHeader {
                sequence_number: fragments.len() as u32 + 1,
                start_ticks: epoch_ticks
                    + frame * sample_ticks
                    + jump_ticks.1 * i64::from(start >= jump_ticks.0),
                sample_ticks,
                has_styp: settings.has_styp && starts_segment,
            };
            let has_overlap = (irregularities.overlap_interval)
                .is_some_and(|interval| (fragments.len() + 1).is_multiple_of(interval));
            fragments.push(EncodedFragment {
                segment_number,
                samples: start..end,
                bytes: build_overlapping_fragment(&header, &samples[start..end], has_overlap),
                due_time_us: get_time_us(due_frame).min(capture_us.end) + settings.input_delay_us,
            });
            start = end;
        }
        samples.truncate(start);
        Self {
            role,
            name: match irregularities.has_indexed_names {
                true => ["stream0", "stream1", "stream2"][track_index],
                false => role,
            },
            jump_ticks,
            overlap_ticks: irregularities.overlap_interval.map_or(0, |_| sample_ticks),
            section: build_section(is_video, 2 * settings.section_variant + track_index as u32),
            timescale,
            sample_ticks,
            first_ticks: epoch_ticks + first_frame * sample_ticks,
            samples,
            fragments,
        }
    }

    /// Returns the decode time that the encoder states for the sample `index`.
    pub fn get_decode_ticks(&self, index: usize) -> i64 {
        let jump_ticks = self.jump_ticks.1 * i64::from(index >= self.jump_ticks.0);
        self.first_ticks + index as i64 * self.sample_ticks + jump_ticks
    }

    pub fn compute_decode_time_us(&self, index: usize) -> i64 {
        let ticks = i128::from(self.get_decode_ticks(index));
        (ticks * i128::from(SECOND_US) / i128::from(self.timescale)) as i64
    }

    pub fn get_sample_duration_us(&self) -> i64 {
        self.sample_ticks * SECOND_US / self.timescale
    }

    /// Returns the index of the fragment that holds the sample `sample_index`.
    pub fn find_fragment(&self, sample_index: usize) -> usize {
        (self.fragments).partition_point(|fragment| fragment.samples.end <= sample_index)
    }

    /// Returns the fragments of each segment, with their indices.
    pub fn list_segments(&self) -> Vec<Vec<(usize, &EncodedFragment)>> {
        let fragments = Vec::from_iter(self.fragments.iter().enumerate());
        let segments =
            fragments.chunk_by(|(_, left), (_, right)| left.segment_number == right.segment_number);
        segments.map(Vec::from).collect()
    }
}

impl Upload {
    pub fn get_start_time_us(&self) -> i64 {
        self.chunks[0].time_us
    }

    pub fn get_end_time_us(&self) -> i64 {
        self.chunks[self.chunks.len() - 1].time_us
    }

    /// Holds the chunks that are due within `interval_us` until its end.
    pub fn hold_chunks(&mut self, interval_us: &Range<i64>) {
        for chunk in &mut self.chunks {
            if interval_us.contains(&chunk.time_us) {
                chunk.time_us = interval_us.end;
            }
        }
    }
}

fn divide_rounding_up(dividend: i64, divisor: i64) -> i64 {
    (dividend + divisor - 1) / divisor
}
