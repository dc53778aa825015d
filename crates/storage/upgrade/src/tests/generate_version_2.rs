//! Wrote `version_2.bin`, as a program that depends on the crates of release 0.2.0 and on `rand`, and
//! has that release's `crates/roles/origin/src/log/{state,version_1}.rs` as modules.
//!
//! Usage: generate SEED STEP_COUNT > version_2.bin

mod state;
mod version_1;

use std::io::Write;

use livetier_consensus::LogId;
use livetier_sequencer::{Command, PartUpload, Precondition, Sequencer, get_next_position};
use livetier_timeline::{Checksum, Epoch, Part, Position, TrackId};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, from_value, json};
use state::{Operation, Proposal, ReplicatedState};

/// Returns the first of `values` in most cases.
fn choose_value<T: Clone>(random: &mut StdRng, values: &[T]) -> T {
    let count = if random.random_bool(0.12) {
        values.len()
    } else {
        1
    };
    values[..count].choose(random).unwrap().clone()
}

fn create_track(random: &mut StdRng, index: u8) -> Value {
    let kinds =
        [["audio", "video"], ["video", "audio"], ["video", "audio"]][usize::from(index % 3)];
    json!({"name": index.to_string(), "kind": choose_value(random, &kinds), "codecs": choose_value(random, &["c", "d", "e", "/"]),
        "bandwidth": choose_value(random, &[1, 2, 3, 4, 0]), "resolution": choose_value(random, &["4x3", "4X3", "0x3"]),
        "roles": choose_value(random, &[json!([]), json!(["dub", "sign"])]), "video_range": choose_value(random, &[None, Some("pq")]),
        "captions": choose_value(random, &[json!([]), json!([{"instream_id": "CC4"}]), json!([{"instream_id": "CC5"}])])})
}

fn create_command(random: &mut StdRng, sequencer: &Sequencer, step: u64) -> Command {
    let stream = choose_value(random, &["a", "b", ".c"]).to_string();
    let index = (random.random_range(0..=step / 150 % 4) + step / 600) as u8 % 4;
    let track = choose_value(random, &[index, 7]).to_string();
    let current = sequencer.timeline().find_stream(&stream);
    let lease =
        current.and_then(|current| sequencer.get_writer_lease(current.epoch)?.writer.clone());
    let other_writer = format!("w{}", step % 23);
    let writer = choose_value(
        random,
        &[&lease.unwrap_or_default(), "w", &other_writer, "/"],
    )
    .to_string();
    let next = current.and_then(|current| get_next_position(current, TrackId(index)));
    let Position { msn, part } = next.unwrap_or_default();
    let other_msn = (msn + random.random_range(0..6)).saturating_sub(2);
    match random.random_range(0..2000) {
        0..2 => Command::DeleteStream { stream },
        2..4 => Command::EndStream { stream },
        4..60 => {
            let tracks =
                [0, 1, choose_value(random, &[2, 1])].map(|index| create_track(random, index));
            let definition = json!({"target_duration_s": choose_value(random, &[1, 3, 0]), "part_target_s": 0.6,
                "window_s": random.random_range(0..20), "segment_duration_us": choose_value(random, &[None, Some(900_000), Some(9)]), "tracks": tracks});
            Command::CreateStream {
                stream,
                definition: from_value(definition).unwrap(),
                epoch: Epoch(step),
            }
        }
        60..200 => {
            let writer = if step % 2000 > 1500 && step % 4 > 0 {
                other_writer
            } else {
                writer
            };
            Command::PutInit {
                stream,
                track,
                writer,
                bytes: vec![1; random.random_range(0..4)].into(),
            }
        }
        200..225 => Command::Discontinuity {
            stream,
            request_id: Some(random.random_range(0..30)).filter(|id| *id < 20),
            writer: choose_value(random, &[None, Some("w".into()), Some(writer)]),
            explicit_gaps: random.random_bool(0.2),
        },
        225..245 => {
            let [first, second] = [(); 2].map(|()| choose_value(random, &["p", "q", "r", "/"]));
            let weights = json!({first: random.random_range(0..3), "s": random.random_range(0..3)});
            let update = json!({"weights": weights, "duration_s": step % 2 * 9, "drain": [second], "undrain": [first]});
            Command::Steer {
                update: from_value(update).unwrap(),
                providers: ["t".into()].into(),
            }
        }
        245..265 => Command::ResumeTrack {
            stream,
            track,
            msn: other_msn,
        },
        265..295 => Command::InsertGaps {
            stream,
            track,
            next_msn: other_msn,
            writer,
        },
        295..296 => Command::ReportFullDisks,
        296..330 => Command::PutTrack {
            stream,
            description: from_value(create_track(random, index)).unwrap(),
            from_msn: random.random_bool(0.5).then_some(other_msn),
            writer,
        },
        330..340 => {
            let progress = current.and_then(|current| sequencer.get_progress(current.epoch));
            let end_date_us = progress
                .and_then(|progress| progress.end_date_us)
                .unwrap_or(0);
            Command::CheckEndDate {
                stream,
                end_date_us: end_date_us + step as i64 % 2,
            }
        }
        340..346 => Command::RecordDeletionTime {
            stream,
            time_us: step as i64,
        },
        346..650 => Command::Tick {
            elapsed_ms: random.random_range(0..1500),
        },
        _ if step % 1000 > 940 => Command::Tick { elapsed_ms: 1000 },
        _ => {
            let positions = [
                (msn, part),
                (msn + 1, 0),
                (msn + 2, 0),
                (msn.saturating_sub(1), 0),
                (msn, part + 1),
            ];
            let (msn, part) = choose_value(random, &positions);
            let decode_time_us = msn * 1_000_000 + step % 7 * 10_000;
            let upload = PartUpload {
                position: Position { msn, part },
                part: Part {
                    duration_us: choose_value(random, &[500_000, 600_000, 600_001, 1, 0]),
                    length: choose_value(random, &[9, 8, 0]),
                    checksum: Checksum([msn as u8; 16]),
                    independent: part == 0,
                    last: random.random_bool(0.4),
                },
                writer,
                date_us: choose_value(
                    random,
                    &[None, Some(77), Some(step as i64 * 900_000), Some(-1)],
                ),
                decode_time_us: choose_value(random, &[Some(decode_time_us), None, Some(step)])
                    .filter(|_| step % 3000 < 2200),
                received_at_us: step as i64 * 100_000,
            };
            Command::PutPart {
                stream,
                track,
                upload,
            }
        }
    }
}

fn create_operation(random: &mut StdRng, state: &ReplicatedState, step: u64) -> Operation {
    let sequencer = &state.sequencer;
    let count = choose_value(random, &[1, 2, 3]);
    let mut commands = Vec::from_iter((0..count).map(|_| create_command(random, sequencer, step)));
    let epochs = Vec::from_iter(sequencer.timeline().streams().map(|stream| stream.epoch));
    let precondition = Precondition {
        revision: sequencer
            .revision()
            .saturating_sub(choose_value(random, &[0, 3, 30, 300])),
        epoch: epochs
            .choose(random)
            .copied()
            .filter(|_| random.random_bool(0.1)),
        tolerates_one_change: random.random(),
    };
    match (random.random_range(0..2000), state.cluster) {
        _ if matches!(commands[0], Command::Tick { .. }) => Operation::Command(commands.remove(0)),
        (0, Some(cluster)) => Operation::RenewTimeline(cluster),
        (1, _) => Operation::RenewTimeline(livetier_wire::ClusterId(1)),
        (2..100, _) => Operation::Batch(precondition, commands),
        _ => Operation::Request {
            precondition,
            is_revision_stated: random.random(),
            commands,
        },
    }
}

fn main() {
    let [seed, step_count] =
        [1, 2].map(|index| std::env::args().nth(index).unwrap().parse().unwrap());
    let (mut random, mut state) = (StdRng::seed_from_u64(seed), ReplicatedState::default());
    let run_step = |index: u64| {
        let nonce = choose_value(&mut random, &[index, index, index, index - 1]);
        let proposal = Proposal {
            id: state.create_proposal_id(nonce),
            operation: create_operation(&mut random, &state, index),
        };
        let (term, payload) = (((index / 2500) << 32) + 1, proposal.encode());
        state
            .apply_entry(LogId { term, index }, &payload, &mut Vec::new())
            .unwrap();
        (
            term,
            payload,
            Checksum::compute(&state.to_snapshot().state).0[0],
        )
    };
    let steps: Vec<_> = (1..=step_count).map(run_step).collect();
    std::io::stdout()
        .write_all(&postcard::to_vec(&steps).unwrap())
        .unwrap();
}
