//! HTTP/2 and HTTP/1.1 input, interleaved with responses, timeouts and draining.
#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| livetier_http::fuzzing::run_session_script(script));
