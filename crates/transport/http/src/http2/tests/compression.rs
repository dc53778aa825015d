//! Section numbers in this file refer to RFC 7541.

use proptest::prelude::*;

use crate::http2::encoder::Encoder;
use crate::http2::fields::{Field, Name};
use crate::http2::hpack::{CompressionError, Decoder};
use crate::http2::huffman;
use crate::session::Date;
use crate::{ResponseHead, StatusCode};

fn assert_decodes_to(decoder: &mut Decoder, block: &[u8], fields: &[(&str, &str)]) {
    let mut expected = fields.iter().map(|(name, value)| {
        Field::new(
            Name::classify(name.as_bytes()),
            name.len(),
            value.as_bytes(),
        )
    });
    decoder
        .decode_block(block, &mut Vec::new(), |field| {
            assert_eq!(Some(field), expected.next())
        })
        .unwrap();
    assert_eq!(expected.next(), None);
}

#[test]
fn requests_of_appendix_c4_decode() {
    let mut decoder = Decoder::default();
    let authority = (":authority", "www.example.com");
    let fields = [
        (":method", "GET"),
        (":scheme", "http"),
        (":path", "/"),
        authority,
        ("cache-control", "no-cache"),
    ];
    assert_decodes_to(
        &mut decoder,
        b"\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff",
        &fields[..4],
    );
    assert_decodes_to(
        &mut decoder,
        b"\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf",
        &fields,
    );
    assert_decodes_to(
        &mut decoder,
        b"\x82\x87\x85\xbf\x40\x88\x25\xa8\x49\xe9\x5b\xa9\x7d\x7f\
          \x89\x25\xa8\x49\xe9\x5b\xb8\xe8\xb4\xbf",
        &[
            (":method", "GET"),
            (":scheme", "https"),
            (":path", "/index.html"),
            authority,
            ("custom-key", "custom-value"),
        ],
    );
}

#[test]
fn invalid_blocks_are_rejected() {
    let cases: [(&str, &[u8]); 11] = [
        ("2.3.3 index after the table", b"\xbe"),
        ("4.2 size update after a field", b"\x82\x20"),
        ("4.4 entry larger than the table", b"\x21\x41\x01a\xbe"),
        ("5.1 truncated integer", b"\xff\x80"),
        ("5.1 oversized integer", b"\xff\xff\xff\xff\xff\xff\x01"),
        ("5.2 truncated string", b"\x01\x05abc"),
        ("5.2 padding of 11 bits", b"\x01\x82\x1f\xff"),
        ("5.2 padding with a zero", b"\x01\x81\x1e"),
        ("5.2 EOS symbol", b"\x01\x84\xff\xff\xff\xff"),
        ("6.1 index 0", b"\x80"),
        ("6.3 size above the setting", b"\x3f\xe2\x1f"),
    ];
    for (name, block) in cases {
        assert_eq!(
            Decoder::default().decode_block(block, &mut Vec::new(), |_| {}),
            Err(CompressionError),
            "{name}"
        );
    }
}

#[test]
fn repeated_response_needs_one_byte_for_each_shared_field() {
    let head = create_head(200, [("content-type", "a"), ("vary", "b")], None);
    let (mut encoder, mut block) = (Encoder::default(), Vec::new());
    encoder.encode_head(&head, &Date::default(), &mut Vec::new());
    encoder.encode_head(&head, &Date::default(), &mut block);
    assert_eq!(block, [8, 64, 63, 62].map(|index| 0x80 | index));
}

fn create_head<T: AsRef<str>>(
    status: u16,
    fields: impl IntoIterator<Item = (T, T)>,
    length: Option<u64>,
) -> ResponseHead {
    let headers = fields.into_iter().map(|(name, value)| {
        (
            name.as_ref().parse().unwrap(),
            value.as_ref().parse().unwrap(),
        )
    });
    ResponseHead::new(StatusCode::from_u16(status).unwrap(), headers, length)
}

fn generate_head() -> impl Strategy<Value = ResponseHead> {
    let name = prop::sample::select(&["content-type", "vary", "cache-control", "x-a"])
        .prop_map(String::from);
    let value = (0..9usize).prop_map(|count| "v".repeat(count.pow(3)));
    let status = prop::sample::select(&[200, 206, 503]);
    (
        status,
        prop::collection::vec((name, value), 0..5),
        any::<Option<u64>>(),
    )
        .prop_map(|(status, fields, length)| create_head(status, fields, length))
}

fn generate_fields() -> impl Strategy<Value = Vec<(String, String)>> {
    prop::collection::vec(
        (":path|range|cookie|date|x-[ab]", "[ab]?|[ -~]{0,1500}"),
        0..8,
    )
}

proptest! {
    #![proptest_config(crate::testing::build_proptest_config())]

    #[test]
    fn huffman_decoder_inverts_the_reference_encoder(
        text in prop_oneof![prop::collection::vec(any::<u8>(), 0..100), "[ -~]{0,100}".prop_map(String::into_bytes)],
    ) {
        let (mut encoded, mut buffer) = (Vec::new(), Vec::new());
        httlib_huffman::encode(&text, &mut encoded).unwrap();
        prop_assert_eq!(huffman::decode(&encoded, &mut buffer), Ok(text.as_slice()));
    }

    #[test]
    fn huffman_decoder_accepts_only_canonical_input(input in prop::collection::vec(prop_oneof![Just(0xff), any::<u8>()], 0..12)) {
        if let Ok(text) = huffman::decode(&input, &mut Vec::new()) {
            let mut encoded = Vec::new();
            httlib_huffman::encode(text, &mut encoded).unwrap();
            prop_assert_eq!(encoded, input);
        }
    }

    #[test]
    fn decoder_follows_the_reference_encoder_through_evictions(blocks in prop::collection::vec(generate_fields(), 1..8)) {
        let (mut encoder, mut decoder) = (loona_hpack::Encoder::new(), Decoder::default());
        for block in &blocks {
            let fields: Vec<_> = block.iter().map(|(name, value)| (name.as_str(), value.as_str())).collect();
            let encoded = encoder.encode(fields.iter().map(|(name, value)| (name.as_bytes(), value.as_bytes())));
            assert_decodes_to(&mut decoder, &encoded, &fields);
        }
    }

    #[test]
    fn reference_decoder_inverts_the_encoder_through_evictions_and_size_changes(
        responses in prop::collection::vec((generate_head(), 0..3u64, prop::option::weighted(0.01, 0..5000u32)), 1..200),
    ) {
        let (mut encoder, mut decoder) = (Encoder::default(), loona_hpack::Decoder::new());
        for (head, second, table_size) in responses {
            if let Some(size) = table_size {
                encoder.limit_table_size(size);
                decoder.set_max_allowed_table_size(size as usize);
            }
            let (date, mut block) = (Date { text: second.to_string(), second }, Vec::new());
            encoder.encode_head(&head, &date, &mut block);
            let mut expected = vec![(":status".into(), head.status().as_str().into())];
            expected.extend(head.headers().iter().map(|(name, value)| (name.as_str().into(), value.as_bytes().into())));
            expected.extend(head.content_length().map(|length| ("content-length".into(), length.to_string().into())));
            expected.push(("date".into(), date.text.into()));
            prop_assert_eq!(decoder.decode(&block).unwrap(), expected);
        }
    }
}
