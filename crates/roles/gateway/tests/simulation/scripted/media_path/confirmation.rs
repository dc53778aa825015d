//! Each sample of a request that gets 200 is stored, and a bad fragment costs only itself.

use super::*;

fn find_chunk(chunks: &mut [Chunk], track: usize, sample_index: usize) -> &mut Chunk {
    let has_sample = |chunk: &&mut Chunk| {
        chunk.track == track && chunk.samples.iter().any(|id| id.index == sample_index)
    };
    chunks.iter_mut().find(has_sample).unwrap()
}

#[test]
fn overestimated_duration_costs_no_sample() {
    // The frame 179 is the last of its request.
    for (index, factor) in [(140, 2), (140, 15), (179, 2), (179, 15)] {
        for prefix in ["run=a/", ""] {
            let mut chunks = plan_chunks(6, [1, 16]);
            find_chunk(&mut chunks, VIDEO, index).header.sample_ticks *= factor;
            assert_published(&chunks, &send_chunks(prefix, &chunks));
        }
    }
}

#[test]
fn sample_without_a_duration_costs_no_sample() {
    let mut chunks = plan_chunks(6, [1, 16]);
    find_chunk(&mut chunks, VIDEO, 140).header.sample_ticks = 0;
    let header = &mut find_chunk(&mut chunks, VIDEO, 141).header;
    (header.start_ticks, header.sample_ticks) = (140 * FRAME_TICKS, 2 * FRAME_TICKS);
    assert_published(&chunks, &send_chunks("run=a/", &chunks));
}

#[test]
fn overlap_at_a_timescale_of_10_mhz_costs_no_sample() {
    let mut section = build_section(true, 0).to_vec();
    let offset = 16 + section.windows(4).position(|kind| kind == b"mdhd").unwrap();
    section[offset..offset + 4].copy_from_slice(&10_000_000u32.to_be_bytes());
    let fragments = [0..10, 9..19, 19..29].map(|frames| build_fragments(0, frames, 10, 300_000));
    let mut fixture = Fixture::start();
    let items = [vec![section.into()], fragments.concat()].concat();
    fixture.send_file("run=b/video.mp4", items).unwrap();
    fixture.advance_time(2 * SECOND_US);
    assert_eq!(list_stored_samples(&fixture).len(), 30);
}

#[test]
fn fragments_before_time_0_are_published() {
    for prefix in ["run=a/", ""] {
        let mut chunks = plan_chunks(4, [1, 1]);
        for chunk in &mut chunks {
            chunk.header.start_ticks -= [2, 1][chunk.track] * chunk.header.sample_ticks;
        }
        assert_published(&chunks, &send_chunks(prefix, &chunks));
    }
}

#[test]
fn unusable_first_fragment_costs_only_itself() {
    for prefix in ["run=a/", ""] {
        let mut chunks = plan_chunks(4, [10, 1]);
        find_chunk(&mut chunks, AUDIO, 0).shift_time(-5 * SECOND_US);
        let mut fixture = start_gateway(prefix);
        let failures = send_chunks_with(&mut fixture, prefix, &chunks, |_, _| {});
        assert_eq!(failures, [FailureReason::InvalidInput]);
        chunks.retain(|chunk| chunk.header.start_ticks >= 0);
        assert_published(&chunks, &list_stored_samples(&fixture));
    }
}

#[test]
fn segments_that_start_with_a_section_continue_their_track() {
    for prefix in ["run=a/", ""] {
        let mut fixture = start_gateway(prefix);
        for number in 0..4 {
            let section = Some(build_section(true, 1)).filter(|_| number >= 2);
            let fragments = build_video(0, 60 * number..60 * number + 60, 10);
            let path = format!("{prefix}video/{number}.m4s");
            fixture.advance_time(SEGMENT_US);
            (fixture.send_file(&path, section.into_iter().chain(fragments))).unwrap();
        }
        let parts = fixture.origins.list_recorded_parts();
        let tracks = HashSet::<_>::from_iter(parts.iter().map(|part| (&part.source, &part.track)));
        assert_eq!((tracks.len(), parts.len()), (1, 24), "{prefix}");
    }
}

#[test]
fn flipped_bit_anywhere_in_a_spool_file_costs_at_most_one_fragment() {
    let mut fixture = Fixture::start();
    fixture.is_reachable = false;
    fixture.send_video(0..30).unwrap();
    let [name] = &fixture.list_media_files()[..] else {
        panic!("the fragments must share a file");
    };
    let content = fixture.disk.read_file(name).unwrap();
    let header_end = content.iter().position(|&byte| byte == b'\n').unwrap();
    let is_tested = |&offset: &usize| offset % 13 == 0 || content[offset] == b'\n';
    for offset in (0..content.len()).filter(is_tested) {
        let (mut bytes, mut restarted) = (content.to_vec(), Fixture::start());
        bytes[offset] ^= 1 << (offset % 8);
        restarted.disk = fixture.disk.clone();
        restarted.disk.write_file(name, &[bytes.into()]).unwrap();
        restarted.restart_gateway();
        restarted.advance_time(4 * SECOND_US);
        let (parts, mut reports) = (restarted.list_video_parts(), restarted.reports.iter());
        let report = reports.find(|failure| failure.reason == FailureReason::Storage);
        let is_repair = report.is_some_and(|failure| failure.message.contains("corrupt header"));
        let has_loss = report.is_some() && !is_repair;
        assert_eq!(parts.len(), 3 - usize::from(has_loss), "offset {offset}");
        assert_eq!(is_repair, offset <= header_end, "offset {offset}");
    }
}

#[test]
fn flipped_bit_in_a_sample_of_a_file_of_release_0_3_0_costs_only_its_fragment() {
    let mut fixture = Fixture::start();
    fixture.is_reachable = false;
    fixture.send_video(0..30).unwrap();
    let name = &fixture.list_media_files()[0];
    let content = fixture.disk.read_file(name).unwrap();
    let header_end = content.iter().position(|&byte| byte == b'\n').unwrap();
    // That release has stored no hashes of fragments.
    let header = std::str::from_utf8(&content[..header_end]).unwrap();
    let header = header.replace("\"hashes\"", "\"unused\"");
    let (fields, trailer) = header.rsplit_once(',').unwrap();
    let (key, _) = trailer.split_once(':').unwrap();
    let hash = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, fields.as_bytes());
    let header = format!("{fields},{key}:\"{hash:016x}\"}}");
    let find_second = |kind: &[u8]| {
        let mut offsets = (header_end..content.len()).filter(|&at| content[at..].starts_with(kind));
        offsets.nth(1).unwrap()
    };
    for (offset, expected) in [
        (find_second(b"mdat") + 12, &[0..10, 20..30][..]),
        // Nothing locates a flipped bit in a header, so no fragment is known to be intact.
        (find_second(b"mfhd") + 11, &[]),
    ] {
        let mut bytes = [header.as_bytes(), &content[header_end..]].concat();
        bytes[offset] ^= 1;
        let mut restarted = Fixture::start();
        restarted.disk = fixture.disk.clone();
        restarted.disk.write_file(name, &[bytes.into()]).unwrap();
        restarted.restart_gateway();
        restarted.advance_time(4 * SECOND_US);
        assert_eq!(restarted.list_video_parts(), expected);
    }
}

#[test]
fn rejection_by_the_origins_is_passed_to_the_encoder() {
    let mut fixture = Fixture::start();
    fixture.allows_rejections = true;
    let sequencer = &mut fixture.origins.sequencer;
    *sequencer = Default::default();
    for index in 0..livetier_sequencer::MAX_STREAMS {
        let request = AppendRequest {
            stream: format!("other-{index}"),
            ..fixture.calls[0].clone()
        };
        let command = SourceCommand::Append {
            request,
            received_at_us: 0,
        };
        (sequencer.apply_command(&Command::Source(Box::new(command)), &mut Vec::new())).unwrap();
    }
    fixture.restart_gateway();
    fixture.open_request("run=a/video/1.m4s", build_video(0, 0..10, 10));
    fixture.advance_time(SECOND_US);
    let id = fixture.open_request("run=a/video/2.m4s", build_video(0, 10..20, 10));
    fixture.stream.finish_request(id, Ok(()), fixture.time);
    fixture.advance_time(SECOND_US);
    let failure = fixture.replies[&id].clone().unwrap_err();
    assert!(
        failure.message.contains("streams with sources"),
        "{failure}"
    );
}

#[test]
fn request_between_key_frames_is_refused_after_a_repeated_section() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..30).unwrap();
    (fixture.send_file("run=a/video/init.mp4", [build_section(true, 0)])).unwrap();
    fixture.restart_gateway();
    let replies = [30, 40, 60, 70].map(|start| {
        let fragments = build_video(1, start..start + 10, 10);
        fixture.send_file("run=a/video/1.m4s", fragments).err()
    });
    let refusal = Some(FailureReason::RunReused);
    assert_eq!(replies, [refusal, refusal, None, None]);
}

#[test]
fn first_segment_of_a_second_encoder_does_not_replace_a_lost_one_with_other_numbers() {
    let mut fixture = start_gateway("");
    let mut chunks = plan_chunks(6, [6, 10]);
    chunks.retain(|chunk| (chunk.track, chunk.segment) != (VIDEO, 1));
    let mut foreign = plan_chunks(1, [60, 10]).remove(0);
    foreign.samples.iter_mut().for_each(|id| id.run = 1);
    foreign.sent_at_us += 670_000;
    chunks.push(foreign);
    send_chunks_with(&mut fixture, "", &chunks, |_, _| {});
    let parts = fixture.origins.list_recorded_parts();
    let find_source = |start_us| {
        let part = (parts.iter()).find(|part| (&*part.track, part.start_us) == ("video", start_us));
        part.map(|part| &part.source)
    };
    assert!(find_source(SEGMENT_US).is_some());
    assert_ne!(find_source(0), find_source(SEGMENT_US));
}

#[test]
fn numbered_sections_without_media_are_tracks() {
    let mut fixture = Fixture::start();
    for number in 0..2 {
        let section = [build_section(true, number)];
        (fixture.send_file(&format!("run=a/{number}.m4s"), section)).unwrap();
        let path = format!("run=a/{number}_1.m4s");
        fixture.send_file(&path, build_video(0, 0..10, 10)).unwrap();
        assert_eq!(fixture.list_parts("a", &number.to_string()).len(), 1);
    }
}

#[test]
fn request_that_is_cut_after_its_section_can_be_repeated() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..30).unwrap();
    let id = fixture.open_request("run=a/video.mp4", [build_section(true, 0)]);
    let failure = FailureReason::Interrupted.with_message("the connection was reset");
    fixture
        .stream
        .finish_request(id, Err(failure), fixture.time);
    let items = [vec![build_section(true, 0)], build_video(0, 30..40, 10)];
    assert_eq!(fixture.send_file("run=a/video.mp4", items.concat()), Ok(()));
    assert_eq!(fixture.send_video(40..50), Ok(()));
}
