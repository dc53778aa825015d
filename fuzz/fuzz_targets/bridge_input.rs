//! The bridge's readers of RTMP and MPEG-TS, and the runs that it writes from their frames.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    livetier_bridge::fuzzing::read_rtmp(input);
    livetier_bridge::fuzzing::read_transport_stream(input);
});
