//! The gateway's parsers of an encoder's upload. Seed the corpus with any fragmented MP4 file.
#![no_main]

use livetier_cmaf::{Fragment, InitSection, Item, Splitter, shift_decode_time};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut splitter, mut init_section) = (Splitter::default(), None);
    for piece in input.chunks(input.len() % 251 + 1) {
        splitter.push_bytes(piece);
        while let Some(item) = splitter.poll_item().transpose() {
            match item {
                Ok(Item::Init(bytes)) => init_section = InitSection::parse(&bytes).ok(),
                Ok(Item::Fragment(bytes)) => {
                    let _ = shift_decode_time(&bytes, 1 << (input.len() % 64));
                    if let Some(init_section) = &init_section {
                        let _ = Fragment::parse(bytes, init_section)
                            .map(|fragment| fragment.duration_us());
                    }
                }
                Err(_) => return,
            }
        }
    }
});
