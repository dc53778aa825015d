//! Viewers of a real edge behind a real shield: large segments, held requests and overload.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use livetier_edge::testing::{ManualEdge, ManualResponse, RequestId};
use livetier_relay::{
    Event, Relay, RelayRole, read_clock,
    testing::{build_relay_options, connect_in_memory},
};
use livetier_shield::Shield;
use livetier_timeline::Timeline;
use livetier_wire::{
    Backlog, Caller, CallerRole, ClusterId, Commit, FetchError, FetchRequest, PartBody, Server,
    Source, Tier,
};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{
    fixture::Fixture,
    path::{Path, PathSpec},
};

/// The number of the first segment after those of [`Fixture::start`].
const FIRST_MSN: u64 = 5;

struct Tiers {
    fixture: Fixture,
    shield: Arc<ObservedShield>,
    edge: ManualEdge,
    events: mpsc::Receiver<Event>,
    /// By segment number, each with the time of its end.
    responses: BTreeMap<u64, (ManualResponse, Instant)>,
}

/// Records when the shield refuses a fetch.
struct ObservedShield {
    shield: Arc<Shield>,
    refusal_times: Mutex<Vec<Instant>>,
}

#[tokio::test(start_paused = true)]
async fn lone_viewer_gets_a_large_segment_and_its_audio_on_any_link_that_carries_them() {
    for part_length in [100_000, 800_000, 2_500_000] {
        for transfer_s in [0.3, 1.2, 2.0] {
            assert_lone_viewer_is_served(part_length, transfer_s).await;
        }
    }
    assert_lone_viewer_is_served(100_000, 5.0).await;
}

#[tokio::test(start_paused = true)]
async fn audio_passes_a_segment_whose_bitrate_exceeds_the_link() {
    for part_length in [800_000, 2_500_000] {
        assert_lone_viewer_is_served(part_length, 5.0).await;
    }
}

/// The video segment of 2 s needs the link for `transfer_s`.
async fn assert_lone_viewer_is_served(part_length: usize, transfer_s: f64) {
    let bytes_per_s = 6.0 * part_length as f64 / transfer_s;
    let mut tiers = Tiers::start(&[part_length, 4000], 2, bytes_per_s).await;
    tiers.request_segment(FIRST_MSN);
    tiers.run_for(100).await;
    tiers.request_segment(FIRST_MSN + 1);
    tiers.run_for(6000).await;
    let case = format!("part_length={part_length}, transfer_s={transfer_s}");
    assert_eq!(
        tiers.get_result(FIRST_MSN),
        (Some(200), 6 * part_length),
        "{case}"
    );
    let refusal_count = tiers.shield.refusal_times.lock().len();
    assert_eq!(refusal_count, 0, "the audio was refused at {case}");
    // On a slower link, the buffers of the sockets alone hold more than a second.
    if bytes_per_s >= 1e6 {
        assert_eq!(
            tiers.get_result(FIRST_MSN + 1),
            (Some(200), 6 * 4000),
            "{case}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn held_segment_that_is_committed_in_a_batch_is_served() {
    for batch_segment_count in [4, 20] {
        let mut tiers = Tiers::start(&[], 60, 1e9).await;
        let next_msn = FIRST_MSN + 20;
        tiers.request_segment(next_msn);
        tiers.run_for(3000).await;
        publish_segments(&tiers.fixture, &vec![100; batch_segment_count]);
        tiers.run_for(1000).await;
        assert_eq!(tiers.get_result(next_msn), (Some(200), 600));
    }
}

#[tokio::test(start_paused = true)]
async fn overloaded_shield_refuses_before_the_edge_times_out() {
    for (part_length, bytes_per_s) in [(20_000, 1.7e6), (20_000, 2.5e6), (80_000, 5e6)] {
        let mut tiers = Tiers::start(&[part_length; 140], 2, bytes_per_s).await;
        (FIRST_MSN..FIRST_MSN + 140).for_each(|msn| tiers.request_segment(msn));
        let start = Instant::now();
        tiers.run_for(3000).await;
        let responses = tiers.responses.values();
        let refusals = responses.filter(|(response, _)| response.status == Some(503));
        let last_refusal_at = refusals.map(|(_, ended_at)| *ended_at).max().unwrap();
        // The edge's own timeout is 850 ms.
        let delay = last_refusal_at - start;
        assert!(
            delay < Duration::from_millis(850),
            "{delay:?} at bytes_per_s={bytes_per_s}"
        );
        let refusal_times = tiers.shield.refusal_times.lock();
        assert!(refusal_times.iter().all(|time| *time < last_refusal_at));
    }
}

#[tokio::test(start_paused = true)]
async fn audio_passes_large_segments_on_a_link_with_twice_their_bitrate() {
    for (is_at_origin, delay_ms) in [(true, 0), (true, 200), (false, 0), (false, 200)] {
        for video_count in [2, 8] {
            // Each video has 20 Mbit/s.
            let link = PathSpec {
                round_trip_ms: 2,
                bytes_per_s: Some(5e6 * video_count as f64),
                ..PathSpec::default()
            };
            let paths = match is_at_origin {
                true => [link, PathSpec::default()],
                false => [PathSpec::default(), link],
            };
            let part_lengths = [vec![833_000; video_count], vec![5000; video_count]].concat();
            let mut tiers = Tiers::start_with_paths(&part_lengths, paths).await;
            for (index, msn) in (FIRST_MSN..).take(part_lengths.len()).enumerate() {
                tiers
                    .run_for(if index == video_count { delay_ms } else { 0 })
                    .await;
                tiers.request_segment(msn);
            }
            tiers.run_for(2000).await;
            for (msn, length) in (FIRST_MSN..).zip(part_lengths) {
                assert_eq!(
                    tiers.get_result(msn),
                    (Some(200), 6 * length),
                    "is_at_origin={is_at_origin}, delay_ms={delay_ms}, video_count={video_count}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn edge_refuses_only_what_its_shield_has_shed() {
    for is_at_origin in [false, true] {
        let link = PathSpec {
            bytes_per_s: Some(5e6),
            ..PathSpec::default()
        };
        let paths = match is_at_origin {
            true => [link, PathSpec::default()],
            false => [PathSpec::default(), link],
        };
        let mut tiers = Tiers::start_with_paths(&[10_000; 1500], paths).await;
        (FIRST_MSN..FIRST_MSN + 1500).for_each(|msn| tiers.request_segment(msn));
        tiers.run_for(6000).await;
        let responses = tiers.responses.values();
        let refusals = responses.filter(|(response, _)| response.status != Some(200));
        let refusal_times = Vec::from_iter(refusals.map(|(_, ended_at)| *ended_at));
        let shed_times = tiers.shield.refusal_times.lock();
        assert_eq!(tiers.responses.len(), 1500);
        assert!(refusal_times.len() > 750, "is_at_origin={is_at_origin}");
        assert!(shed_times.iter().min() <= refusal_times.iter().min());
        assert!(
            shed_times.len() * 10 >= refusal_times.len() * 9,
            "is_at_origin={is_at_origin}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn shield_refuses_nothing_once_the_viewers_of_an_overload_have_left() {
    let mut tiers = Tiers::start(&[20_000; 600], 2, 2.5e6).await;
    let msns = FIRST_MSN..FIRST_MSN + 600;
    msns.clone().for_each(|msn| tiers.request_segment(msn));
    tiers.run_for(100).await;
    msns.for_each(|msn| tiers.edge.close_connection(msn));
    tiers.run_for(3000).await;

    assert_eq!(tiers.shield.refusal_times.lock().len(), 0);
}

/// Publishes one segment of six parts for each element of `part_lengths`.
fn publish_segments(fixture: &Fixture, part_lengths: &[usize]) {
    for length in part_lengths.iter().flat_map(|length| [*length; 6]) {
        fixture.origins[0].publish_next_part("final", "v0", Bytes::from(vec![1; length]));
    }
}

impl Tiers {
    /// The segments of `part_lengths` are followed by 20 small ones.
    async fn start(part_lengths: &[usize], round_trip_ms: u64, bytes_per_s: f64) -> Self {
        let edge_path = PathSpec {
            round_trip_ms,
            bytes_per_s: Some(bytes_per_s),
            ..PathSpec::default()
        };
        Self::start_with_paths(part_lengths, [PathSpec::default(), edge_path]).await
    }

    /// `paths` lead from the origin to the shield, and from there to the edge.
    async fn start_with_paths(part_lengths: &[usize], paths: [PathSpec; 2]) -> Self {
        let [origin_path, path] = paths.map(Path::new);
        let fixture = Fixture::start(1, 1, None).await;
        publish_segments(&fixture, part_lengths);
        publish_segments(&fixture, &[1; 20]);
        let mut options = build_relay_options(RelayRole::Shield, &fixture.origins);
        let connect = options.connector;
        options.connector = Arc::new(move |name| {
            let (path, connecting) = (origin_path.clone(), connect(name));
            Box::pin(async move { Ok(path.wrap_transport(connecting.await?)) })
        });
        let (shield_relay, _) = Relay::start(options);
        sleep(Duration::from_secs(1)).await;
        let shield = Arc::new(ObservedShield {
            shield: Shield::new(shield_relay, None, None),
            refusal_times: Mutex::default(),
        });
        let server = Server::new(shield.clone(), CancellationToken::new());
        let mut options = build_relay_options(RelayRole::Edge, &fixture.origins);
        options.connector = Arc::new(move |_| {
            let transport = connect_in_memory(&server, CallerRole::Edge, CancellationToken::new());
            Box::pin(std::future::ready(Ok(path.wrap_transport(transport))))
        });
        let (relay, events) = Relay::start(options);
        let mut tiers = Self {
            fixture,
            shield,
            edge: ManualEdge::new(relay, read_clock()),
            events,
            responses: BTreeMap::new(),
        };
        tiers.run_for(2000).await;
        tiers
    }

    fn request_segment(&mut self, msn: u64) {
        let id = RequestId {
            connection: msn,
            stream: 1,
        };
        let target = format!("/live/final/{}/v0/s{msn}.m4s", self.fixture.key.epoch);
        self.edge.send_request(id, &target, read_clock());
    }

    async fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            sleep(Duration::from_millis(1)).await;
            while let Ok(event) = self.events.try_recv() {
                self.edge.handle_event(event, read_clock());
            }
            self.edge.advance_to(read_clock());
            while let Some((id, response)) = self.edge.poll_response() {
                self.responses
                    .insert(id.connection, (response, Instant::now()));
            }
        }
    }

    /// Returns the status and the length of the response.
    fn get_result(&self, msn: u64) -> (Option<u16>, usize) {
        let (response, _) = &self.responses[&msn];
        (response.status, response.body.len())
    }
}

impl Source for ObservedShield {
    const TIER: Tier = Tier::Shield;
    const PAUSES_REWINDS: bool = Shield::PAUSES_REWINDS;

    fn backlog(&self) -> &Backlog {
        self.shield.backlog()
    }

    fn read_timeline<T>(&self, read: impl FnOnce(ClusterId, &Timeline) -> T) -> Option<T> {
        self.shield.read_timeline(read)
    }

    async fn probe_commit(&self, caller: &Caller, urgent: bool) -> Commit {
        self.shield.probe_commit(caller, urgent).await
    }

    async fn fetch_part(
        &self,
        caller: &Caller,
        request: FetchRequest,
    ) -> Result<PartBody, FetchError> {
        let result = self.shield.fetch_part(caller, request).await;
        result.inspect_err(|_| self.refusal_times.lock().push(Instant::now()))
    }
}
