//! Reads fragments in the forms that encoders other than ffmpeg write.

use bytes::Bytes;
use livetier_cmaf::{CmafError, Fragment, FragmentReader, InitSection, Item, Splitter};
use proptest::{prelude::*, test_runner::RngSeed};

const AUDIO: &[u8] = include_bytes!("../demo/audio.mp4");
const H264: &[u8] = include_bytes!("clips/h264.mp4");
const SYNC: u32 = 0x0200_0000;
const NON_SYNC: u32 = 0x0101_0000;
const DEPENDS_ON_OTHERS: u32 = 0x0100_0000;
const BASE_IS_MOOF: u32 = 0x2_0000;

/// A `traf` box to write.
#[derive(Clone)]
struct TrackFragment {
    header_flags: u32,
    track_id: u32,
    /// Boxes between `tfhd` and `trun`.
    boxes: Vec<u8>,
    /// The duration, flags and data of the samples of each `trun` box.
    runs: Vec<Vec<(u32, u32, Bytes)>>,
    /// The composition offsets of the first samples of each run. Later samples have 0.
    composition_offsets: Vec<u32>,
}

impl TrackFragment {
    /// Has one run of `durations`, whose data is not a coded frame.
    fn new(decode_time: Option<i64>, durations: &[u32]) -> Self {
        let samples = durations
            .iter()
            .enumerate()
            .map(|(index, &duration)| (duration, SYNC, format!("{decode_time:?}/{index}").into()));
        let build_tfdt = |time: i64| build_box(b"tfdt", &[&[1, 0, 0, 0], &time.to_be_bytes()]);
        Self {
            header_flags: BASE_IS_MOOF,
            track_id: 1,
            boxes: decode_time.map_or(Vec::new(), build_tfdt),
            runs: vec![samples.collect()],
            composition_offsets: Vec::new(),
        }
    }

    fn concatenate_data(&self) -> Vec<u8> {
        let samples = self.runs.iter().flatten();
        samples.flat_map(|(_, _, data)| data.to_vec()).collect()
    }
}

fn build_box(kind: &[u8; 4], contents: &[&[u8]]) -> Vec<u8> {
    let content = contents.concat();
    [
        &(content.len() as u32 + 8).to_be_bytes(),
        kind,
        &content[..],
    ]
    .concat()
}

fn build_fragment(trafs: &[TrackFragment]) -> Bytes {
    let encode =
        |fields: &[u32]| Vec::from_iter(fields.iter().flat_map(|field| field.to_be_bytes()));
    let build_moof = |mut data_offset: u32| {
        let mut content = build_box(b"mfhd", &[&[0; 8]]);
        for (index, traf) in trafs.iter().enumerate() {
            let base_offset = data_offset * u32::from(index > 0 && traf.header_flags == 0);
            let mut children = build_box(b"tfhd", &[&encode(&[traf.header_flags, traf.track_id])]);
            children.extend(&traf.boxes);
            for run in &traf.runs {
                let has_offsets = !traf.composition_offsets.is_empty();
                let run_flags = if has_offsets { 0xf01 } else { 0x701 };
                let mut fields = vec![run_flags, run.len() as u32, data_offset - base_offset];
                let mut offsets = traf.composition_offsets.iter().copied();
                for (duration, flags, data) in run {
                    fields.extend([*duration, data.len() as u32, *flags]);
                    fields.extend(has_offsets.then(|| offsets.next().unwrap_or(0)));
                    data_offset += data.len() as u32;
                }
                children.extend(build_box(b"trun", &[&encode(&fields)]));
            }
            content.extend(build_box(b"traf", &[&children]));
        }
        build_box(b"moof", &[&content])
    };
    let data = Vec::from_iter(trafs.iter().flat_map(TrackFragment::concatenate_data));
    let moof = build_moof(build_moof(0).len() as u32 + 8);
    [moof, build_box(b"mdat", &[&data])].concat().into()
}

fn parse_init(file: &[u8]) -> InitSection {
    let Item::Init(bytes) = &Splitter::split_bytes(file).unwrap()[0] else {
        panic!("the file does not start with an initialization section");
    };
    InitSection::parse(bytes).unwrap()
}

/// Also checks that each result is what a later parse of its bytes gives.
fn read_fragments(
    reader: &mut FragmentReader,
    trafs: &[TrackFragment],
    init: &InitSection,
) -> Result<Vec<Fragment>, CmafError> {
    let fragments = reader.read_fragments(build_fragment(trafs), init)?;
    for fragment in &fragments {
        assert_eq!(
            &Fragment::parse(fragment.bytes.clone(), init).unwrap(),
            fragment
        );
    }
    let samples = fragments.iter().flat_map(|fragment| &fragment.samples);
    assert_eq!(
        Vec::from_iter(samples.flat_map(|sample| sample.data.to_vec())),
        Vec::from_iter(trafs.iter().flat_map(TrackFragment::concatenate_data))
    );
    Ok(fragments)
}

/// Returns the start and end of each fragment, in ticks of 48 kHz.
fn read_audio_times(
    reader: &mut FragmentReader,
    trafs: &[TrackFragment],
) -> Result<Vec<(i64, i64)>, CmafError> {
    let fragments = read_fragments(reader, trafs, &parse_init(AUDIO))?;
    Ok(Vec::from_iter(fragments.iter().map(|fragment| {
        (fragment.start_ticks, fragment.end_ticks())
    })))
}

fn list_key_frames(fragments: &[Fragment]) -> Vec<usize> {
    let samples = fragments.iter().flat_map(|fragment| &fragment.samples);
    let indices = samples
        .enumerate()
        .filter(|(_, sample)| sample.is_independent);
    indices.map(|(index, _)| index).collect()
}

/// Reads the samples of `file` as one fragment in which each has `flags`.
fn read_with_flags(file: &[u8], init: &InitSection, flags: u32) -> Vec<Fragment> {
    let fragments = Fragment::parse_all(file, init).unwrap().into_iter();
    let samples = fragments.flat_map(|fragment| fragment.samples);
    let mut traf = TrackFragment::new(Some(0), &[]);
    traf.runs[0].extend(samples.map(|sample| (sample.duration, flags, sample.data)));
    read_fragments(&mut FragmentReader::default(), &[traf], init).unwrap()
}

#[test]
fn conforming_fragments_keep_their_bytes() {
    for file in [
        AUDIO,
        H264,
        include_bytes!("clips/h264-open-gop.mp4"),
        include_bytes!("clips/hevc.mp4"),
    ] {
        let (init, mut reader) = (parse_init(file), FragmentReader::default());
        for fragment in Fragment::parse_all(file, &init).unwrap() {
            assert_eq!(
                reader.read_fragments(fragment.bytes.clone(), &init),
                Ok(vec![fragment])
            );
        }
    }
}

#[test]
fn every_track_fragment_and_run_is_kept() {
    let mut first = TrackFragment::new(Some(0), &[10, 10]);
    first.runs.extend([Vec::new(), first.runs[0].clone()]);
    for header_flags in [BASE_IS_MOOF, 0] {
        for (decode_time, expected) in [
            (Some(40), vec![(0, 50)]),
            (None, vec![(0, 50)]),
            (Some(90), vec![(0, 40), (90, 100)]),
        ] {
            let second = TrackFragment {
                header_flags,
                ..TrackFragment::new(decode_time, &[10])
            };
            let times = read_audio_times(&mut FragmentReader::default(), &[first.clone(), second]);
            assert_eq!(times, Ok(expected));
        }
    }
}

#[test]
fn track_fragments_that_overlap_or_differ_in_track_are_refused() {
    let first = TrackFragment::new(Some(0), &[10, 10]);
    let other_track = TrackFragment {
        track_id: 2,
        ..TrackFragment::new(Some(20), &[10])
    };
    for (second, expected) in [
        (first.clone(), "later traf box"),
        (other_track, "has 2 tracks"),
    ] {
        let trafs = [first.clone(), second];
        let error = read_audio_times(&mut FragmentReader::default(), &trafs).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert!(Fragment::parse(build_fragment(&trafs), &parse_init(AUDIO)).is_err());
    }
}

#[test]
fn chunk_without_a_decode_time_continues_the_previous_readable_one() {
    let reader = &mut FragmentReader::default();
    let untimed = [TrackFragment::new(None, &[10])];
    let missing = Err(CmafError::MissingBox("tfdt"));
    assert_eq!(read_audio_times(reader, &untimed), missing);
    read_audio_times(reader, &[TrackFragment::new(Some(500), &[10])]).unwrap();
    assert_eq!(read_audio_times(reader, &untimed), Ok(vec![(510, 520)]));
    assert_eq!(
        read_audio_times(reader, &[TrackFragment::new(None, &[])]),
        Ok(vec![])
    );
    assert_eq!(read_audio_times(reader, &untimed), Ok(vec![(520, 530)]));

    let unreadable = TrackFragment {
        header_flags: 1,
        ..untimed[0].clone()
    };
    read_audio_times(reader, &[unreadable]).unwrap_err();
    assert_eq!(read_audio_times(reader, &untimed), missing);
}

#[test]
fn smooth_streaming_time_becomes_a_decode_time() {
    let uuid = 0x6d1d9b05_42d5_44e6_80e2_141daff757b2_u128.to_be_bytes();
    let traf = TrackFragment {
        boxes: build_box(
            b"uuid",
            &[&uuid, &[1, 0, 0, 0], &700_u64.to_be_bytes(), &[0; 8]],
        ),
        ..TrackFragment::new(None, &[10])
    };
    assert_eq!(
        read_audio_times(&mut FragmentReader::default(), &[traf]),
        Ok(vec![(700, 710)])
    );
}

#[test]
fn negative_decode_times_are_removed_and_presentation_times_stay() {
    let (init, reader) = (parse_init(AUDIO), &mut FragmentReader::default());
    let traf = TrackFragment::new(Some(-2000), &[1024; 4]);
    let fragments = read_fragments(reader, &[traf], &init).unwrap();
    let times = fragments[0].samples.iter().map(|sample| {
        (
            sample.decode_time,
            sample.decode_time + i64::from(sample.composition_offset),
        )
    });
    assert_eq!(
        Vec::from_iter(times),
        [(0, -2000), (1, -976), (48, 48), (1072, 1072)]
    );
    assert_eq!(fragments[0].end_ticks(), 2096);
}

#[test]
#[ignore = "a first frame has no regular duration to compare with: see AC10 in docs/known-issues.md"]
fn pause_after_the_first_video_frame_is_a_hole() {
    let init = parse_init(H264);
    let traf = TrackFragment::new(Some(0), &[5 * init.timescale]);
    let fragments = read_fragments(&mut FragmentReader::default(), &[traf], &init).unwrap();
    assert!(fragments[0].duration_us() < 2_000_000);
}

#[test]
fn video_before_time_0_is_presented_at_time_0() {
    let (init, reader) = (parse_init(H264), &mut FragmentReader::default());
    let mut traf = TrackFragment::new(Some(-900), &[400; 4]);
    traf.composition_offsets = vec![400, 1200];
    let fragments = read_fragments(reader, &[traf], &init).unwrap();
    let times = (fragments[0].samples.iter())
        .map(|sample| sample.decode_time + i64::from(sample.composition_offset));
    assert_eq!(Vec::from_iter(times), [0, 700, 2, 300]);
}

#[test]
fn fragment_before_time_0_is_delayed_unless_it_is_over_1_s_early() {
    for (start_ticks, expected) in [
        (-1024, [Ok(vec![(0, 1)]), Ok(vec![(1, 1024)])]),
        (
            -96_000,
            [
                Err(CmafError::NegativeDecodeTime(-96_000)),
                Ok(vec![(0, 1024)]),
            ],
        ),
    ] {
        let reader = &mut FragmentReader::default();
        let times = [start_ticks, 0]
            .map(|ticks| read_audio_times(reader, &[TrackFragment::new(Some(ticks), &[1024])]));
        assert_eq!(times, expected);
    }
}

#[test]
fn overlap_of_whole_samples_is_removed_but_a_repetition_is_not() {
    for (start_ticks, expected_ticks) in [(3500, 3500), (2000, 4096), (0, 0)] {
        let reader = &mut FragmentReader::default();
        read_audio_times(reader, &[TrackFragment::new(Some(0), &[1024; 4])]).unwrap();
        let times = read_audio_times(reader, &[TrackFragment::new(Some(start_ticks), &[1024; 4])]);
        assert_eq!(times, Ok(vec![(expected_ticks, start_ticks + 4096)]));
    }
}

#[test]
fn delay_is_carried_into_the_next_fragment_only_if_the_order_needs_it() {
    for (start_ticks, expected) in [
        (2048, [(2048, 3072), (3072, 4096), (4096, 5120)]),
        (0, [(4096, 4097), (4097, 4098), (4098, 4099)]),
    ] {
        let reader = &mut FragmentReader::default();
        read_audio_times(reader, &[TrackFragment::new(Some(1024), &[3072])]).unwrap();
        let times = [Some(start_ticks), None, None]
            .map(|time| read_audio_times(reader, &[TrackFragment::new(time, &[1024])]).unwrap()[0]);
        assert_eq!(times, expected);
    }
}

#[test]
fn sections_that_differ_only_in_times_are_equivalent() {
    let change_byte = |kind: &[u8], offset: usize| {
        let mut file = H264.to_vec();
        file[H264.windows(4).position(|found| found == kind).unwrap() + offset] ^= 1;
        parse_init(&file).is_equivalent(&parse_init(H264))
    };
    let (creation_time, timescale, parameter_set) = ((b"mdhd", 11), (b"mdhd", 19), (b"avcC", 20));
    let results =
        [creation_time, timescale, parameter_set].map(|(kind, offset)| change_byte(kind, offset));
    assert_eq!(results, [true, false, false]);
    let (unset_default_duration, default_flags) =
        (change_byte(b"trex", 19), change_byte(b"trex", 25));
    assert_eq!((unset_default_duration, default_flags), (true, false));
}

#[test]
fn lengthened_sample_becomes_a_hole_unless_all_are_long() {
    for (durations, expected) in [
        (&[1024, 96_000, 1024][..], vec![(0, 2048), (97_024, 98_048)]),
        (&[96_000, 1024], vec![(0, 1024), (96_000, 97_024)]),
        (&[4_800_000], vec![(0, 960)]),
        (&[1024, 6144], vec![(0, 7168)]),
        (&[48, 48, 15_360, 48], vec![(0, 15_504)]),
        (&[1024, 15_360, 1024], vec![(0, 2048), (16_384, 17_408)]),
        (&[96_000, 96_000], vec![(0, 192_000)]),
    ] {
        let trafs = [TrackFragment::new(Some(0), durations)];
        assert_eq!(
            read_audio_times(&mut FragmentReader::default(), &trafs),
            Ok(expected)
        );
    }
    let reader = &mut FragmentReader::with_sample_duration(1024);
    let trafs = [TrackFragment::new(Some(0), &[96_000])];
    assert_eq!(read_audio_times(reader, &trafs), Ok(vec![(0, 1024)]));
}

/// Reads fragments that follow each other from time 0. Each sample has its flags, duration and composition offset.
/// Returns the decode time, presentation time and duration of each sample. The unit is 1/30 s.
fn read_video_times(fragments: &[&[(u32, u32, u32)]]) -> Vec<[i64; 3]> {
    let init = parse_init(H264);
    let frame_ticks = init.timescale / 30;
    let (mut trafs, mut start_ticks) = (Vec::new(), 0);
    for samples in fragments {
        let durations = Vec::from_iter(samples.iter().map(|sample| sample.1 * frame_ticks));
        let mut traf = TrackFragment::new(Some(start_ticks), &durations);
        for (entry, &(flags, _, offset)) in traf.runs[0].iter_mut().zip(*samples) {
            entry.1 = flags;
            traf.composition_offsets.push(offset * frame_ticks);
        }
        start_ticks += i64::from(durations.iter().sum::<u32>());
        trafs.push(traf);
    }
    let reader = &mut FragmentReader::with_sample_duration(frame_ticks);
    let mut samples = Vec::new();
    for traf in &trafs {
        let bytes = build_fragment(std::slice::from_ref(traf));
        let fragments = reader.read_fragments(bytes, &init).unwrap();
        samples.extend(fragments.into_iter().flat_map(|fragment| fragment.samples));
    }
    let mut data = Vec::from_iter(samples.iter().map(|sample| &sample.data));
    data.dedup();
    let entries = trafs.iter().flat_map(|traf| &traf.runs[0]);
    assert_eq!(data, Vec::from_iter(entries.map(|entry| &entry.2)));
    Vec::from_iter(samples.iter().map(|sample| {
        let presentation_time = sample.decode_time + i64::from(sample.composition_offset);
        [
            sample.decode_time,
            presentation_time,
            sample.duration.into(),
        ]
        .map(|ticks| ticks / i64::from(frame_ticks))
    }))
}

#[test]
fn key_frame_presented_after_a_hole_is_decoded_after_it_and_keeps_its_presentation_time() {
    assert_eq!(read_video_times(&[&[(SYNC, 121, 120)]]), [[120, 120, 1]]);
    assert_eq!(
        read_video_times(&[&[(SYNC, 1, 120), (NON_SYNC, 121, 122)], &[(NON_SYNC, 1, 0)]]),
        [[120, 120, 1], [121, 123, 1], [122, 122, 1]]
    );
}

#[test]
fn frames_that_are_presented_before_a_hole_keep_their_times() {
    for flags in [SYNC, NON_SYNC] {
        assert_eq!(read_video_times(&[&[(flags, 121, 0)]]), [[0, 0, 1]]);
        assert_eq!(
            read_video_times(&[&[(flags, 121, 0)], &[(SYNC, 1, 0)]]),
            [[0, 0, 1], [121, 121, 1]]
        );
        assert_eq!(
            read_video_times(&[&[(flags, 1, 0), (NON_SYNC, 121, 0)], &[(NON_SYNC, 1, 0)]]),
            [[0, 0, 1], [1, 1, 1], [122, 122, 1]]
        );
    }
    // Without their key frame, nothing can be decoded after the hole.
    assert_eq!(
        read_video_times(&[&[(NON_SYNC, 121, 120)], &[(NON_SYNC, 1, 0)]]),
        [[0, 120, 1], [121, 121, 1]]
    );
}

#[test]
fn key_frame_before_a_hole_is_repeated_for_the_rest_of_its_gop() {
    let (key, next) = ((SYNC, 121, 2), (NON_SYNC, 1, 2));
    let expected = [[0, 2, 1], [120, 122, 1], [121, 123, 1]];
    assert_eq!(read_video_times(&[&[key], &[next]]), expected);
    assert_eq!(read_video_times(&[&[key, next]]), expected);
    assert_eq!(
        read_video_times(&[&[(SYNC, 1, 0), (NON_SYNC, 121, 122)], &[(NON_SYNC, 1, 0)]]),
        [[0, 0, 1], [120, 120, 1], [121, 123, 1], [122, 122, 1]]
    );
}

#[test]
fn coded_frames_decide_independence_whatever_the_flags_say() {
    for (file, expected) in [
        (H264, &[0, 10, 20][..]),
        (include_bytes!("clips/h264-intra-refresh.mp4"), &[0]),
        (include_bytes!("clips/av1.mp4"), &[0, 10, 20]),
        (include_bytes!("clips/vp9.mp4"), &[0, 10, 20]),
    ] {
        let init = parse_init(file);
        for flags in [0, SYNC, NON_SYNC, DEPENDS_ON_OTHERS] {
            let fragments = read_with_flags(file, &init, flags);
            assert_eq!(
                list_key_frames(&fragments),
                expected,
                "{} {flags:#x}",
                init.codecs
            );
            // The samples are unreadable with another codec's section, so the written flags decide.
            if init.codecs.starts_with("av01") {
                let declared = Fragment::parse_all(&fragments[0].bytes, &parse_init(H264));
                assert_eq!(list_key_frames(&declared.unwrap()), expected);
            }
        }
    }
}

#[test]
fn open_gop_starts_are_independent_without_flags() {
    for file in [
        &include_bytes!("clips/h264-open-gop.mp4")[..],
        include_bytes!("clips/hevc.mp4"),
    ] {
        let init = parse_init(file);
        let declared = list_key_frames(&Fragment::parse_all(file, &init).unwrap());
        assert_eq!(declared.len(), 3, "{}", init.codecs);
        assert_eq!(list_key_frames(&read_with_flags(file, &init, 0)), declared);
    }
}

#[test]
fn key_frame_without_any_parameter_sets_is_not_independent() {
    let mut file = H264.to_vec();
    let config_offset = file.windows(4).position(|kind| kind == b"avcC").unwrap() + 4;
    file[config_offset + 5] = 0xe0;
    assert_eq!(
        list_key_frames(&read_with_flags(&file, &parse_init(&file), SYNC)),
        []
    );
}

#[test]
fn every_source_of_flags_counts_for_an_unreadable_frame() {
    let mut traf = TrackFragment::new(Some(0), &[10; 6]);
    for (sample, flags) in traf.runs[0]
        .iter_mut()
        .zip([SYNC, DEPENDS_ON_OTHERS, 0x1_0000, 0, 0, 0])
    {
        sample.1 = flags;
    }
    traf.boxes
        .extend(build_box(b"sdtp", &[&[0; 4], &[0, 0, 0, 0x10, 0x20, 0]]));
    let fragments = read_fragments(&mut FragmentReader::default(), &[traf], &parse_init(H264));
    assert_eq!(list_key_frames(&fragments.unwrap()), [0, 4, 5]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn mutated_fragment_gives_an_error_or_fragments_that_read_back(
        file in prop::sample::select(vec![
            AUDIO,
            H264,
            include_bytes!("clips/h264-open-gop.mp4"),
            include_bytes!("clips/hevc.mp4"),
            include_bytes!("clips/av1.mp4"),
            include_bytes!("clips/vp9.mp4"),
        ]),
        mutations in prop::collection::vec((0..300usize, prop_oneof![Just(0), Just(255), any::<u8>()]), 1..6),
    ) {
        let init = parse_init(file);
        let mut bytes = Fragment::parse_all(file, &init)?[0].bytes.to_vec();
        for (offset, value) in mutations {
            let index = offset % bytes.len();
            bytes[index] = value;
        }
        for fragment in FragmentReader::default().read_fragments(bytes.into(), &init).unwrap_or_default() {
            prop_assert!(fragment.start_ticks >= 0);
            prop_assert_eq!(Fragment::parse(fragment.bytes.clone(), &init)?, fragment);
        }
    }
}

#[test]
fn type_box_of_a_chunk_starts_no_segment() {
    let (init, fragment) = (
        parse_init(AUDIO),
        build_fragment(&[TrackFragment::new(Some(0), &[1024])]),
    );
    let starts_segment = |brands: &[u8]| {
        let styp = build_box(b"styp", &[&brands[..4], &[0; 4], brands]);
        let bytes = [&styp[..], &fragment].concat().into();
        Fragment::parse(bytes, &init).unwrap().starts_segment
    };
    let brands: [&[u8]; 5] = [b"msdh", b"cmfs", b"cmflcmffcmfs", b"cmfl", b"cmffcmfl"];
    assert_eq!(brands.map(starts_segment), [true, true, true, false, false]);
}

/// Reads audio whose frames start at `times`, in requests of 96 frames. With `is_lengthened`, each frame
/// lasts until the next. Returns the time of each of those frames, and the time at which a browser plays it.
fn play_audio(times: &[i64], fragment_frames: usize, is_lengthened: bool) -> Vec<(i64, i64)> {
    let (init, mut frames, mut played_ticks) = (parse_init(AUDIO), Vec::new(), times[0]);
    let spans = Vec::from_iter(
        times
            .array_windows()
            .map(|&[start, next]| match is_lengthened {
                true => (start, (next - start) as u32),
                false => (start, 1024),
            }),
    );
    for request in spans.chunks(96) {
        let mut reader = FragmentReader::default();
        let contiguous = request.chunk_by(|span, next| span.0 + i64::from(span.1) == next.0);
        for spans in contiguous.flat_map(|spans| spans.chunks(fragment_frames)) {
            let durations = Vec::from_iter(spans.iter().map(|span| span.1));
            let bytes = build_fragment(&[TrackFragment::new(Some(spans[0].0), &durations)]);
            let fragments = reader.read_fragments(bytes, &init).unwrap();
            for sample in fragments.iter().flat_map(|fragment| &fragment.samples) {
                if sample.data.starts_with(b"Some") {
                    frames.push((sample.decode_time, played_ticks));
                }
                played_ticks += 1024;
            }
        }
    }
    assert!(
        frames
            .iter()
            .map(|frame| frame.0)
            .eq(spans.iter().map(|span| span.0))
    );
    frames
}

#[test]
fn short_audio_dropouts_are_filled_so_that_the_sound_keeps_its_time() {
    for (missing_ticks, fragment_frames, is_lengthened) in [
        (300, 16, true),
        (1024, 16, true),
        (1500, 1, true),
        (4800, 16, true),
        (700, 16, false),
        (3000, 1, false),
    ] {
        let times = Vec::from_iter(
            (0..4000).map(|index| 777 + index * 1024 + (index + 6) / 48 * missing_ticks),
        );
        for (time, played) in play_audio(&times, fragment_frames, is_lengthened) {
            assert!(
                (time - played).abs() <= 1024,
                "{missing_ticks}: {time} is played at {played}"
            );
        }
    }
}

#[test]
fn complete_audio_with_jitter_gets_no_silence() {
    let mut state = 1_i64;
    let times = Vec::from_iter((0..20_000).map(|index| {
        state = state * 48_271 % 2_147_483_647;
        index * 1024 + state % 960
    }));
    for fragment_frames in [1, 16] {
        let frames = play_audio(&times, fragment_frames, true);
        assert_eq!(
            frames.last().unwrap().1,
            times[0] + 1024 * (frames.len() as i64 - 1)
        );
    }
}
