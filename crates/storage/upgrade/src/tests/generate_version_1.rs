//! Wrote `version_1.bin`, as a program that depends on the crates of release 0.1.0 and on `rand`.
//!
//! Usage: generate SEED STEP_COUNT > version_1.bin

use std::io::Write;

use livetier_sequencer::{Command, PartUpload, Sequencer, get_next_position};
use livetier_timeline::{Checksum, Epoch, Part, Position, TrackId};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{from_value, json};

/// Returns the first of `values` in most cases.
fn choose_value<T: Clone>(random: &mut StdRng, values: &[T]) -> T {
    let count = if random.random_bool(0.1) {
        values.len()
    } else {
        1
    };
    values[..count].choose(random).unwrap().clone()
}

fn create_command(random: &mut StdRng, sequencer: &Sequencer, step: u64) -> Command {
    let stream = choose_value(random, &["a", "b", ".c"]).to_string();
    let index = random.random_range(0..=step / 150 % 3) as u8;
    let track = choose_value(random, &[index, 7]).to_string();
    let current = sequencer.timeline().find_stream(&stream);
    let lease =
        current.and_then(|current| sequencer.get_writer_lease(current.epoch)?.writer.clone());
    let writer = choose_value(random, &[&lease.unwrap_or_default(), "w", "x", "/"]).to_string();
    let next = current.and_then(|current| get_next_position(current, TrackId(index)));
    let Position { msn, part } = next.unwrap_or_default();
    match random.random_range(0..1000) {
        0..2 => Command::DeleteStream { stream },
        2..4 => Command::EndStream { stream },
        4..40 => {
            let tracks = [("0", "audio"), ("1", "video"), (choose_value(random, &["2", "1"]), "video")].map(|(name, kind)| {
                let resolution = choose_value(random, &["4x3", "4X3", "0x3"]);
                json!({"name": name, "kind": kind, "bandwidth": 1, "codecs": "c", "resolution": resolution})
            });
            let (target_s, window_s) =
                (choose_value(random, &[1, 3, 0]), random.random_range(0..20));
            let definition = json!({"target_duration_s": target_s, "part_target_s": 0.6, "window_s": window_s, "tracks": tracks});
            Command::CreateStream {
                stream,
                definition: from_value(definition).unwrap(),
                epoch: Epoch(step),
            }
        }
        40..110 => Command::PutInit {
            stream,
            track,
            writer,
            bytes: vec![1; random.random_range(0..4)].into(),
        },
        110..125 => Command::Discontinuity {
            stream,
            request_id: Some(random.random_range(0..30)).filter(|id| *id < 20),
            writer: choose_value(random, &[None, Some("w".into()), Some(writer)]),
        },
        125..135 => {
            let [first, second] = [(); 2].map(|()| choose_value(random, &["p", "q", "r", "/"]));
            let weights = json!({first: random.random_range(0..3), "s": random.random_range(0..3)});
            let update = json!({"weights": weights, "duration_s": step % 9, "drain": [second], "undrain": [first]});
            Command::Steer(from_value(update).unwrap())
        }
        135..145 => Command::ResumeTrack {
            stream,
            track,
            msn: msn.saturating_sub(step % 3),
        },
        145..350 => Command::Tick {
            elapsed_ms: random.random_range(0..1500),
        },
        _ if step % 1000 > 950 => Command::Tick { elapsed_ms: 1000 },
        _ => {
            let positions = [
                (msn, part),
                (msn + 1, 0),
                (msn + 2, 0),
                (msn.saturating_sub(1), 0),
                (msn, part + 1),
            ];
            let (msn, part) = choose_value(random, &positions);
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
                date_us: choose_value(random, &[None, Some(77), Some(-1)]),
                decode_time_us: Some(step),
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

fn main() {
    let [seed, step_count] =
        [1, 2].map(|index| std::env::args().nth(index).unwrap().parse().unwrap());
    let (mut random, mut sequencer) = (StdRng::seed_from_u64(seed), Sequencer::default());
    let run_step = |step| {
        let command = create_command(&mut random, &sequencer, step);
        let is_accepted = sequencer.apply_command(&command, &mut Vec::new()).is_ok();
        let checksum = Checksum::compute(&postcard::to_vec(&sequencer).unwrap());
        (command, is_accepted, checksum.0[0])
    };
    let steps: Vec<_> = (0..step_count).map(run_step).collect();
    std::io::stdout()
        .write_all(&postcard::to_vec(&steps).unwrap())
        .unwrap();
}
