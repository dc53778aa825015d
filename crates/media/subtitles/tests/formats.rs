//! The clips are the initialization section and two segments of 2 s from Shaka Packager 3.4.2, with
//! `format=vtt+mp4` and `format=ttml+mp4`. Each segment has one cue, for its first 1.5 s.

use livetier_cmaf::{InitSection, is_text_section};
use livetier_subtitles::{TextInput, render_chunk, render_section, render_webvtt_file};
use livetier_timeline::{Cue, TextFormat};
use proptest::{prelude::*, test_runner::RngSeed};

const WVTT: &[u8] = include_bytes!("clips/wvtt.mp4");
const STPP: &[u8] = include_bytes!("clips/stpp.mp4");
const FILE: &str = "WEBVTT - News\n\nSTYLE\n::cue { color: yellow }\n\nNOTE a comment\n\n\
    1\n00:01.000 --> 00:02.500 line:90%\nGrüße & <i>more</i>\nSecond line\n\n\
    01:00:00.000 --> 01:00:01.000\nLater\n";

fn parse(body: impl AsRef<[u8]>) -> TextInput {
    TextInput::parse(body.as_ref(), None).unwrap()
}

fn describe_cues(cues: &[Cue]) -> Vec<(i64, i64, &str)> {
    let cues = cues.iter();
    Vec::from_iter(cues.map(|cue| (cue.start_us / 1000, cue.end_us / 1000, &*cue.text)))
}

fn render_file(input: &TextInput) -> String {
    let bytes = render_webvtt_file(input.definitions.as_bytes(), &input.cues, 0..i64::MAX);
    String::from_utf8(bytes.into()).unwrap()
}

fn parse_chunk(format: TextFormat, cues: &[Cue], range_ms: std::ops::Range<i64>) -> TextInput {
    let chunk = render_chunk(format, 0, cues, range_ms.start * 1000..range_ms.end * 1000);
    TextInput::parse(&chunk, Some(&render_section(format))).unwrap()
}

#[test]
fn webvtt_file_keeps_its_text_settings_and_styles() {
    assert_eq!(
        render_file(&parse(FILE)),
        "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:0\n\nSTYLE\n::cue { color: yellow }\n\n\
         00:00:01.000 --> 00:00:02.500 line:90%\nGrüße & <i>more</i>\nSecond line\n\n\
         01:00:00.000 --> 01:00:01.000\nLater\n\n"
    );
}

#[test]
fn file_as_editors_save_it_equals_the_clean_one() {
    for text in [
        format!("\u{feff}{FILE}"),
        format!("\u{feff}{}", FILE.replace('\n', "\r\n")),
        FILE.replace('\n', "\r"),
        FILE.replace("\n\n", "\n \t\n\n"),
        FILE.replace("\n\n", "\n \n"),
        FILE.replace('\n', "\r\r\n"),
        FILE.replace("\nSecond", "\n \nSecond"),
        FILE.replace("\nSecond", "\n\nSecond"),
        FILE.replace("\nLater", "\n \nLater"),
        FILE.replace("\nLater", "\n\nLater"),
        FILE.replace("\n\n1\n", "\n1\n"),
        FILE.replace("\n\n01", "\n\n2\n\n01"),
        FILE.replace("\n\n01", "\n\n\u{feff}WEBVTT\nKind: captions\n\n01"),
        FILE.replace(".000", ",000"),
        FILE.replace("line\n\n01", "line\n01"),
        format!("\n{}", FILE.trim_end()),
    ] {
        assert_eq!(parse(&text), parse(FILE), "{text:?}");
    }
}

#[test]
fn line_of_other_white_space_stays_in_its_cue() {
    let input = parse(
        "WEBVTT\n\n00:01.000 --> 00:02.000\nA\n\u{a0}\nNOTE B\n\n00:03.000 --> 00:04.000\n\u{3000}\nC\n",
    );
    assert_eq!(
        describe_cues(&input.cues),
        [
            (1000, 2000, "A\n\u{a0}\nNOTE B"),
            (3000, 4000, "\u{3000}\nC")
        ]
    );
}

#[test]
fn timestamp_map_moves_the_cues_and_their_timestamp_tags() {
    let input = parse(
        "WEBVTT\nLanguage: pt_BR\nX-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:00:00:01.000\n\n\
         00:01.000 --> 00:03.000\nOne <00:02.000>two\n",
    );
    assert!(input.has_mpeg2_times);
    assert_eq!(input.language.as_deref(), Some("pt-BR"));
    assert!(
        render_file(&input).ends_with("00:00:10.000 --> 00:00:12.000\nOne <00:00:11.000>two\n\n")
    );
}

#[test]
fn error_names_the_cause() {
    let video = include_bytes!("../../cmaf/demo/video-180p.mp4");
    let chunk = render_chunk(TextFormat::WebVtt, 0, &[], 0..1000);
    let broken_xml = [&STPP[..STPP.len() - 5], b"tx>\n\n"].concat();
    for (body, expected) in [
        (
            &b"1\n00:00:01,000 --> 00:00:02,000\nSRT\n"[..],
            "convert SRT",
        ),
        (
            b"WEBVTT\n\n00:01.000 --> 00:02.000\nGr\xfc\xdfe\n",
            "byte 34",
        ),
        (b"\xff\xfeW\0E\0B\0", "UTF-8"),
        (b"WEBVTT\n\n00:01 --> 00:02\nx\n", "line 3"),
        (b"WEBVTT\n\n00:01.000 -> 00:02.000\nx\n", "no -->"),
        (
            b"WEBVTT\n\n00:02.000 --> 00:01.000\nx\n",
            "ends before it starts",
        ),
        (b"WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:x\n", "MPEGTS:TICKS"),
        (&chunk, "no initialization section"),
        (&video[..], "not a supported subtitle format"),
        (&broken_xml, "IMSC document is invalid"),
        (&WVTT[..WVTT.len() - 3], "ends inside a box"),
    ] {
        let message = TextInput::parse(body, None).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn cmaf_webvtt_yields_its_cues_and_its_end() {
    let input = parse(WVTT);
    assert_eq!(
        describe_cues(&input.cues),
        [(0, 1500, "Cue at 0 s"), (2000, 3500, "Cue at 2 s")]
    );
    assert_eq!(
        (input.end_us, input.language.as_deref()),
        (Some(4_000_000), Some("eng"))
    );
    assert!(is_text_section(WVTT) && InitSection::parse(WVTT).is_err());
}

#[test]
fn chunk_has_a_sample_for_each_set_of_displayed_cues() {
    let cues = parse("WEBVTT\n\n00:01.000 --> 00:03.000\nA\n\n00:02.000 --> 00:05.000\nB\n").cues;
    let input = parse_chunk(TextFormat::WebVtt, &cues, 500..4000);
    assert_eq!(
        describe_cues(&input.cues),
        [
            (1000, 2000, "A"),
            (2000, 3000, "A"),
            (2000, 3000, "B"),
            (3000, 4000, "B")
        ]
    );
    assert_eq!(input.end_us, Some(4_000_000));
}

#[test]
fn payload_of_a_cmaf_cue_cannot_begin_another_cue() {
    let cue = Cue {
        end_us: 1_000_000,
        text: "A\r\n\r\n00:05.000 --> 00:06.000\nB".into(),
        ..Cue::default()
    };
    let input = parse(render_file(&parse_chunk(
        TextFormat::WebVtt,
        &[cue],
        0..1000,
    )));
    assert_eq!(
        describe_cues(&input.cues),
        [(0, 1000, "A\n00:05.000 --&gt; 00:06.000\nB")]
    );
}

#[test]
fn imsc_document_is_unchanged_unless_its_cue_is_moved() {
    let cues = parse(STPP).cues;
    assert_eq!(parse_chunk(TextFormat::Imsc, &cues, 0..6000).cues, cues);
    let moved = parse_chunk(
        TextFormat::Imsc,
        &[cues[1].clone().shift_time(250_000)],
        2000..6000,
    );
    let expected = (cues[1].text)
        .replace(":02.000", ":02.250")
        .replace(":03.500", ":03.750");
    assert_eq!(describe_cues(&moved.cues), [(2250, 4250, &*expected)]);
}

#[test]
fn only_the_absolute_times_of_an_imsc_document_are_moved() {
    let format_document = |times: [&str; 4]| {
        let [begin, end, later_begin, later_end] = times;
        format!(
            "<tt xmlns='http://www.w3.org/ns/ttml' xmlns:p='http://www.w3.org/ns/ttml#parameter' \
             p:tickRate='100' p:frameRate='25'><body><p begin = '{begin}' end=\"{end}\">\
             <span begin='1s'>x</span></p><p begin='{later_begin}' end='{later_end}'/></body></tt>"
        )
    };
    let cue = Cue {
        end_us: 9_000_000,
        text: format_document(["150t", "00:00:02:05", "2500ms", "0.1m"]).into(),
        ..Cue::default()
    };
    let moved = parse_chunk(TextFormat::Imsc, &[cue.shift_time(1_000_000)], 1000..2000);
    let expected = [
        "00:00:02.500",
        "00:00:03.200",
        "00:00:03.500",
        "00:00:07.000",
    ];
    assert_eq!(*moved.cues[0].text, format_document(expected));
}

#[test]
fn deeply_nested_document_is_refused() {
    let cue = Cue {
        end_us: 1000,
        text: format!("<tt>{}", "<p>".repeat(10_000)).into(),
        ..Cue::default()
    };
    let chunk = render_chunk(TextFormat::Imsc, 0, &[cue], 0..1000);
    assert!(TextInput::parse(&chunk, Some(&render_section(TextFormat::Imsc))).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

    #[test]
    fn accepted_input_is_rendered_as_valid_output(
        index in 0..3usize,
        edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut body = [WVTT, STPP, FILE.as_bytes()][index].to_vec();
        for (offset, byte) in edits {
            *offset.get_mut(&mut body) = byte;
        }
        if let Ok(input) = TextInput::parse(&body, None) {
            parse_chunk(input.format, &input.cues, 0..4000);
            if input.format == TextFormat::WebVtt {
                let displayed = input.cues.iter().filter(|cue| cue.end_us > 0 && cue.end_us - cue.start_us > 1000);
                prop_assert!(parse(render_file(&input)).cues.len() >= displayed.count());
            }
        }
    }
}
