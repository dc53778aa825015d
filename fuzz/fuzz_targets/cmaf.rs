//! The gateway's parsers of an encoder's upload. Seed the corpus with `crates/media/*/tests/clips`.
#![no_main]

use livetier_cmaf::{
    Fragment, FragmentReader, InitSection, Item, Splice, Splitter, shift_decode_time,
};
use livetier_subtitles::{TextInput, render_chunk, render_section, render_webvtt_file};
use livetier_timeline::TextFormat;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(text) = TextInput::parse(input, None) {
        check_subtitles(text);
    }
    let _ = Splice::parse(input);
    let (mut splitter, mut init_section) = (Splitter::default(), None);
    let mut reader = FragmentReader::default();
    for piece in input.chunks(input.len() % 251 + 1) {
        splitter.push_bytes(piece);
        while let Some(item) = splitter.poll_item().transpose() {
            match item {
                Ok(Item::Init(bytes)) => init_section = InitSection::parse(&bytes).ok(),
                Ok(Item::Fragment(bytes)) => {
                    let _ = shift_decode_time(&bytes, 1 << (input.len() % 64));
                    if let Some(init) = &init_section {
                        let _ = Fragment::parse(bytes.clone(), init);
                        for fragment in reader.read_fragments(bytes, init).unwrap_or_default() {
                            check_fragment(&fragment, init, input.len());
                        }
                    }
                }
                Err(_) => return,
            }
        }
    }
});

/// What an edge renders from accepted cues is valid, also after a delay.
fn check_subtitles(input: TextInput) {
    let cues = Vec::from_iter(input.cues.into_iter().map(|cue| cue.shift_time(1000)));
    let start_us = cues.first().map_or(0, |cue| cue.start_us).clamp(0, 1 << 55);
    let range_us = start_us..start_us + 2_000_000;
    let chunk = render_chunk(input.format, 0, &cues, range_us.clone());
    let parsed = TextInput::parse(&chunk, Some(&render_section(input.format)));
    // A delay can lengthen the times in a cue beyond its size limit.
    if cues.iter().all(|cue| cue.count_bytes() < 4096) {
        assert_eq!(parsed.unwrap().end_us, Some(range_us.end));
    }
    if input.format == TextFormat::WebVtt {
        let file = render_webvtt_file(input.definitions.as_bytes(), &cues, range_us);
        assert!(TextInput::parse(&file, None).map_or(0, |file| file.cues.len()) <= cues.len());
    }
}

/// The samples after a cut keep their data and their encryption data.
fn check_fragment(fragment: &Fragment, init: &InitSection, seed: usize) {
    fragment.find_captions(init);
    let _ = init.read_event_samples(&fragment.bytes);
    for event in fragment.iter_events(init).flatten() {
        let _ = Splice::parse(&event.data);
    }
    let _ = (fragment.clone()).shift_time(init, seed as i64 * 1_000_003);
    if let Some(encryption) = &init.encryption {
        fragment.find_key(encryption);
    }
    let indices = seed % fragment.samples.len()..fragment.samples.len();
    let samples = &fragment.samples[indices.clone()];
    if init.convert_to_us(fragment.end_ticks()) > init.convert_to_us(samples[0].decode_time) {
        assert_eq!(
            fragment.slice_samples(indices, init).unwrap().samples,
            samples
        );
    }
}
