//! Compares codecs on the timeline of one stream: see `journal/format-version-3.md`.

use std::{hint::black_box, time::Instant};

use serde::Serialize;
use serde_json::{from_value, json};

macro_rules! build_timeline {
    ($release:ident, $header:expr) => {{
        use $release::*;
        let create_track = |index| json!({"name": format!("v{index}"), "kind": "video", "bandwidth": 1, "codecs": "avc1"});
        let tracks = Vec::from_iter((0..7).map(create_track));
        let definition = json!({"target_duration_s": 2, "part_target_s": 0.334, "tracks": tracks});
        let (epoch, mut timeline) = (Epoch(0xbe307d01ce45bdc3), Timeline::default());
        let (name, definition) = ("final".into(), from_value(definition).unwrap());
        timeline.apply_record(&Record::StreamCreated { epoch, name, definition }).unwrap();
        let mut records = Vec::new();
        for (index, track) in (0..21_600u64).flat_map(|index| (0..7).map(move |track| (index, track))) {
            let header = (index % 6 == 0).then(|| SegmentHeader {
                msn: index / 6,
                date_us: 1_799_000_000_000_000 + index as i64 * 333_333,
                init: Some(InitId(0xabcdef0123456789)),
                decode_time_us: Some(index * 333_333),
                ..from_value($header).unwrap()
            });
            let part = Part {
                duration_us: 333_333,
                length: 20_000 * (u32::from(track) + 1),
                checksum: Checksum::compute(&(index * 7 + u64::from(track)).to_le_bytes()),
                independent: index % 3 == 0,
                last: index % 6 == 5,
            };
            let change = TrackChange::PartAdded { index, header, part };
            let record = Record::TrackChanged { epoch, track: TrackId(track), change };
            timeline.apply_record(&record).unwrap();
            records.push(record);
        }
        (timeline, records)
    }};
}

macro_rules! measure_codec {
    ($name:expr, $release:ident, $input:expr, $encode:expr, $decode:expr) => {{
        let ((timeline, records), start) = (&$input, Instant::now());
        let snapshot = $encode(timeline).unwrap();
        let (encode_time, start) = (start.elapsed(), Instant::now());
        let decoded: $release::Timeline = $decode(&snapshot[..]).unwrap();
        let decode_time = start.elapsed();
        assert!(decoded == *timeline);
        let encoded = Vec::from_iter(records.iter().map(|record| $encode(record).unwrap()));
        let start = Instant::now();
        for bytes in &encoded {
            black_box::<$release::Record>($decode(&bytes[..]).unwrap());
        }
        println!(
            "{}: snapshot {} B, encode {encode_time:.1?}, decode {decode_time:.1?}; record {} B, decode {:?}",
            $name,
            snapshot.len(),
            encoded.iter().map(Vec::len).sum::<usize>() / encoded.len(),
            start.elapsed() / encoded.len() as u32,
        );
    }};
}

fn encode_with_ciborium(value: &impl Serialize) -> Option<Vec<u8>> {
    let mut output = Vec::new();
    ciborium::into_writer(value, &mut output)
        .ok()
        .map(|()| output)
}

fn encode_with_cbor4ii(value: &impl Serialize) -> Option<Vec<u8>> {
    cbor4ii::serde::to_vec(Vec::new(), value).ok()
}

fn main() {
    let header =
        json!({"msn": 0, "date_us": 0, "program_date_offset_us": 0, "discontinuity_sequence": 0});
    let old = build_timeline!(old, header.clone());
    let new = build_timeline!(new, json!({"m": 0, "d": 0}));
    for _ in 0..3 {
        measure_codec!("postcard", old, old, postcard::to_vec, postcard::from_bytes);
        measure_codec!(
            "rmp-serde, full names",
            old,
            old,
            rmp_serde::to_vec_named,
            rmp_serde::from_slice
        );
        measure_codec!(
            "rmp-serde",
            new,
            new,
            rmp_serde::to_vec_named,
            rmp_serde::from_slice
        );
        measure_codec!(
            "ciborium",
            new,
            new,
            encode_with_ciborium,
            ciborium::from_reader
        );
        measure_codec!(
            "cbor4ii",
            new,
            new,
            encode_with_cbor4ii,
            cbor4ii::serde::from_slice
        );
    }
}
