//! Seeded faults.

use super::*;

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    /// Each gateway has its own encoder, and knows whether there is another gateway.
    Standard,
    /// The seeds with one gateway, which assumes a standby because its peer does not answer.
    UnreachablePeer,
    /// The seeds with two gateways, which get the same bytes.
    SharedEncoder,
}

fn simulate_seed(
    seed: u64,
    variant: Variant,
    check_parts: fn(&Simulation) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut rng = StdRng::seed_from_u64(seed);
    let gateway_count = rng.random_range(1..=2);
    let faults = Vec::from_iter((0..rng.random_range(1..12)).map(|_| {
        let (gateway, track) = (
            rng.random_range(0..gateway_count),
            rng.random_range(0..TRACKS.len()),
        );
        let faults = [
            Outage,
            SlowCommits,
            Partition(gateway),
            LostReplies(gateway),
            TrackLoss(gateway, track),
            TrackDelay(gateway, track),
            WholeSegments(gateway),
            EncoderDown(gateway),
            GatewayDown(gateway),
            DiskError(gateway),
        ];
        let (start_s, max_duration_s) = (
            rng.random_range(0.0..50.0),
            [1.0, 8.0, 30.0][rng.random_range(0..3)],
        );
        (
            start_s..start_s + rng.random_range(0.1..max_duration_s),
            faults[rng.random_range(0..faults.len())],
        )
    }));
    let mut simulation = Simulation {
        rng,
        ..Simulation::new(gateway_count, &faults)
    };
    match (variant, gateway_count) {
        (Variant::Standard, _) => {}
        (Variant::UnreachablePeer, 1) => simulation.gateways[0].has_peer = true,
        (Variant::SharedEncoder, 2) => simulation.has_shared_encoder = true,
        _ => return Ok(()),
    }
    simulation.finish_at(100);
    let final_count = simulation
        .list_published_tags()
        .iter()
        .filter(|tag| tag.get_segment() >= 47)
        .count();
    let result = simulation
        .check_timeline()
        .and(check_parts(&simulation))
        .and_then(|()| {
            anyhow::ensure!(final_count == 24, "the last 3 segments are incomplete");
            Ok(())
        });
    let tracks = [VIDEO, AUDIO].map(|track| simulation.format_track(track));
    result.map_err(|error| anyhow::anyhow!("seed {seed}: {error}\n{faults:.2?}\n{tracks:#?}"))
}

/// `LIVETIER_GATEWAY_SEEDS=FIRST..END` selects other seeds than the default.
fn check_seeds(variant: Variant, check_parts: fn(&Simulation) -> anyhow::Result<()>) {
    let text = std::env::var("LIVETIER_GATEWAY_SEEDS").unwrap_or("1000".into());
    let (first, end) = text.split_once("..").unwrap_or(("0", &text));
    let errors = Vec::from_iter(
        (first.parse().unwrap()..end.parse().unwrap())
            .filter_map(|seed| simulate_seed(seed, variant, check_parts).err())
            .map(|error| error.to_string()),
    );
    assert!(
        errors.is_empty(),
        "{} seeds failed:\n{}",
        errors.len(),
        errors.join("\n")
    );
}

#[test]
fn confirmed_media_is_published_once_and_in_order_under_random_faults() {
    check_seeds(Variant::Standard, Simulation::check_confirmed_parts);
}

#[test]
fn gateway_whose_peer_does_not_answer_loses_nothing_under_random_faults() {
    check_seeds(
        Variant::UnreachablePeer,
        Simulation::check_confirmed_parts_strictly,
    );
}

/// Checks only the timeline, because a tag does not show which gateway confirmed it.
#[test]
fn gateways_with_the_same_bytes_publish_once_and_in_order_under_random_faults() {
    check_seeds(Variant::SharedEncoder, |_| Ok(()));
}

/// Expected failure: with two gateways, some confirmed media is published by neither.
/// Stops at the first seed that fails.
#[test]
#[should_panic(expected = "no gateway published the track and index of the confirmed part")]
fn every_confirmed_track_and_index_is_published_under_random_faults() {
    for seed in 0..1000 {
        simulate_seed(
            seed,
            Variant::Standard,
            Simulation::check_confirmed_parts_strictly,
        )
        .unwrap();
    }
}

#[test]
fn standby_with_all_tracks_replaces_a_new_writer_that_lacks_one_at_once() {
    for seed in [10162, 17780, 17811, 19018, 19613] {
        simulate_seed(seed, Variant::Standard, Simulation::check_confirmed_parts).unwrap();
    }
}

/// Expected failure: a standby with the same bytes does not always complete a segment in time.
#[test]
#[should_panic(expected = "no gateway published the confirmed part")]
fn gateways_with_the_same_bytes_lose_nothing_under_random_faults() {
    let check_parts = |simulation: &Simulation| {
        let published = simulation.list_published_tags();
        for (tag, reply) in simulation
            .gateways
            .iter()
            .flat_map(|gateway| &gateway.replies)
        {
            anyhow::ensure!(
                reply.is_err() || published.contains(tag),
                "no gateway published the confirmed part {tag:?}"
            );
        }
        Ok(())
    };
    for seed in 0..1000 {
        simulate_seed(seed, Variant::SharedEncoder, check_parts).unwrap();
    }
}
