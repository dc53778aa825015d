//! The fleet's playlist parsers. They are private, so their source is included.
#![no_main]
#![allow(dead_code, unused_imports)]

#[path = "../../crates/testing/fleet/src/playlist/mod.rs"]
mod playlist;
#[path = "../../crates/testing/fleet/src/site.rs"]
mod site;

libfuzzer_sys::fuzz_target!(|lines: &str| {
    // The resolver looks up the host of an absolute URI in the DNS, so inputs must have none.
    let has_scheme = lines
        .to_ascii_lowercase()
        .replace(['\t', '\r'], "")
        .contains("http");
    if has_scheme || lines.contains(['/', '\\']) {
        return;
    }
    let text = format!("#EXTM3U\n{lines}");
    let mut sites = site::Sites::default();
    let site = sites
        .intern_site(&"http://127.0.0.1/".parse().unwrap())
        .unwrap();
    let mut resolver = site::Resolver::new(&mut sites, &site, "/live/index.m3u8").unwrap();
    let _ = playlist::Multivariant::parse(&text, &mut resolver);
    if let Ok(playlist) = playlist::MediaPlaylist::parse(&text, &mut resolver) {
        playlist.get_last_position();
        playlist.get_segment(playlist.get_next_position().msn);
    }
});
