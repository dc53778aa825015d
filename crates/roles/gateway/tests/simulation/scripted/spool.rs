//! What a 200 means when the disk or the origins fail.

use super::*;

#[test]
fn failing_disk_refuses_only_what_the_origins_do_not_take() {
    let mut fixture = Fixture::start();
    fixture.disk.is_failing = true;
    fixture.send_video(0..10).unwrap();
    fixture.is_reachable = false;
    for _ in 0..2 {
        assert_eq!(fixture.send_video(10..20), Err(FailureReason::Storage));
    }
    // The later request is confirmed only with the earlier fragment.
    fixture.disk.is_failing = false;
    fixture.send_video(20..30).unwrap();
    fixture.restart_gateway();
    fixture.is_reachable = true;
    fixture.advance_time(1_000_000);
    assert_eq!(fixture.list_video_parts(), [0..10, 10..20, 20..30]);
}

#[test]
fn full_spool_refuses_new_fragments_but_confirms_a_repetition() {
    let mut fixture = Fixture::start();
    fixture.is_reachable = false;
    fixture.send_video(0..10).unwrap();
    fixture.stream.settings.spool_limit_bytes = fixture.stream.get_usage().spool_bytes;
    assert_eq!(fixture.send_video(10..20), Err(FailureReason::Storage));
    fixture.send_video(0..10).unwrap();
    fixture.is_reachable = true;
    fixture.advance_time(1_000_000);
    assert_eq!(fixture.stream.get_usage(), Default::default());
    fixture.send_video(10..20).unwrap();
}

#[test]
fn failed_read_is_repeated_and_a_corrupt_file_costs_only_its_own_fragments() {
    let mut fixture = Fixture::start();
    fixture.is_reachable = false;
    for start in [0, 10, 20] {
        fixture.send_video(start..start + 10).unwrap();
    }
    let name = fixture.list_media_files().remove(1);
    let mut bytes = fixture.disk.read_file(&name).unwrap().to_vec();
    let offset = 10 + bytes.windows(4).position(|kind| kind == b"mdat").unwrap();
    bytes[offset] ^= 1;
    fixture.disk.write_file(&name, &[bytes.into()]).unwrap();
    fixture.restart_gateway();
    (fixture.is_reachable, fixture.disk.is_failing) = (true, true);
    fixture.advance_time(60_000_000);
    assert!(fixture.list_video_parts().is_empty());
    assert!(fixture.stream.get_status(fixture.time).is_degraded);

    fixture.disk.is_failing = false;
    fixture.advance_time(2_000_000);
    assert_eq!(fixture.list_video_parts(), [0..10, 20..30]);
    assert!((fixture.reports.iter()).any(|failure| failure.message.contains("are lost")));
    assert_eq!(fixture.list_media_files(), [""; 0]);
}

#[test]
fn backlog_is_uploaded_in_batches_with_the_times_of_its_arrival() {
    let mut fixture = Fixture::start();
    fixture.advance_time(1_000_000);
    fixture.restart_gateway();
    fixture.is_reachable = false;
    fixture.advance_time(5_000_000);
    let arrived_at_us = (fixture.origins)
        .read_cluster_time_us(fixture.time.monotonic_us)
        .unwrap();
    fixture.send_video(0..320).unwrap();
    fixture.advance_time(5_000_000);
    fixture.is_reachable = true;
    fixture.advance_time(1_000_000);
    let appends = fixture.calls.iter().flat_map(|call| &call.tracks);
    let part_counts = appends
        .map(|append| append.parts.len())
        .filter(|&count| count > 0);
    assert_eq!(Vec::from_iter(part_counts), [16, 16]);
    assert_eq!(
        fixture.list_parts("a", "video")[0].arrived_at_us,
        arrived_at_us
    );
}

#[test]
fn arrival_before_the_first_contact_keeps_its_time_across_a_restart() {
    let mut fixture = Fixture::start();
    (fixture.disk, fixture.is_reachable) = (TestDisk::default(), false);
    fixture.restart_gateway();
    let arrived_at_us = (fixture.origins)
        .read_cluster_time_us(fixture.time.monotonic_us)
        .unwrap();
    let items = [vec![build_section(true, 0)], build_video(0, 0..10, 10)];
    fixture
        .send_file("run=a/video.mp4", items.concat())
        .unwrap();
    fixture.time.monotonic_us += 60_000_000;
    fixture.time.wall_us += 60_000_000;
    fixture.is_reachable = true;
    fixture.restart_gateway();
    fixture.advance_time(1_000_000);
    assert_eq!(
        fixture.list_parts("a", "video")[0].arrived_at_us,
        arrived_at_us
    );
}

#[test]
fn restarted_gateway_without_an_encoder_reports_that_it_is_idle() {
    let mut fixture = Fixture::start();
    fixture.advance_time(2_000_000);
    fixture.restart_gateway();
    fixture.advance_time(1_000_000);
    let mut reports = fixture.origins.sequencer.list_backlogs(STREAM_NAME);
    assert!(reports.next().unwrap().1.is_idle);
}

#[test]
fn corrected_arrival_of_a_spooled_fragment_survives_a_restart() {
    let mut fixture = Fixture::start();
    fixture.advance_time(1_000_000);
    fixture.time.monotonic_us += 60_000_000;
    fixture.time.wall_us += 60_000_000;
    fixture.is_reachable = false;
    fixture.restart_gateway();
    let arrived_at_us = (fixture.origins).read_cluster_time_us(fixture.time.monotonic_us);
    // The hole before these frames keeps them in the spool for a while after the first reply.
    fixture.send_video(60..120).unwrap();
    fixture.is_reachable = true;
    fixture.advance_time(260_000);
    assert!(fixture.list_video_parts().is_empty());
    fixture.restart_gateway();
    fixture.advance_time(2_000_000);
    assert_eq!(
        Some(fixture.list_parts("a", "video")[0].arrived_at_us),
        arrived_at_us
    );
}
