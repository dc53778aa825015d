//! One named run on two gateways.

use super::*;

/// The gateway that is not in the [`Fixture`]. It gets whole segments.
struct OtherGateway {
    stream: Stream,
    disk: TestDisk,
    replies: BTreeMap<RequestId, Result<(), Failure>>,
}

impl OtherGateway {
    fn start(fixture: &mut Fixture) -> Self {
        let disk = TestDisk::default();
        let mut other = Self {
            stream: load_stream(&disk, fixture.time),
            disk,
            replies: BTreeMap::new(),
        };
        other.stream.settings.gateway = "other".into();
        for track in [VIDEO, AUDIO] {
            other.send_file(
                fixture,
                track,
                "init.mp4",
                [build_section(track == VIDEO, 0)],
            );
        }
        other
    }

    fn send_file(
        &mut self,
        fixture: &mut Fixture,
        track: usize,
        file: &str,
        items: impl IntoIterator<Item = Bytes>,
    ) {
        self.swap_gateways(fixture);
        let id = fixture.open_request(&format!("run=a/{}/{file}", TRACKS[track]), items);
        fixture.stream.finish_request(id, Ok(()), fixture.time);
        fixture.perform_actions();
        self.swap_gateways(fixture);
    }

    fn handle_timeout(&mut self, fixture: &mut Fixture) {
        self.swap_gateways(fixture);
        fixture.stream.handle_timeout(fixture.time);
        fixture.perform_actions();
        self.swap_gateways(fixture);
    }

    fn swap_gateways(&mut self, fixture: &mut Fixture) {
        std::mem::swap(&mut self.stream, &mut fixture.stream);
        std::mem::swap(&mut self.disk, &mut fixture.disk);
        std::mem::swap(&mut self.replies, &mut fixture.replies);
    }
}

/// Returns how often the stream has published each sample.
fn count_publications(fixture: &Fixture) -> BTreeMap<(usize, usize), usize> {
    let mut counts = BTreeMap::new();
    let entries = fixture.history.timelines.values().flatten();
    for media in entries.filter_map(|entry| entry.media.as_ref()) {
        let init = InitSection::parse(&media.section).unwrap();
        let fragments = Fragment::parse_all(&media.bytes, &init).unwrap();
        for sample in fragments.iter().flat_map(|fragment| &fragment.samples) {
            let id = SampleId::decode(&sample.data).unwrap();
            *counts.entry((id.track, id.index)).or_default() += 1;
        }
    }
    counts
}

/// Steps back by `step_ms` after segment 5. The other gateway gets the segments up to 11, each at
/// `other_delay_us` after its end.
fn check_missed_step(missed_segments: Range<i64>, step_ms: i64, other_delay_us: i64) {
    let [all_chunks, mut chunks] = [(); 2].map(|()| {
        let mut chunks = plan_chunks(15, [10, 16]);
        for chunk in &mut chunks {
            chunk.shift_time(100 * SECOND_US - 1000 * step_ms * i64::from(chunk.segment > 5));
        }
        chunks
    });
    chunks.retain(|chunk| !missed_segments.contains(&chunk.segment));
    let mut fixture = start_gateway("run=a/");
    let mut other = OtherGateway::start(&mut fixture);
    let failures = send_chunks_with(&mut fixture, "run=a/", &chunks, |fixture, time_us| {
        if let Some(segment) = (1..12).find(|index| index * SEGMENT_US + other_delay_us == time_us)
        {
            for track in [VIDEO, AUDIO] {
                let own = (all_chunks.iter())
                    .filter(|chunk| (chunk.segment, chunk.track) == (segment, track));
                other.send_file(
                    fixture,
                    track,
                    &format!("{segment}.m4s"),
                    own.map(Chunk::encode),
                );
            }
        }
        other.handle_timeout(fixture);
    });
    let case = format!("{missed_segments:?}, {step_ms} ms, {other_delay_us} µs");
    assert_eq!(failures, [], "{case}");
    let counts = count_publications(&fixture);
    for id in all_chunks.iter().flat_map(|chunk| &chunk.samples) {
        assert_eq!(
            counts.get(&(id.track, id.index)),
            Some(&1),
            "{case}: {id:?}"
        );
    }
}

#[test]
fn gateway_that_has_missed_a_step_back_continues_the_run() {
    for other_delay_us in [-SEGMENT_US, 0] {
        for step_ms in (3000..=7200).step_by(300) {
            check_missed_step(5..8, step_ms, other_delay_us);
        }
        for step_ms in [40, 200, 500, 900, 1500] {
            check_missed_step(5..6, step_ms, other_delay_us);
        }
    }
}
