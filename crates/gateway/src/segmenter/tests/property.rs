//! Seeded encoders and faults. `GATEWAY_SEEDS=FIRST..END` selects other seeds than the default.

use std::ops::Range;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    MILLISECOND_US, SECOND_US,
    driver::Gateway,
    encoder::{Delivery, Encoder, TIMESCALE, Upload, convert_to_us},
};

const DEFAULT_SEEDS: Range<u64> = 0..2000;
/// Faults begin within this time. The last encoder run ends at `END_US`.
const FAULTS_US: Range<i64> = 3 * SECOND_US..34 * SECOND_US;
/// No request that starts after this time may be refused.
const RECOVERED_US: i64 = 50 * SECOND_US;
const END_US: i64 = 54 * SECOND_US;
const MAX_DELAY_US: i64 = 10 * SECOND_US;
/// Longer than `MAX_DELAY_US` and the pauses together. Otherwise a request could arrive just when the
/// next run is due to send the same timestamps, and nothing would tell the two apart.
const RUN_DURATIONS_US: Range<i64> = 14 * SECOND_US..18 * SECOND_US;

struct Scenario {
    random: StdRng,
    gateway: Gateway,
    encoders: Vec<Encoder>,
    uploads: Vec<Upload>,
}

impl Scenario {
    /// One to three consecutive runs of an encoder with random settings.
    fn generate(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let frame_rate = *[25, 30, 60].choose(&mut random).unwrap();
        let tracks = *[&["v0"][..], &["v0", "a0"], &["v0", "v1", "a0"]]
            .choose(&mut random)
            .unwrap();
        let settings = Encoder {
            frame_ticks: TIMESCALE / frame_rate,
            segment_frames: 2 * frame_rate,
            fragment_us: *[1, 100_000, 320_000, 320_000].choose(&mut random).unwrap(),
            delivery: *[
                Delivery::ChunkedSegments,
                Delivery::ChunkedSegments,
                Delivery::WholeSegments,
                Delivery::LongRequest,
            ]
            .choose(&mut random)
            .unwrap(),
            has_marks: random.random(),
            ..Encoder::new(0, tracks, 0..0)
        };
        let (mut encoders, mut started_at_us) = (Vec::new(), 0);
        let run_count = random.random_range(1..=3);
        for content in 1..=run_count {
            let duration_us = if content == run_count {
                END_US - started_at_us
            } else {
                random.random_range(RUN_DURATIONS_US)
            };
            let dropped_frame = random.random_range(1..600);
            encoders.push(Encoder {
                content,
                width: 320 + 16 * content * u32::from(random.random::<bool>()),
                started_at_us,
                duration_us,
                first_timestamp_us: i64::from(content == 1 && random.random()) * 3600 * SECOND_US,
                extra_key_frames: (0..random.random_range(0..3))
                    .map(|_| random.random_range(150..900))
                    .collect(),
                dropped_frames: dropped_frame..dropped_frame + random.random_range(0..8),
                ..settings.clone()
            });
            started_at_us += duration_us + random.random_range(0..3 * SECOND_US);
        }
        let uploads = encoders.iter().flat_map(Encoder::list_uploads).collect();
        Self {
            random,
            gateway: Gateway {
                seed,
                ..Gateway::with_definition()
            },
            encoders,
            uploads,
        }
    }

    fn choose_interval(&mut self, max_duration_s: i64) -> Range<i64> {
        let start_us = self.random.random_range(FAULTS_US);
        start_us
            ..start_us
                + self
                    .random
                    .random_range(100 * MILLISECOND_US..max_duration_s * SECOND_US)
    }

    /// Returns the index of a segment's request.
    fn choose_segment(&mut self) -> Option<usize> {
        let is_eligible = |&index: &usize| {
            self.uploads[index].number.is_some()
                && FAULTS_US.contains(&self.uploads[index].get_start_us())
        };
        Vec::from_iter((0..self.uploads.len()).filter(is_eligible))
            .choose(&mut self.random)
            .copied()
    }

    /// Adds faults that lose no byte, and delay none beyond the gateway's timeouts.
    fn add_harmless_faults(&mut self) {
        if self.random.random() {
            let pause_us = self.choose_interval(3);
            let second_start_us = pause_us.end + self.random.random_range(0..200 * MILLISECOND_US);
            self.gateway.pauses_us = vec![pause_us, second_start_us..second_start_us + SECOND_US];
        }
        for upload in self
            .uploads
            .iter_mut()
            .filter(|upload| upload.number.is_some())
        {
            *upload = upload.postpone_until(
                upload.get_start_us() + self.random.random_range(0..100 * MILLISECOND_US),
            );
            if upload.items.len() > 1 && self.random.random_ratio(1, 10) {
                upload.items.last_mut().unwrap().sent_at_us +=
                    self.random.random_range(0..SECOND_US);
            }
        }
        for _ in 0..self.random.random_range(0..4) {
            if let Some(index) = self.choose_segment() {
                let time_us =
                    self.uploads[index].get_end_us() + self.random.random_range(0..6 * SECOND_US);
                self.uploads
                    .push(self.uploads[index].postpone_until(time_us));
            }
        }
    }

    fn add_harmful_faults(&mut self) {
        for _ in 0..self.random.random_range(0..6) {
            let Some(index) = self.choose_segment() else {
                return;
            };
            let upload = &mut self.uploads[index];
            match self.random.random_range(0..3) {
                0 => drop(self.uploads.remove(index)),
                1 => upload
                    .items
                    .truncate(self.random.random_range(1..=upload.items.len())),
                _ => {
                    let time_us =
                        upload.get_start_us() + self.random.random_range(0..8 * SECOND_US);
                    let (sample, encoders) = (upload.items[0].samples[0], &self.encoders);
                    let encoder = &encoders[sample.content as usize - 1];
                    let encoded_at_us = encoder.started_at_us + convert_to_us(sample.ticks)
                        - encoder.first_timestamp_us;
                    *upload = upload.postpone_until(time_us.min(encoded_at_us + MAX_DELAY_US));
                }
            }
        }
        self.gateway.has_retrying_encoder = self.random.random();
        let interval_us = self.choose_interval(8);
        match self.random.random_range(0..5) {
            0 | 1 => self.gateway.downtime_us = interval_us,
            2 => self.gateway.full_spool_us = interval_us,
            3 => self.uploads.retain(|upload| {
                upload.track != "v0"
                    || upload.number.is_none()
                    || !interval_us.contains(&upload.get_start_us())
            }),
            _ => {}
        }
    }
}

fn check_seeds(check: impl Fn(Scenario) + std::panic::RefUnwindSafe) {
    let seeds = std::env::var("GATEWAY_SEEDS").map_or(DEFAULT_SEEDS, |text| {
        let (first, end) = text
            .split_once("..")
            .expect("GATEWAY_SEEDS must be FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let failures = Vec::from_iter(seeds.filter(|&seed| {
        let result = std::panic::catch_unwind(|| check(Scenario::generate(seed)));
        result
            .inspect_err(|_| eprintln!("seed {seed} failed"))
            .is_err()
    }));
    assert!(
        failures.is_empty(),
        "{} seeds failed: {failures:?}",
        failures.len()
    );
}

#[test]
fn delays_repetitions_and_pauses_cost_no_sample() {
    check_seeds(|mut scenario| {
        scenario.add_harmless_faults();
        let output = scenario
            .gateway
            .serve_uploads(scenario.uploads)
            .check_complete();
        assert_eq!(output.count_periods(), scenario.encoders.len());
        for track in output.tracks.keys() {
            assert_eq!(output.list_shifts_ms(track), [0]);
            assert!(
                output
                    .list_parts(track)
                    .all(|part| part.duration_us <= 342_000)
            );
        }
    });
}

fn check_harmful_faults(mut scenario: Scenario) {
    scenario.add_harmless_faults();
    scenario.add_harmful_faults();
    let output = scenario
        .gateway
        .serve_uploads(scenario.uploads)
        .check_samples();
    let mut refused = output
        .replies
        .iter()
        .filter(|reply| reply.failure.is_some());
    let has_lost_init = refused.clone().any(|reply| reply.upload.number.is_none())
        && !scenario.gateway.has_retrying_encoder;
    assert!(
        has_lost_init || refused.all(|reply| reply.upload.get_start_us() < RECOVERED_US),
        "no recovery: {:?}",
        output.list_refusals().last()
    );
}

#[test]
fn confirmed_samples_are_published_once_in_order_and_with_their_section() {
    check_seeds(check_harmful_faults);
}

#[test]
fn late_request_does_not_show_that_its_encoder_outlived_a_changed_section() {
    for seed in [11069, 11766, 12961] {
        check_harmful_faults(Scenario::generate(seed));
    }
}

#[test]
fn late_request_of_a_run_without_a_section_gets_no_other_section() {
    for seed in [9415, 9533] {
        check_harmful_faults(Scenario::generate(seed));
    }
}

#[test]
fn delayed_first_request_of_a_run_does_not_claim_the_next_section() {
    check_harmful_faults(Scenario::generate(11542));
}

/// A known issue: the last requests of a run whose section was lost get the next run's.
#[test]
#[should_panic(expected = "has the section of another run")]
fn overlapping_faults_around_a_restart_keep_each_section() {
    check_harmful_faults(Scenario::generate(14693));
}

#[test]
fn retry_across_a_crash_is_cut_at_the_same_extra_key_frame() {
    for seed in [15611, 15891, 20942, 21279] {
        check_harmful_faults(Scenario::generate(seed));
    }
}

#[test]
fn audio_that_is_resumed_inside_its_published_parts_is_not_repeated() {
    check_harmful_faults(Scenario::generate(18286));
}

#[test]
fn late_request_of_the_previous_run_does_not_join_a_burst() {
    check_harmful_faults(Scenario::generate(10733));
}

/// A known issue: a long request is resumed in a segment that began after the last checkpoint.
#[test]
#[should_panic(expected = "is published after")]
fn long_request_that_is_resumed_across_a_crash_repeats_nothing() {
    check_harmful_faults(Scenario::generate(18064));
}
