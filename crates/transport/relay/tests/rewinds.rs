//! How a relay requests rewinds: whole segments, at once, and only while they have a reader.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use livetier_relay::{
    Fill, FillError, Priority, Relay, RelayRole, Requester, read_clock,
    testing::{ScriptedUpstream, build_definition, build_relay_options},
};
use livetier_timeline::PartKey;
use livetier_wire::FetchError;
use tokio::time::{sleep, sleep_until};

const SEGMENT_PARTS: usize = 6;

struct Fixture {
    upstreams: [Arc<ScriptedUpstream>; 2],
    relay: Relay,
    first_key: PartKey,
}

#[tokio::test(start_paused = true)]
async fn each_segment_is_one_request() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let fixture = Fixture::start(role, 100).await;
        let fills = Vec::from_iter((0..50).flat_map(|msn| fixture.request_segment(msn)));
        assert_complete(fills).await;
        let expected = Vec::from_iter((0..50).map(|msn| (6 * msn, 6)));
        assert_eq!(fixture.list_requests(), expected, "{role:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn requests_for_a_segment_of_many_parts_follow_each_other() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let upstream = ScriptedUpstream::new();
        upstream.create_stream("final", build_definition(1));
        let publish_part =
            |index| upstream.publish_timed_part("final", "v0", 6666, build_part(index));
        let first_key = publish_part(0);
        for index in 1..300 {
            publish_part(index);
        }
        for _ in 0..600 {
            upstream.publish_next_part("final", "v0", "later".into());
        }
        let (relay, _) = Relay::start(build_relay_options(role, std::slice::from_ref(&upstream)));
        sleep(Duration::from_secs(2)).await;
        let deadline = Some(read_clock() + Duration::from_millis(850));
        let fills = relay.get_parts(
            first_key,
            300,
            Priority::Rewind,
            Requester::Downstream,
            deadline,
        );
        assert_complete(fills).await;
        let rewinds = (upstream.get_fetches().into_iter())
            .filter(|request| request.priority == Priority::Rewind);
        let requests = rewinds.map(|request| (request.key.index, request.timeout_ms.is_some()));
        let expected = [0, 64, 128, 192, 256].map(|index| (index, index == 0));
        assert_eq!(Vec::from_iter(requests), expected, "{role:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn part_that_is_cached_or_in_flight_is_not_requested_again() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let fixture = Fixture::start(role, 100).await;
        assert_complete(vec![fixture.request_part(1)]).await;
        let script = fixture.upstreams[0].script_fetch(fixture.get_key(5));
        let _fill = fixture.request_part(5);
        sleep(Duration::from_millis(10)).await;
        let fills = fixture.request_segment(0);
        sleep(Duration::from_millis(10)).await;
        script.send_chunk(build_part(5));
        assert_complete(fills).await;
        assert_eq!(
            fixture.list_requests(),
            [(0, 1), (1, 1), (2, 3), (5, 1)],
            "{role:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn parts_behind_a_slow_one_are_not_hedged_while_it_progresses() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let fixture = Fixture::start(role, 100).await;
        let script = fixture.upstreams[0].script_fetch(fixture.get_key(0));
        let fills = fixture.request_segment(0);
        for byte in build_part(0) {
            sleep(Duration::from_millis(500)).await;
            script.send_chunk(vec![byte].into());
        }
        assert_complete(fills).await;
        // The upstream has answered the first request with only the scripted part.
        assert_eq!(fixture.list_requests(), [(0, 1), (1, 5)], "{role:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn cut_segment_resumes_with_one_request_on_another_upstream() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let fixture = Fixture::start(role, 100).await;
        let script = fixture.upstreams[0].script_fetch(fixture.get_key(2));
        let fills = fixture.request_segment(0);
        script.send_chunk(build_part(2).slice(..3));
        sleep(Duration::from_millis(10)).await;
        drop(script);
        assert_complete(fills).await;
        let request = fixture.upstreams[1].get_fetches().pop().unwrap();
        assert_eq!(
            (request.key.index, request.part_count, request.offset),
            (2, 4, 3),
            "{role:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn unreadable_part_fails_no_other_part_of_its_segment() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        for running_count in [1, 2] {
            let fixture = Fixture::start(role, 100).await;
            fixture.upstreams[1].set_running(running_count == 2);
            // The 60 segments exceed the budget for retries.
            for msn in 0..60 {
                let unreadable_index = msn % 6;
                for upstream in &fixture.upstreams {
                    upstream.remove_bytes(fixture.get_key(6 * msn + unreadable_index));
                }
                let mut fills = fixture.request_segment(msn);
                let unreadable = fills.remove(unreadable_index as usize);
                assert_complete(fills).await;
                assert_eq!(
                    unreadable.wait_for_result().await,
                    Err(FillError::Unavailable)
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn edge_refuses_no_rewind_of_a_surge_itself_and_delays_no_live_part() {
    let fixture = Fixture::start(RelayRole::Edge, 2100).await;
    let requests = Vec::from_iter((0..2000).map(|msn| {
        let key = fixture.get_key(6 * msn);
        let scripts = (fixture.upstreams.each_ref()).map(|upstream| upstream.script_fetch(key));
        (scripts, fixture.request_segment(msn))
    }));
    sleep(Duration::from_millis(550)).await;
    assert_eq!(fixture.list_requests().len(), 2000);
    let live_key = publish_part(&fixture.upstreams, 6 * 2100);
    sleep(Duration::from_millis(1)).await;
    assert!(fixture.relay.contains_part(live_key));
    for (scripts, fills) in &requests {
        scripts
            .iter()
            .for_each(|script| script.send_chunk(build_part(fills[0].key().index)));
    }
    assert_complete(
        requests
            .iter()
            .flat_map(|request| request.1.clone())
            .collect(),
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn shed_segment_is_retried_only_at_a_shield_that_is_not_overloaded() {
    let fixture = Fixture::start(RelayRole::Edge, 100).await;
    for msn in [0, 1] {
        for upstream in &fixture.upstreams {
            upstream.script_refusal(fixture.get_key(6 * msn), FetchError::OVERLOADED);
        }
        for fill in fixture.request_segment(msn) {
            assert_eq!(fill.wait_for_result().await, Err(FillError::Unavailable));
        }
    }
    assert_eq!(fixture.list_requests(), [(0, 1), (0, 1), (6, 1)]);
}

#[tokio::test(start_paused = true)]
async fn edge_sends_overloaded_shields_few_requests_until_their_retry_after_ends() {
    let fixture = Fixture::start(RelayRole::Edge, 1100).await;
    let mut fills = Vec::new();
    for msn in 0..1000 {
        for upstream in &fixture.upstreams {
            upstream.script_refusal(fixture.get_key(6 * msn), FetchError::OVERLOADED);
        }
        fills.extend(fixture.request_segment(msn));
        sleep(Duration::from_millis(1)).await;
    }
    // Each shield gets 50 segments a second.
    assert!((100..=105).contains(&fixture.list_requests().len()));
    sleep(Duration::from_millis(500)).await;
    let is_refused = |fill: &Arc<Fill>| fill.get_result() == Some(Err(FillError::Unavailable));
    assert!(fills.iter().all(is_refused));
    sleep(Duration::from_millis(500)).await;
    assert_complete(
        (1000..1090)
            .flat_map(|msn| fixture.request_segment(msn))
            .collect(),
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn edge_sends_overloaded_shields_every_request_of_a_much_smaller_track() {
    let upstream = ScriptedUpstream::new();
    upstream.create_stream("final", build_definition(2));
    let publish_parts = |track, length| {
        let publish_part = |_| upstream.publish_next_part("final", track, vec![0; length].into());
        Vec::from_iter((0..6 * 120).map(publish_part))
    };
    let (video_keys, audio_keys) = (publish_parts("v0", 1000), publish_parts("v1", 10));
    let options = build_relay_options(RelayRole::Edge, std::slice::from_ref(&upstream));
    let (relay, _) = Relay::start(options);
    sleep(Duration::from_secs(2)).await;
    let request_segment =
        |key| relay.get_parts(key, 6, Priority::Rewind, Requester::Downstream, None);
    let (mut video_fills, mut audio_fills) = (Vec::new(), Vec::new());
    for index in (0..600).step_by(6) {
        upstream.script_refusal(video_keys[index], FetchError::OVERLOADED);
        video_fills.extend(request_segment(video_keys[index]));
        sleep(Duration::from_millis(1)).await;
        if index >= 60 {
            audio_fills.extend(request_segment(audio_keys[index]));
        }
    }
    for fill in audio_fills {
        assert!(fill.wait_for_result().await.is_ok());
    }
    let video_keys = video_keys[..600].iter().step_by(6);
    assert!(
        video_keys
            .map(|key| upstream.count_fetches(*key))
            .sum::<usize>()
            < 10
    );
}

#[tokio::test(start_paused = true)]
async fn edge_sends_few_requests_to_a_shield_that_times_out_and_to_one_that_sheds() {
    let fixture = Fixture::start(RelayRole::Edge, 6100).await;
    let (mut scripts, mut counts) = (Vec::new(), [0; 2]);
    for msn in 0..6000 {
        let key = fixture.get_key(6 * msn);
        scripts.push(fixture.upstreams[0].script_fetch(key));
        fixture.upstreams[1].script_refusal(key, FetchError::OVERLOADED);
        let deadline = read_clock() + Duration::from_millis(850);
        let (priority, requester) = (Priority::Rewind, Requester::Downstream);
        let fills = (fixture.relay).get_parts(key, 6, priority, requester, Some(deadline));
        tokio::spawn(sleep_until(deadline.into()).map(|()| drop(fills)));
        sleep(Duration::from_millis(1)).await;
        if msn == 2000 {
            counts = (fixture.upstreams.each_ref()).map(|upstream| upstream.get_fetches().len());
        }
    }
    // In 4 s, with 5 and 50 segments a second.
    for (index, expected) in [10..25, 150..220].into_iter().enumerate() {
        let count = fixture.upstreams[index].get_fetches().len() - counts[index];
        assert!(
            expected.contains(&count),
            "shield {index} got {count} requests"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn edge_limits_the_refused_requests_of_a_much_smaller_track_too() {
    let upstream = ScriptedUpstream::new();
    upstream.create_stream("final", build_definition(2));
    let tracks = [("v0", 1000), ("v1", 10)].map(|(track, length)| {
        let publish_part = |_| upstream.publish_next_part("final", track, vec![0; length].into());
        Vec::from_iter((0..6 * 1100).map(publish_part))
    });
    let options = build_relay_options(RelayRole::Edge, std::slice::from_ref(&upstream));
    let (relay, _) = Relay::start(options);
    sleep(Duration::from_secs(2)).await;
    let (initial_count, mut fills) = (upstream.get_fetches().len(), Vec::new());
    for index in (0..6000).step_by(6) {
        for key in tracks.iter().map(|keys| keys[index]) {
            upstream.script_refusal(key, FetchError::OVERLOADED);
            fills.push(relay.get_parts(key, 6, Priority::Rewind, Requester::Downstream, None));
        }
        sleep(Duration::from_millis(1)).await;
    }
    let count = upstream.get_fetches().len() - initial_count;
    assert!((95..110).contains(&count), "{count} requests");
}

#[tokio::test(start_paused = true)]
async fn edge_refuses_no_rewind_once_the_retry_after_of_its_limited_shields_has_ended() {
    let fixture = Fixture::start(RelayRole::Edge, 1300).await;
    for upstream in &fixture.upstreams {
        upstream.script_refusal(fixture.get_key(0), FetchError::OVERLOADED);
    }
    let mut answered_fills = Vec::new();
    for msn in 0..1200 {
        // So no completion raises the limits.
        let key = fixture.get_key(6 * msn);
        for upstream in fixture.upstreams.iter().filter(|_| msn > 0) {
            let script = upstream.script_fetch(key);
            let send_part = move |()| script.send_chunk(build_part(key.index));
            tokio::spawn(sleep(Duration::from_millis(550)).map(send_part));
        }
        let fills = fixture.request_segment(msn);
        answered_fills.extend(fills.into_iter().filter(|_| msn >= 750));
        sleep(Duration::from_millis(1)).await;
    }
    assert_complete(answered_fills).await;
}

#[tokio::test(start_paused = true)]
async fn live_request_overtakes_the_rewinds_that_wait_for_the_engine() {
    let fixture = Fixture::start(RelayRole::Edge, 2100).await;
    let initial_count = fixture.upstreams[0].get_fetches().len();
    let _rewinds = Vec::from_iter((1..2000).map(|msn| fixture.request_segment(msn)));
    let fill = fixture.relay.get_part(fixture.get_key(0), Priority::Live);
    fill.wait_for_result().await.unwrap();
    let count = fixture.upstreams[0].get_fetches().len() - initial_count;
    assert!(count < 200, "{count} rewinds preceded the live part");
}

#[tokio::test(start_paused = true)]
async fn edge_cancels_the_whole_request_of_a_started_segment_that_has_no_reader() {
    let fixture = Fixture::start(RelayRole::Edge, 100).await;
    let script = fixture.upstreams[0].script_fetch(fixture.get_key(0));
    let fills = fixture.request_segment(0);
    script.send_chunk(build_part(0).slice(..3));
    sleep(Duration::from_millis(10)).await;
    drop(fills);
    sleep(Duration::from_millis(300)).await;
    assert!((0..6).all(|index| fixture.relay.find_fill(fixture.get_key(index)).is_none()));
}

/// A viewer requests a part that the backfill is already fetching, and no other upstream can take a hedge.
#[tokio::test(start_paused = true)]
async fn late_part_that_was_raised_to_live_priority_does_not_pause_its_own_fetch() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let fixture = Fixture::start(role, 100).await;
        fixture.upstreams[1].set_running(false);
        let script = fixture.upstreams[0].script_fetch(fixture.get_key(0));
        let _backfill = fixture.relay.get_part(fixture.get_key(0), Priority::Join);
        sleep(Duration::from_millis(10)).await;
        let fill = fixture.relay.get_part(fixture.get_key(0), Priority::Live);
        // A node pauses only while live bytes arrive.
        for index in 1..=8 {
            sleep(Duration::from_millis(30)).await;
            let key = fixture.get_key(index);
            assert_complete(vec![fixture.relay.get_part(key, Priority::Live)]).await;
        }
        script.send_chunk(build_part(0));
        sleep(Duration::from_millis(10)).await;
        assert_eq!(fill.get_result(), Some(Ok(build_part(0))), "{role:?}");
    }
}

impl Fixture {
    async fn start(role: RelayRole, segment_count: u64) -> Self {
        let upstreams = [(); 2].map(|()| ScriptedUpstream::new());
        for upstream in &upstreams {
            upstream.create_stream("final", build_definition(1));
        }
        let keys =
            Vec::from_iter((0..6 * segment_count).map(|index| publish_part(&upstreams, index)));
        let (relay, _) = Relay::start(build_relay_options(role, &upstreams));
        sleep(Duration::from_secs(2)).await;
        Self {
            upstreams,
            relay,
            first_key: keys[0],
        }
    }

    fn get_key(&self, index: u64) -> PartKey {
        PartKey {
            index,
            ..self.first_key
        }
    }

    fn request_part(&self, index: u64) -> Arc<Fill> {
        self.relay.get_part(self.get_key(index), Priority::Rewind)
    }

    fn request_segment(&self, msn: u64) -> Vec<Arc<Fill>> {
        let key = self.get_key(6 * msn);
        (self.relay).get_parts(
            key,
            SEGMENT_PARTS,
            Priority::Rewind,
            Requester::Downstream,
            None,
        )
    }

    /// Returns the first index and the part count of each answer to a rewind, sorted.
    fn list_requests(&self) -> Vec<(u64, u16)> {
        let requests = self
            .upstreams
            .iter()
            .flat_map(|upstream| upstream.get_fetches());
        let rewinds = requests.filter(|request| request.priority == Priority::Rewind);
        let mut requests =
            Vec::from_iter(rewinds.map(|request| (request.key.index, request.part_count)));
        requests.sort_unstable();
        requests
    }
}

fn build_part(index: u64) -> Bytes {
    format!("part {index:05}").into()
}

fn publish_part(upstreams: &[Arc<ScriptedUpstream>; 2], index: u64) -> PartKey {
    upstreams
        .each_ref()
        .map(|upstream| upstream.publish_next_part("final", "v0", build_part(index)))[0]
}

async fn assert_complete(fills: Vec<Arc<Fill>>) {
    for fill in fills {
        assert_eq!(
            fill.wait_for_result().await,
            Ok(build_part(fill.key().index))
        );
    }
}
