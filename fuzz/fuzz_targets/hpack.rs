//! The HPACK decoder, against an independent one.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| livetier_http::fuzzing::compare_hpack_decoders(input));
