//! The edge's parsers of paths, queries and ranges. They are private, so their source is included.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/roles/edge/src/range.rs"]
mod range;
#[path = "../../crates/roles/edge/src/refusal.rs"]
mod refusal;
#[path = "../../crates/roles/edge/src/route.rs"]
mod route;
#[path = "../../crates/roles/edge/src/rules.rs"]
mod rules;

libfuzzer_sys::fuzz_target!(|input: (u64, &str)| {
    let (body_length, text) = input;
    if let Some(route) = route::Route::parse(text) {
        route.find_token(text);
    }
    route::PlaylistQuery::parse(text);
    if let Some(range) = range::ByteRange::parse(text).and_then(|range| range.resolve(body_length))
    {
        assert!(range.start < range.end && range.end <= body_length);
    }
});
