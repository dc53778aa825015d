//! Reads `emsg` boxes and SCTE-35 messages.

use base64::prelude::{BASE64_STANDARD, Engine};
use livetier_cmaf::{
    CmafError, EventMessage, Fragment, FragmentReader, InitSection, SCTE35_SCHEME, Splice,
    SpliceError,
};

const VIDEO: &[u8] = include_bytes!("../demo/video-180p.mp4");
const SPLICE_INSERT: &str = "/DAvAAAAAAAA///wFAVIAACPf+/+c2nALv4AUsz1AAAAAAAKAAhDVUVJAAABNWLbowo=";

fn parse_splice(text: &str) -> Result<Splice, SpliceError> {
    Splice::parse(&BASE64_STANDARD.decode(text).unwrap())
}

/// Returns the fragment that starts at 2 s, after an `emsg` box with `fields`.
fn prepend_emsg(fields: &[&[u8]]) -> (Fragment, InitSection) {
    let (init, content) = (InitSection::parse(VIDEO).unwrap(), fields.concat());
    let fragment = &Fragment::parse_all(VIDEO, &init).unwrap()[6];
    let size = (content.len() as u32 + 8).to_be_bytes();
    let bytes = [&size[..], b"emsg", &content, &fragment.bytes].concat();
    (Fragment::parse(bytes.into(), &init).unwrap(), init)
}

fn encode_fields(fields: &[u32]) -> Vec<u8> {
    Vec::from_iter(fields.iter().flat_map(|field| field.to_be_bytes()))
}

#[test]
fn both_versions_of_emsg_give_a_time_that_follows_a_shift() {
    let names = format!("{SCTE35_SCHEME}\0one\0");
    let relative = encode_fields(&[1000, 3000, 1500, 7]);
    let absolute = encode_fields(&[1 << 24, 1000, 0, 5000, 1500, 7]);
    for fields in [
        &[&[0; 4][..], names.as_bytes(), &relative, b"data"][..],
        &[&absolute, names.as_bytes(), b"data"],
    ] {
        let (fragment, init) = prepend_emsg(fields);
        let shifted = fragment.clone().shift_time(&init, 4_000_000).unwrap();
        let first_piece = fragment.slice_samples(0..1, &init).unwrap();
        for (fragment, time_us) in [(first_piece, 5_000_000), (shifted, 9_000_000)] {
            let expected = EventMessage {
                scheme: SCTE35_SCHEME.into(),
                value: "one".into(),
                time_us,
                duration_us: Some(1_500_000),
                data: "data".into(),
            };
            assert_eq!(Vec::from_iter(fragment.iter_events(&init)), [Ok(expected)]);
        }
    }
}

#[test]
fn reader_gives_a_relative_emsg_its_absolute_time() {
    let relative = encode_fields(&[1, 3, 2, 7]);
    let (first, init) = prepend_emsg(&[&[0; 4], b"scheme\0one\0", &relative, b"data"]);
    let [plain_first, fragment] = &Fragment::parse_all(VIDEO, &init).unwrap()[6..8] else {
        unreachable!();
    };
    assert!(plain_first.starts_segment && !fragment.starts_segment);
    let emsg = &first.bytes[..first.bytes.len() - plain_first.bytes.len()];
    for (has_segment_start, start_us) in [(true, 2_000_000), (false, 2_333_000)] {
        let mut reader = FragmentReader::default();
        if has_segment_start {
            reader
                .read_fragments(plain_first.bytes.clone(), &init)
                .unwrap();
        }
        let bytes = [emsg, &fragment.bytes].concat().into();
        let output = reader.read_fragments(bytes, &init).unwrap().remove(0);
        assert_eq!(output.bytes[4..9], *b"emsg\x01");
        assert_eq!(output.samples, fragment.samples);
        let expected = EventMessage {
            scheme: "scheme".into(),
            value: "one".into(),
            time_us: start_us + 3_000_000,
            duration_us: Some(2_000_000),
            data: "data".into(),
        };
        assert_eq!(Vec::from_iter(output.iter_events(&init)), [Ok(expected)]);
    }
}

#[test]
fn invalid_emsg_is_an_error_of_that_box_alone() {
    for (fields, names) in [
        ([1 << 24, 0, 0, 0, 0, 0], &b"a\0\0"[..]),
        ([1 << 24, 1, u32::MAX, 0, 0, 0], b"a\0\0"),
        ([2 << 24, 1, 0, 0, 0, 0], b"a\0\0"),
        ([1 << 24, 1, 0, 0, 0, 0], b"a"),
        ([1 << 24, 1, 0, 0, 0, 0], b"\xff\0\0"),
    ] {
        let (fragment, init) = prepend_emsg(&[&encode_fields(&fields), names]);
        let events = Vec::from_iter(fragment.iter_events(&init));
        assert_eq!(events, [Err(CmafError::InvalidEventBox("emsg"))]);
    }
}

#[test]
fn splice_insert_and_time_signal_start_and_end_breaks() {
    let create_start = |event_id, duration_us| Splice::Out {
        event_id,
        duration_us: Some(duration_us),
    };
    for (text, expected) in [
        (SPLICE_INSERT, create_start(0x4800_008f, 60_293_566)),
        (
            "/DAgAAAAAAAAAP/wDwUAAAABf//+AA27oAABAAAAANwB3tE=",
            create_start(1, 10_000_000),
        ),
        (
            "/DA0AAAAAAAA///wBQb+cr0AUAAeAhxDVUVJSAAAjn/PAAGlmbAICAAAAAAsoKGKNAIAmsnRfg==",
            create_start(0x4800_008e, 307_000_000),
        ),
        (
            "/DAvAAAAAAAA///wBQb+dGKQoAAZAhdDVUVJSAAAjn+fCAgAAAAALKChijUCAKnMZ1g=",
            Splice::In {
                event_id: 0x4800_008e,
            },
        ),
        ("/DARAAAAAAAAAP/wAAAAAHpPv/8=", Splice::Heartbeat),
    ] {
        assert_eq!(parse_splice(text), Ok(expected), "{text}");
    }
}

#[test]
fn error_names_the_defect_of_a_message() {
    for (text, expected) in [
        (SPLICE_INSERT.replace("/DAv", "ADAv"), SpliceError::TableId),
        (SPLICE_INSERT[..40].into(), SpliceError::Length(30)),
        (SPLICE_INSERT.replace("Usz", "Usy"), SpliceError::Checksum),
    ] {
        assert_eq!(parse_splice(&text), Err(expected));
    }
}
