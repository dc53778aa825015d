//! Senders with 10 frames a second in each track, and a key frame every 2 s.

use std::ops::Range;

use bytes::Bytes;

use super::*;
use crate::video::VideoCodec;

const VIDEO: u16 = 1;
const AUDIO: u16 = 2;
const FRAME_TICKS: i64 = TICKS_PER_SECOND / 10;

/// A frame that arrives at `index`. Its payload is that index.
struct SentFrame {
    index: i64,
    frame: Frame,
}

/// The index and the time in frames of each frame of one run, for video and for audio.
type RunFrames = [Vec<(i64, i64)>; 2];

fn build_frames(video: Range<i64>, audio: Range<i64>) -> Vec<SentFrame> {
    let frames = (video.map(|index| (index, VIDEO))).chain(audio.map(|index| (index, AUDIO)));
    let mut frames = Vec::from_iter(frames.map(|(index, id)| {
        let (header, format) = (Bytes::new(), Bytes::new());
        let frame = Frame {
            track: Arc::new(Track {
                id,
                is_video: id == VIDEO,
                name: String::new(),
                header,
                format,
            }),
            frame_type: match id == VIDEO && index % 20 != 0 {
                true => FrameType::Dependent,
                false => FrameType::Key,
            },
            decode_time: Some(index * FRAME_TICKS),
            composition_offset: 0,
            payload: index.to_string().into(),
        };
        SentFrame { index, frame }
    }));
    frames.sort_by_key(|sent| sent.index);
    frames
}

fn shift_times(frames: &mut [SentFrame], id: u16, indices: Range<i64>, frame_count: i64) {
    for SentFrame { index, frame } in frames {
        if frame.track.id == id && indices.contains(index) {
            frame.decode_time = frame
                .decode_time
                .map(|time| time + frame_count * FRAME_TICKS);
        }
    }
}

fn change_format(frames: &mut [SentFrame], id: u16, first_index: i64) {
    for SentFrame { index, frame } in frames {
        if frame.track.id == id && *index >= first_index {
            Arc::make_mut(&mut frame.track).format = "new".into();
        }
    }
}

/// Returns the index and the sender's time of each frame.
fn list_sender_times(frames: &[SentFrame]) -> Vec<(i64, i64)> {
    let get_times = |sent: &SentFrame| (sent.index, sent.frame.decode_time.unwrap() / FRAME_TICKS);
    frames.iter().map(get_times).collect()
}

/// Presents the frame at each of `indices` after the next two.
fn reorder_video(frames: &mut [SentFrame], indices: impl Iterator<Item = i64>) {
    for index in indices {
        shift_times(frames, VIDEO, index..index + 1, 2);
        shift_times(frames, VIDEO, index + 1..index + 3, -1);
    }
}

fn create_splitter(decodes_video: bool) -> RunSplitter {
    let mut splitter = RunSplitter::new(decodes_video);
    splitter.handle_event(
        MediaEvent::Tracks {
            video: Some(VIDEO),
            audio: vec![AUDIO],
        },
        0,
    );
    splitter
}

fn send_frames(splitter: &mut RunSplitter, frames: Vec<SentFrame>) {
    for SentFrame { index, frame } in frames {
        splitter.handle_event(MediaEvent::Frame(frame), index * FRAME_TICKS);
    }
}

fn collect_runs(mut splitter: RunSplitter) -> Vec<RunFrames> {
    splitter.finish();
    let mut runs = Vec::<RunFrames>::new();
    while let Some(event) = splitter.poll_event() {
        match event {
            RunEvent::Start(_) => runs.push(Default::default()),
            RunEvent::Frame(frame, time) => {
                let index = str::from_utf8(&frame.payload).unwrap().parse().unwrap();
                let track = &mut runs.last_mut().unwrap()[usize::from(!frame.track.is_video)];
                track.push((index, (time.unwrap() - START_TIME) / FRAME_TICKS));
            }
        }
    }
    runs
}

fn split_frames(frames: Vec<SentFrame>) -> Vec<RunFrames> {
    let mut splitter = create_splitter(false);
    send_frames(&mut splitter, frames);
    collect_runs(splitter)
}

/// Returns a run whose times are the indices, counted from `first_index`.
fn build_run(
    first_index: i64,
    video: impl IntoIterator<Item = i64>,
    audio: impl IntoIterator<Item = i64>,
) -> RunFrames {
    let add_time = |index| (index, index - first_index);
    [
        video.into_iter().map(add_time).collect(),
        audio.into_iter().map(add_time).collect(),
    ]
}

#[test]
fn jump_of_the_clock_loses_no_frame_and_keeps_the_synchronization() {
    for frame_count in [-100, -80, -7, 30, 80, 36_000] {
        let mut frames = build_frames(0..200, 0..200);
        shift_times(&mut frames, VIDEO, 105..200, frame_count);
        shift_times(&mut frames, AUDIO, 110..200, frame_count);
        assert_eq!(
            split_frames(frames),
            [build_run(0, 0..200, 0..200)],
            "{frame_count}"
        );
    }
}

#[test]
fn single_wrong_timestamp_is_replaced() {
    for (id, index) in [(VIDEO, 50), (VIDEO, 40), (AUDIO, 50)] {
        // Video that is two frames late may precede a B-frame.
        let frame_counts = [6000, 15, 12, 7, 4, -2, -4, -7, -12, -15, -6000];
        for frame_count in frame_counts.into_iter().chain((id == AUDIO).then_some(2)) {
            let mut frames = build_frames(0..100, 0..100);
            shift_times(&mut frames, id, index..index + 1, frame_count);
            let expected_runs = [build_run(0, 0..100, 0..100)];
            assert_eq!(split_frames(frames), expected_runs, "{id} {frame_count}");
        }
    }
}

#[test]
fn step_back_that_long_audio_packets_hide_keeps_the_synchronization() {
    for (video_index, audio_index) in [(100, 104), (102, 100), (100, 100)] {
        let mut frames = build_frames(0..200, 0..200);
        frames.retain(|sent| sent.frame.track.is_video || sent.index % 4 == 0);
        shift_times(&mut frames, VIDEO, video_index..200, -7);
        shift_times(&mut frames, AUDIO, audio_index..200, -7);
        let expected_runs = [build_run(0, 0..200, (0..200).step_by(4))];
        assert_eq!(split_frames(frames), expected_runs, "{video_index}");
    }
}

#[test]
fn short_step_back_of_long_audio_packets_is_not_taken_for_a_wrong_timestamp() {
    let mut frames = build_frames(0..0, 0..100);
    frames.retain(|sent| sent.index % 4 == 0);
    shift_times(&mut frames, AUDIO, 60..100, -5);
    let expected_runs = [[Vec::new(), list_sender_times(&frames)]];
    assert_eq!(split_frames(frames), expected_runs);
}

#[test]
fn reordered_timestamps_are_not_replaced() {
    let mut frames = build_frames(0..100, 0..0);
    reorder_video(&mut frames, (20..50).step_by(3).chain([70, 90]));
    let expected_runs = [[list_sender_times(&frames), Vec::new()]];
    assert_eq!(split_frames(frames), expected_runs);
}

#[test]
fn reordered_video_keeps_its_times_after_a_jump() {
    let mut frames = build_frames(0..100, 0..0);
    reorder_video(&mut frames, (1..48).step_by(3).chain((51..97).step_by(3)));
    let expected_video = list_sender_times(&frames);
    frames.extend(build_frames(0..0, 0..100));
    frames.sort_by_key(|sent| sent.index);
    shift_times(&mut frames, VIDEO, 50..100, -50);
    shift_times(&mut frames, AUDIO, 58..100, -50);
    let [_, expected_audio] = build_run(0, [], 0..100);
    assert_eq!(split_frames(frames), [[expected_video, expected_audio]]);
}

#[test]
fn frame_after_a_step_is_released_although_none_follows() {
    let mut frames = build_frames(0..51, 0..60);
    shift_times(&mut frames, VIDEO, 50..51, 12);
    let mut splitter = create_splitter(false);
    send_frames(&mut splitter, frames);
    let events = std::iter::from_fn(|| splitter.poll_event());
    assert_eq!(events.count(), 1 + 51 + 60);
}

#[test]
fn jump_of_one_track_starts_a_run_with_the_new_timestamps() {
    let mut frames = build_frames(0..120, 0..120);
    shift_times(&mut frames, AUDIO, 50..120, -10);
    let second_run = [
        build_run(80, 80..120, [])[0].clone(),
        build_run(90, [], 80..120)[1].clone(),
    ];
    assert_eq!(
        split_frames(frames),
        [build_run(0, 0..80, 0..80), second_run]
    );
}

#[test]
fn track_with_an_unrelated_clock_is_aligned() {
    let mut frames = build_frames(0..100, 0..100);
    shift_times(&mut frames, AUDIO, 0..100, 36_000);
    assert_eq!(split_frames(frames), [build_run(0, 0..100, 0..100)]);
}

#[test]
fn pause_of_a_track_or_of_the_sender_keeps_the_timestamps() {
    let mut frames = build_frames(0..60, 0..200);
    frames.extend(build_frames(200..220, 200..220));
    frames.extend(build_frames(300..320, 300..320));
    let [video, audio] = [(0..60).chain(200..220), (0..200).chain(200..220)];
    let expected_run = build_run(0, video.chain(300..320), audio.chain(300..320));
    assert_eq!(split_frames(frames), [expected_run]);
}

#[test]
fn audio_that_begins_late_or_returns_after_minutes_starts_a_run() {
    for (first_audio, late_index) in [(0..0, 45), (0..10, 1205)] {
        let mut frames = build_frames(0..late_index, first_audio.clone());
        let (key_index, end_index) = (late_index + 15, late_index + 40);
        frames.extend(build_frames(late_index..end_index, late_index..end_index));
        let second_run = build_run(key_index, key_index..end_index, key_index - 5..end_index);
        assert_eq!(
            split_frames(frames),
            [build_run(0, 0..key_index, first_audio), second_run]
        );
    }
}

#[test]
fn video_that_begins_late_starts_a_run() {
    let expected_runs = [build_run(0, [], 0..40), build_run(40, 40..80, 40..80)];
    let mut frames = build_frames(40..80, 0..80);
    frames.sort_by_key(|sent| (sent.index, sent.frame.track.id));
    assert_eq!(split_frames(frames), expected_runs);
}

#[test]
fn start_waits_for_the_key_frame_of_video_that_has_begun() {
    let mut frames = build_frames(1..100, 1..100);
    frames.retain(|sent| !(sent.frame.track.is_video && [20, 40].contains(&sent.index)));
    assert_eq!(split_frames(frames), [build_run(1, 60..100, 1..100)]);
}

#[test]
fn changed_format_starts_a_run_at_a_key_frame() {
    let mut frames = build_frames(0..80, 0..80);
    change_format(&mut frames, VIDEO, 40);
    let expected_runs = [build_run(0, 0..40, 0..40), build_run(40, 40..80, 40..80)];
    assert_eq!(split_frames(frames), expected_runs);

    let mut frames = build_frames(0..80, 0..80);
    change_format(&mut frames, AUDIO, 38);
    let expected_runs = [build_run(0, 0..40, 0..38), build_run(40, 40..80, 38..80)];
    assert_eq!(split_frames(frames), expected_runs);
}

#[test]
fn removed_track_starts_a_run() {
    let mut splitter = create_splitter(false);
    send_frames(&mut splitter, build_frames(0..30, 0..30));
    splitter.handle_event(
        MediaEvent::Tracks {
            video: None,
            audio: vec![AUDIO],
        },
        0,
    );
    send_frames(&mut splitter, build_frames(0..0, 30..50));
    let expected_runs = [build_run(0, 0..30, 0..30), build_run(30, [], 30..50)];
    assert_eq!(collect_runs(splitter), expected_runs);
}

#[test]
fn loss_drops_copied_video_up_to_the_next_key_frame() {
    for (decodes_video, resumed_index) in [(false, 40), (true, 26)] {
        let mut splitter = create_splitter(decodes_video);
        send_frames(&mut splitter, build_frames(0..25, 0..26));
        splitter.handle_event(MediaEvent::Loss(VIDEO), 0);
        send_frames(&mut splitter, build_frames(26..60, 26..60));
        let expected_run = build_run(0, (0..25).chain(resumed_index..60), 0..60);
        assert_eq!(collect_runs(splitter), [expected_run]);
    }
}

#[test]
fn intra_refresh_is_decoded_or_reported() {
    for decodes_video in [false, true] {
        let (mut splitter, mut frames) =
            (create_splitter(decodes_video), build_frames(0..150, 0..0));
        for sent in frames.iter_mut().step_by(20) {
            sent.frame.frame_type = FrameType::Refresh;
        }
        send_frames(&mut splitter, frames);
        assert_eq!(splitter.dependent_ticks > KEY_FRAME_TIMEOUT, !decodes_video);
        assert_eq!(collect_runs(splitter).len(), usize::from(decodes_video));
    }
}

#[test]
fn open_gop_of_h264_is_published_and_reported_unless_it_is_decoded() {
    let frame_type = VideoCodec::H264.classify_frame(&[b"\x67", b"\x41\x88"], false);
    for decodes_video in [false, true] {
        let (mut splitter, mut frames) =
            (create_splitter(decodes_video), build_frames(0..60, 0..0));
        for sent in frames.iter_mut().step_by(20) {
            sent.frame.frame_type = frame_type;
        }
        send_frames(&mut splitter, frames);
        assert_eq!(splitter.has_reported_open_gop, !decodes_video);
        assert_eq!(collect_runs(splitter), [build_run(0, 0..60, [])]);
    }
}
