//! Timestamps that step in one track, or in all.

use super::*;

const NAMED: &str = "run=a/";
const BOTH: &[usize] = &[VIDEO, AUDIO];

/// Returns 24 s that start at 1,000 s. Each step moves `tracks` from a segment on by milliseconds.
fn plan_steps(steps: &[(&[usize], i64, i64)]) -> Vec<Chunk> {
    let mut chunks = plan_chunks(12, [10, 16]);
    for chunk in &mut chunks {
        chunk.shift_time(1000 * SECOND_US);
        for &(tracks, segment, offset_ms) in steps {
            if tracks.contains(&chunk.track) && chunk.segment >= segment {
                chunk.shift_time(offset_ms * 1000);
            }
        }
    }
    chunks
}

/// Returns by how much the time of each track's last sample exceeds its capture time, in milliseconds.
fn measure_offsets_ms(stored: &[StoredSample]) -> [i64; 2] {
    [VIDEO, AUDIO].map(|track| {
        let samples = stored.iter().filter(|sample| sample.id.track == track);
        let last = samples.max_by_key(|sample| sample.id.index).unwrap();
        (last.presentation_us - last.id.capture_time_us + 500).div_euclid(1000)
    })
}

#[test]
fn track_that_steps_alone_keeps_its_timeline() {
    for track in [VIDEO, AUDIO] {
        for offset_ms in [-900_000, -30_000, -3000, 8000, 600_000] {
            let chunks = plan_steps(&[(&[track], 5, offset_ms), (&[track], 9, -50_000)]);
            let stored = send_chunks(NAMED, &chunks);
            assert_published(&chunks, &stored);
            assert_eq!(measure_offsets_ms(&stored), [1_000_000; 2], "{offset_ms}");
        }
    }
}

#[test]
fn small_steps_back_continue_the_track_with_its_presentation_times() {
    for (prefix, track, offset_ms) in [
        (NAMED, AUDIO, -22),
        (NAMED, AUDIO, -500),
        (NAMED, VIDEO, -40),
        ("", AUDIO, -22),
    ] {
        let chunks = plan_steps(&[(&[track], 5, offset_ms), (&[track], 9, offset_ms)]);
        let stored = send_chunks(prefix, &chunks);
        assert_published(&chunks, &stored);
        assert_eq!(
            measure_offsets_ms(&stored)[track],
            1_000_000 + 2 * offset_ms
        );
    }
}

#[test]
fn tracks_that_step_together_keep_the_times_of_the_encoder() {
    for offset_ms in [-900_000, -3000, 600_000] {
        let chunks = plan_steps(&[(BOTH, 5, offset_ms)]);
        let stored = send_chunks(NAMED, &chunks);
        assert_published(&chunks, &stored);
        assert_eq!(measure_offsets_ms(&stored), [1_000_000 + offset_ms; 2]);
    }
}

#[test]
fn tracks_stay_in_sync_across_steps_of_different_sizes_and_times() {
    for steps in [
        [(&[VIDEO][..], 5, -100_000), (&[AUDIO], 5, -500_000)],
        [(&[AUDIO], 4, -100_000), (&[VIDEO], 6, -100_000)],
        [(&[AUDIO], 4, -100_000), (BOTH, 8, -500_000)],
        [(&[AUDIO], 5, -100_000), (&[VIDEO], 5, 100_000)],
    ] {
        let chunks = plan_steps(&steps);
        let stored = send_chunks(NAMED, &chunks);
        assert_published(&chunks, &stored);
        let [video_ms, audio_ms] = measure_offsets_ms(&stored);
        assert_eq!(video_ms, audio_ms, "{steps:?}");
    }
}

#[test]
fn track_that_returns_from_a_dropout_with_other_timestamps_is_in_sync() {
    // In the second case, the video has begun a period meanwhile.
    for track in [AUDIO, VIDEO] {
        let mut chunks = plan_steps(&[(&[track], 7, -500_000)]);
        chunks.retain(|chunk| chunk.track == VIDEO || !(3..9).contains(&chunk.segment));
        let stored = send_chunks(NAMED, &chunks);
        chunks.retain(|chunk| chunk.segment >= 10);
        assert_published(&chunks, &stored);
        let [video_ms, audio_ms] = measure_offsets_ms(&stored);
        assert!((video_ms - audio_ms).abs() <= 40, "{video_ms} {audio_ms}");
    }
}

#[test]
fn jump_forward_stops_the_stream_only_while_a_request_is_missing() {
    for (lost_track, limit_ms) in [(None, 1000), (Some(AUDIO), 3000), (Some(VIDEO), 3000)] {
        let mut chunks = plan_steps(&[(BOTH, 6, 600_000)]);
        chunks.retain(|chunk| (Some(chunk.track), chunk.segment) != (lost_track, 6));
        let mut fixture = start_gateway(NAMED);
        send_chunks_with(&mut fixture, NAMED, &chunks, |_, _| {});
        let entries = fixture.history.timelines.values().flatten();
        let mut times_us = Vec::from_iter(entries.map(|entry| entry.time_us));
        times_us.sort_unstable();
        let pauses_ms = times_us.array_windows().map(|[a, b]| (b - a) / 1000);
        let pause_ms = pauses_ms.max().unwrap();
        assert!(pause_ms < limit_ms, "{pause_ms} ms without {lost_track:?}");
    }
}

#[test]
fn track_that_starts_at_a_step_back_is_published() {
    let mut chunks = plan_steps(&[(BOTH, 4, -500_000)]);
    chunks.retain(|chunk| chunk.track == AUDIO || chunk.segment >= 4);
    let video = chunks.iter_mut().filter(|chunk| chunk.track == VIDEO);
    for (chunk, number) in video.zip(1..) {
        chunk.header.sequence_number = number;
    }
    assert_published(&chunks, &send_chunks(NAMED, &chunks));
}

#[test]
fn dropout_in_a_backlog_is_no_step() {
    let mut chunks = plan_steps(&[]);
    chunks.retain(|chunk| chunk.track == VIDEO || !(3..9).contains(&chunk.segment));
    let audio = chunks.iter_mut().filter(|chunk| chunk.track == AUDIO);
    for (chunk, number) in audio.zip(1..) {
        chunk.header.sequence_number = number;
    }
    for chunk in chunks.iter_mut().filter(|chunk| chunk.segment > 2) {
        chunk.sent_at_us = [5 * SECOND_US, 4 * SECOND_US][chunk.track];
    }
    assert_eq!(
        measure_offsets_ms(&send_chunks(NAMED, &chunks)),
        [1_000_000; 2]
    );
}

#[test]
fn two_steps_in_a_backlog_lose_nothing_in_any_order_of_its_requests() {
    for rotation in 0..5 {
        let mut chunks = plan_steps(&[(BOTH, 5, -100_000), (BOTH, 7, -100_000)]);
        let backlog = chunks
            .iter_mut()
            .filter(|chunk| (7 * SECOND_US..16_100_000).contains(&chunk.sent_at_us));
        for chunk in backlog {
            chunk.sent_at_us =
                16_100_000 + (3 * chunk.segment + rotation + chunk.track as i64) % 5 * TICK_US;
        }
        assert_published(&chunks, &send_chunks(NAMED, &chunks));
    }
}

#[test]
fn stall_before_a_step_back_skips_nothing() {
    let mut chunks = plan_steps(&[(BOTH, 5, -500_000)]);
    let stalled = chunks
        .iter_mut()
        .filter(|chunk| (7_100_000..9_500_000).contains(&chunk.sent_at_us));
    stalled.for_each(|chunk| chunk.sent_at_us = (chunk.sent_at_us + 1_500_000).min(9_500_000));
    assert_published(&chunks, &send_chunks(NAMED, &chunks));
}

#[test]
fn looped_clip_is_published_in_each_pass() {
    let mut chunks = plan_chunks(12, [10, 16]);
    for chunk in &mut chunks {
        let clip_length = [240, 375][chunk.track];
        for id in &mut chunk.samples {
            (id.index, id.capture_time_us) = (id.index % clip_length, 0);
        }
        chunk.header.start_ticks = chunk.samples[0].index as i64 * chunk.header.sample_ticks;
    }
    let mut fixture = start_gateway(NAMED);
    assert_eq!(
        send_chunks_with(&mut fixture, NAMED, &chunks, |_, _| {}),
        []
    );
    for entries in fixture.history.timelines.values() {
        let parts = entries.iter().filter_map(|entry| entry.media.as_ref());
        let duration_us: u32 = parts.map(|media| media.part.duration_us).sum();
        assert!(duration_us > 23_900_000, "{duration_us}");
    }
}

#[test]
fn wrapped_time_and_shift_survive_a_restart() {
    let wrap_us = (1 << 32) * SECOND_US / VIDEO_TIMESCALE / 1000 * 1000;
    for (has_disk, offset_ms) in [(true, -30_000), (false, 0), (false, -30_000)] {
        let mut chunks = plan_steps(&[(&[AUDIO], 3, offset_ms)]);
        for chunk in &mut chunks {
            chunk.shift_time(wrap_us - 1004 * SECOND_US);
            chunk.has_32_bit_time = chunk.track == VIDEO;
            // No request is open at the restart.
            chunk.sent_at_us = chunk.segment * SEGMENT_US;
        }
        let mut fixture = start_gateway(NAMED);
        let failures = send_chunks_with(&mut fixture, NAMED, &chunks, |fixture, time_us| {
            if time_us == 15 * SECOND_US {
                fixture.disk.files.borrow_mut().retain(|_, _| has_disk);
                fixture.restart_gateway();
            }
        });
        let stored = list_stored_samples(&fixture);
        assert_eq!(failures, []);
        assert_published(&chunks, &stored);
        assert_eq!(measure_offsets_ms(&stored), [wrap_us / 1000 - 4000; 2]);
    }
}

#[test]
fn step_to_before_the_start_of_the_run_needs_no_rising_number() {
    let mut chunks = plan_steps(&[(BOTH, 5, -900_000)]);
    for chunk in &mut chunks {
        chunk.header.sequence_number = 0;
        chunk.segment += if chunk.segment < 5 { 500 } else { 50 };
    }
    assert_published(&chunks, &send_chunks(NAMED, &chunks));
}

#[test]
fn step_back_inside_the_run_needs_no_rising_number() {
    // The encoder derives both numbers from its clock. The fixture needs distinct request paths.
    let mut chunks = plan_steps(&[(BOTH, 9, -4000)]);
    for chunk in &mut chunks {
        chunk.segment += if chunk.segment < 9 { 500 } else { 400 };
        chunk.header.sequence_number = (chunk.header.start_ticks / 1000) as u32;
    }
    assert_published(&chunks, &send_chunks(NAMED, &chunks));
}

#[test]
fn step_back_of_minutes_inside_the_run_needs_no_rising_number() {
    let mut chunks = plan_chunks(100, [10, 16]);
    for chunk in &mut chunks {
        if chunk.segment >= 90 {
            chunk.shift_time(-150 * SECOND_US);
        }
        chunk.segment += if chunk.segment < 90 { 500 } else { 300 };
        chunk.header.sequence_number = (chunk.header.start_ticks / 1000) as u32;
    }
    let mut fixture = start_gateway(NAMED);
    let failures = send_chunks_with(&mut fixture, NAMED, &chunks, |_, _| {});
    // Only the origins can compare the first segment of each track with the earlier samples.
    assert_eq!(failures, [FailureReason::RunReused; 2]);
    chunks.retain(|chunk| chunk.segment != 390);
    assert_published(&chunks, &list_stored_samples(&fixture));
}

#[test]
fn shifted_track_without_a_run_name_keeps_its_own_delay() {
    let mut chunks = plan_steps(&[(&[AUDIO], 7, 600_000)]);
    for chunk in chunks.iter_mut().filter(|chunk| chunk.track == AUDIO) {
        chunk.sent_at_us += 800_000;
    }
    let [video_ms, audio_ms] = measure_offsets_ms(&send_chunks("", &chunks));
    assert!((video_ms - audio_ms).abs() <= 40, "{video_ms} {audio_ms}");
}

#[test]
fn video_that_pauses_between_key_frames_is_published_whole() {
    let mut chunks = plan_chunks(12, [1, 16]);
    let is_paused = |index: usize| index >= 150 && (index + 30) % 60 >= 12;
    chunks.retain(|chunk| chunk.track == AUDIO || !is_paused(chunk.samples[0].index));
    let video = chunks.iter_mut().filter(|chunk| chunk.track == VIDEO);
    for (chunk, number) in video.zip(1..) {
        let id = &mut chunk.samples[0];
        // One long request has all frames.
        (
            chunk.segment,
            chunk.header.sequence_number,
            chunk.header.has_styp,
        ) = (1, number, false);
        id.is_key_frame = number % 60 == 1;
        if is_paused(id.index + 1) {
            chunk.header.sample_ticks *= 49;
            chunk.sent_at_us += 1_600_000;
        }
    }
    assert_published(&chunks, &send_chunks(NAMED, &chunks));
}

#[test]
fn segments_of_long_frames_are_listed_with_their_duration() {
    let mut chunks = plan_chunks(12, [1, 16]);
    chunks.retain(|chunk| {
        chunk.track == AUDIO || chunk.segment < 4 || chunk.samples[0].index % 15 == 0
    });
    for chunk in chunks
        .iter_mut()
        .filter(|chunk| chunk.track == VIDEO && chunk.segment >= 4)
    {
        chunk.header.sample_ticks *= 15;
        chunk.sent_at_us += 466_000;
    }
    let mut fixture = start_gateway(NAMED);
    assert_eq!(
        send_chunks_with(&mut fixture, NAMED, &chunks, |_, _| {}),
        []
    );
    let stream = fixture
        .origins
        .sequencer
        .timeline()
        .find_stream(STREAM_NAME);
    let segments = stream.unwrap().tracks[VIDEO].segments().iter();
    let durations_ms = segments.skip(6).map(|segment| segment.duration_us / 1000);
    assert_eq!(Vec::from_iter(durations_ms), [2000; 6]);
}

#[test]
fn part_target_rises_only_if_long_frames_recur() {
    for long_segments in [&[4][..], &[4, 7, 10]] {
        let mut chunks = plan_chunks(12, [1, 16]);
        let is_paused =
            |chunk: &Chunk| chunk.track == VIDEO && long_segments.contains(&chunk.segment);
        chunks.retain(|chunk| !is_paused(chunk) || chunk.samples[0].index % 60 <= 20);
        for chunk in &mut chunks {
            if is_paused(chunk) && chunk.samples[0].index % 60 == 20 {
                chunk.header.sample_ticks *= 40;
                chunk.sent_at_us += 1_300_000;
            }
        }
        let mut fixture = start_gateway(NAMED);
        send_chunks_with(&mut fixture, NAMED, &chunks, |_, _| {});
        let timeline = fixture.origins.sequencer.timeline();
        let stream = timeline.find_stream(STREAM_NAME).unwrap();
        let is_raised = stream.definition.part_target_us() > 1_000_000;
        assert_eq!(is_raised, long_segments.len() > 1);
        let segment = stream.tracks[VIDEO].get_segment(9).unwrap();
        assert_eq!(segment.duration_us / 1000, 2000);
    }
}

#[test]
fn frames_after_a_long_one_list_its_duration() {
    for fragment_frames in [1, 5] {
        let mut chunks = plan_chunks(8, [fragment_frames, 16]);
        // Frame 9 of segment 5 lasts for 1.5 s.
        let list_frames = |chunk: &Chunk| match (chunk.track, chunk.segment) {
            (VIDEO, 5) => Vec::from_iter(chunk.samples.iter().map(|id| id.index % 60)),
            _ => vec![0],
        };
        chunks.retain(|chunk| !(10..55).contains(&list_frames(chunk)[0]));
        let index = (chunks.iter())
            .position(|chunk| list_frames(chunk).contains(&9))
            .unwrap();
        let mut long_frame = Chunk {
            samples: Vec::from_iter(chunks[index].samples.pop()),
            sent_at_us: chunks[index].sent_at_us + 1_500_000,
            header: FragmentHeader {
                start_ticks: 249 * FRAME_TICKS,
                ..chunks[index].header
            },
            ..chunks[index]
        };
        long_frame.header.sample_ticks *= 46;
        chunks.insert(index + 1, long_frame);
        chunks.retain(|chunk| !chunk.samples.is_empty());
        let mut fixture = start_gateway(NAMED);
        send_chunks_with(&mut fixture, NAMED, &chunks, |_, _| {});
        assert_published(&chunks, &list_stored_samples(&fixture));
        let timeline = fixture.origins.sequencer.timeline();
        let stream = timeline.find_stream(STREAM_NAME).unwrap();
        assert!(stream.definition.part_target_us() < 400_000);
        let segment = stream.tracks[VIDEO].get_segment(4).unwrap();
        assert!(
            segment.duration_us.abs_diff(2_000_000) < 1000,
            "{segment:?}"
        );
    }
}

/// These have a step or an overlap together with a burst, a stall or a track that starts late.
#[test]
fn seeds_that_have_confused_the_sides_of_a_step_pass() {
    let seeds = [79, 1908, 2982, 4256, 9055, 12_132, 14_391].map(|offset| 2_000_000_000 + offset);
    for seed in seeds.into_iter().chain([1_000_004_165, 1_000_005_478]) {
        let violation = crate::run_seed(seed, true, crate::Scope::All, false).err();
        assert_eq!(violation.map(|violation| violation.message), None, "{seed}");
    }
}
