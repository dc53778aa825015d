//! Writes samples as a CMAF chunk. The output depends on nothing but the arguments.

use bytes::{BufMut, Bytes};

use crate::{
    CmafError, Fragment, InitSection, Result, Sample,
    boxes::{find_box, iterate_boxes},
    encryption::collect_pssh_boxes,
    fragment::read_sequence_number,
    movie_fragment::{DEFAULT_BASE_IS_MOOF, SAMPLE_DESCRIPTION_INDEX_PRESENT},
    sample_encryption::build_encryption_boxes,
};

/// Version 1, with a data offset and all four fields of each sample.
const TRUN_VERSION_AND_FLAGS: u32 = 0x0100_0f01;
const BOX_HEADER_BYTES: usize = 8;

/// Returns a fragment of `samples`, which come from the fragment `source`, are contiguous and have
/// one sample description. With `has_prefix`, it starts with the boxes before the `moof` of `source`.
pub(crate) fn write_fragment(
    source: &[u8],
    has_prefix: bool,
    track_id: u32,
    samples: &[Sample],
    init: &InitSection,
) -> Result<Fragment> {
    if samples.is_empty() {
        return Err(CmafError::OutOfRange("a fragment's sample count"));
    }
    let mut output = Vec::new();
    let prefix = iterate_boxes(source).take_while(|(kind, _)| has_prefix && kind != b"moof");
    // An index holds the sizes of the source.
    for (kind, content) in prefix.filter(|(kind, _)| !matches!(kind, b"sidx" | b"ssix")) {
        output.extend(build_box(&kind, &[content]));
    }
    let sequence_number = read_sequence_number(source);
    // A viewer can start at any piece of `source`, so each needs its `pssh` boxes.
    let pssh = match init.encryption {
        Some(_) => collect_pssh_boxes(find_box(source, "moof")?)?,
        None => Bytes::new(),
    };
    let build_at = |offset| build_moof(sequence_number, track_id, samples, &pssh, offset);
    output.extend(build_at(build_at(0).len() + BOX_HEADER_BYTES));
    let data = Vec::from_iter(samples.iter().map(|sample| &sample.data[..]));
    output.extend(build_box(b"mdat", &data));
    Fragment::parse(output.into(), init)
}

fn build_moof(
    sequence_number: u32,
    track_id: u32,
    samples: &[Sample],
    pssh: &[u8],
    data_offset: usize,
) -> Vec<u8> {
    let (mut tfhd, mut tfdt, mut trun) = (Vec::new(), vec![1, 0, 0, 0], Vec::new());
    let index = samples[0].description_index;
    tfhd.put_u32(DEFAULT_BASE_IS_MOOF | index.map_or(0, |_| SAMPLE_DESCRIPTION_INDEX_PRESENT));
    tfhd.put_u32(track_id);
    tfhd.extend(index.into_iter().flat_map(u32::to_be_bytes));
    tfdt.put_i64(samples[0].decode_time);
    trun.put_u32(TRUN_VERSION_AND_FLAGS);
    trun.put_u32(samples.len() as u32);
    trun.put_u32(data_offset as u32);
    for sample in samples {
        trun.put_u32(sample.duration);
        trun.put_u32(sample.data.len() as u32);
        trun.put_u32(sample.flags);
        trun.put_i32(sample.composition_offset);
    }
    let mfhd = build_box(b"mfhd", &[&[0; 4], &sequence_number.to_be_bytes()]);
    let children = [(b"tfhd", tfhd), (b"tfdt", tfdt), (b"trun", trun)];
    let children = children.map(|(kind, content)| build_box(kind, &[&content]));
    let children = children.concat();
    let encryption_offset = 2 * BOX_HEADER_BYTES + mfhd.len() + children.len();
    let encryption_boxes = build_encryption_boxes(samples, encryption_offset);
    let traf = build_box(b"traf", &[&children, &encryption_boxes]);
    build_box(b"moof", &[&mfhd, &traf, pssh])
}

pub(crate) fn build_box(kind: &[u8; 4], contents: &[&[u8]]) -> Vec<u8> {
    let size = 8 + contents.iter().map(|content| content.len()).sum::<usize>();
    [&[&(size as u32).to_be_bytes(), &kind[..]], contents]
        .concat()
        .concat()
}
