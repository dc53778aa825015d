//! Parses the output of ffmpeg, and mutations of it.

use livetier_cmaf::{
    CmafError, Fragment, InitSection, Item, MediaFormat, Splitter, shift_decode_time,
};
use proptest::{prelude::*, test_runner::RngSeed};

const VIDEO: &[u8] = include_bytes!("../demo/video-180p.mp4");
const AUDIO: &[u8] = include_bytes!("../demo/audio.mp4");

fn parse_track(bytes: &[u8]) -> Result<(InitSection, Vec<Fragment>), CmafError> {
    let (mut init, mut fragments) = (Err(CmafError::MissingBox("moov")), Vec::new());
    for item in Splitter::split_bytes(bytes)? {
        match item {
            Item::Init(bytes) => init = InitSection::parse(&bytes),
            Item::Fragment(bytes) => fragments.push(Fragment::parse(bytes, &init.clone()?)?),
        }
    }
    Ok((init?, fragments))
}

#[test]
fn video_has_a_key_frame_in_every_sixth_fragment() {
    let (init, fragments) = parse_track(VIDEO).unwrap();
    assert_eq!(
        init.format,
        MediaFormat::Video {
            width: 320,
            height: 180
        }
    );
    assert!(init.codecs.starts_with("avc1.6400"), "{}", init.codecs);
    assert_eq!(fragments.len(), 24);
    for (index, fragment) in fragments.iter().enumerate() {
        assert_eq!(fragment.start_us, index as i64 * 1_000_000 / 3);
        assert_eq!(fragment.sample_count, 10);
        assert_eq!(
            [fragment.independent, fragment.starts_segment],
            [index % 6 == 0; 2]
        );
    }
}

#[test]
fn audio_durations_add_up_without_rounding_error() {
    let (init, fragments) = parse_track(AUDIO).unwrap();
    assert_eq!(
        (init.format, &*init.codecs),
        (MediaFormat::Audio { channels: 1 }, "mp4a.40.2")
    );
    assert_eq!((init.bitrate, init.language), (Some(24_000), None));
    assert_eq!(
        fragments.iter().map(Fragment::duration_us).sum::<i64>(),
        8_000_000
    );
}

#[test]
fn shifted_fragment_keeps_its_duration() {
    let (init, fragments) = parse_track(AUDIO).unwrap();
    let shifted = shift_decode_time(&fragments[0].bytes, 48_000 << 32).unwrap();
    let shifted = Fragment::parse(shifted.into(), &init).unwrap();
    assert_eq!(
        (shifted.start_us, shifted.duration_us()),
        (1_000_000 << 32, 341_333)
    );
}

#[test]
fn invalid_input_is_refused_with_its_cause() {
    let cases: [(&[u8], &str); 6] = [
        (b"#EXTM3U\n#EXT-X-VERSION", "not fragmented MP4"),
        (b"\0\0\0\0moof", "not fragmented MP4"),
        (b"\0\0\0\x08mdat", "mdat box is out of order"),
        (b"\0\x10\0\0moov", "limit of 262144"),
        (
            b"\0\0\0\x01moof\xff\xff\xff\xff\xff\xff\xff\xff",
            "limit of 16777216",
        ),
        (&VIDEO[..VIDEO.len() - 1], "ends inside"),
    ];
    for (input, expected) in cases {
        let message = parse_track(input).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

/// No player can find the samples of such a fragment once it is a file of its own.
#[test]
fn fragment_with_a_base_data_offset_is_refused() {
    let mut input = VIDEO.to_vec();
    let offset = input.windows(4).position(|kind| kind == b"tfhd").unwrap();
    input[offset + 7] |= 1;
    assert_eq!(parse_track(&input), Err(CmafError::AbsoluteOffsets));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn chunk_size_does_not_change_the_items(chunk_size in 1..3000usize) {
        let (mut splitter, mut items) = (Splitter::default(), Vec::new());
        for chunk in AUDIO.chunks(chunk_size) {
            splitter.push_bytes(chunk);
            while let Some(item) = splitter.poll_item()? {
                items.push(item);
            }
        }
        prop_assert_eq!(items, Splitter::split_bytes(AUDIO)?);
    }

    #[test]
    fn mutated_headers_give_an_error_or_valid_timing(
        input in prop::sample::select(vec![VIDEO, AUDIO]),
        mutations in prop::collection::vec((0..1100usize, prop_oneof![Just(0), Just(255), any::<u8>()]), 1..8),
    ) {
        let mut input = input.to_vec();
        for (offset, value) in mutations {
            input[offset] = value;
        }
        for fragment in parse_track(&input).map_or(Vec::new(), |(_, fragments)| fragments) {
            prop_assert!((1..=30_000_000).contains(&fragment.duration_us()));
            prop_assert_eq!(shift_decode_time(&fragment.bytes, 0)?, fragment.bytes);
        }
    }
}

#[test]
fn cut_fragment_keeps_its_sample_data_and_times() {
    let get_data = |fragment: &Fragment| {
        let offset = fragment.bytes.windows(4).position(|kind| kind == b"mdat");
        fragment.bytes.slice(offset.unwrap() + 4..)
    };
    for input in [VIDEO, AUDIO] {
        let (init, fragments) = parse_track(input).unwrap();
        for fragment in &fragments {
            let [head, tail] = [0..3, 3..fragment.samples.len()]
                .map(|indices| fragment.slice_samples(indices, &init).unwrap());
            assert_eq!(
                [head.start_us, head.end_us, tail.end_us],
                [fragment.start_us, tail.start_us, fragment.end_us]
            );
            assert_eq!(
                [get_data(&head), get_data(&tail)].concat(),
                get_data(fragment)
            );
            assert_eq!(
                [head.independent, tail.independent],
                [fragment.independent, !init.is_video()]
            );
            assert_eq!(
                [head.starts_segment, tail.starts_segment],
                [fragment.starts_segment, false]
            );
            assert_eq!(
                [&head.samples[..], &tail.samples].concat(),
                fragment.samples
            );
            assert_eq!(
                fragment.slice_time(tail.start_ticks..i64::MAX, &init),
                Ok(Some(tail.clone()))
            );
            assert_eq!(
                fragment.slice_time(tail.end_ticks()..i64::MAX, &init),
                Ok(None)
            );
            let joined = [&head.bytes[..], &tail.bytes].concat();
            assert_eq!(Fragment::parse_all(&joined, &init), Ok(vec![head, tail]));
        }
    }
}

#[test]
fn wrapped_32_bit_decode_time_is_widened() {
    let (init, fragments) = parse_track(AUDIO).unwrap();
    let mut narrow = fragments[1].bytes.to_vec();
    let find_type = |kind: &[u8]| {
        fragments[1]
            .bytes
            .windows(4)
            .position(|found| found == kind)
            .unwrap()
    };
    let sizes = [b"moof", b"traf", b"tfdt"].map(|kind| find_type(kind) - 4);
    for offset in sizes.into_iter().chain([find_type(b"trun") + 12]) {
        let field = narrow[offset..].first_chunk_mut().unwrap();
        *field = (u32::from_be_bytes(*field) - 4).to_be_bytes();
    }
    narrow.drain(find_type(b"tfdt") + 4..find_type(b"tfdt") + 8);
    let narrow = Fragment::parse(narrow.into(), &init).unwrap();
    let wrap_us = (1_000_000 << 32) / 48_000;
    assert_eq!(
        narrow
            .clone()
            .extend_wrapped_time(&init, wrap_us * 3 / 4)
            .unwrap(),
        narrow
    );
    assert_eq!(
        narrow.extend_wrapped_time(&init, wrap_us).unwrap().bytes,
        shift_decode_time(&fragments[1].bytes, 1 << 32).unwrap()
    );
}

#[test]
fn only_an_open_gop_has_leading_pictures() {
    for (file, expected) in [
        (&include_bytes!("clips/h264.mp4")[..], false),
        (include_bytes!("clips/h264-open-gop.mp4"), true),
    ] {
        let items = Splitter::split_bytes(file).unwrap().into_iter();
        let mut items = items.map(|(Item::Init(bytes) | Item::Fragment(bytes))| bytes);
        let init = InitSection::parse(&items.next().unwrap()).unwrap();
        let samples = items.flat_map(|bytes| Fragment::parse(bytes, &init).unwrap().samples);
        assert_eq!(
            livetier_cmaf::has_leading_pictures(&Vec::from_iter(samples)),
            expected
        );
    }
}
