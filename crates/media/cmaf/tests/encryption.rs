//! Reads, cuts and shifts the fragments of clips that Shaka Packager has encrypted.

use bytes::Bytes;
use livetier_cmaf::{
    CmafError, EncryptionScheme, Fragment, FragmentReader, InitSection, Item, Pssh, Splitter,
    shift_decode_time,
};

const CBCS: &[u8] = include_bytes!("clips/h264-cbcs.mp4");
const ROTATION: &[u8] = include_bytes!("clips/h264-cenc-rotation.mp4");
const HEVC: &[u8] = include_bytes!("clips/hevc-cenc.mp4");
const FIRST_KEY_ID: u128 = 0x0123456789abcdef0123456789abcdef;

fn read_file(file: &[u8]) -> Result<(InitSection, Vec<Fragment>), CmafError> {
    let (init, mut reader) = (InitSection::parse(file)?, FragmentReader::default());
    let mut fragments = Vec::new();
    for item in Splitter::split_bytes(file)? {
        if let Item::Fragment(bytes) = item {
            fragments.extend(reader.read_fragments(bytes, &init)?);
        }
    }
    Ok((init, fragments))
}

fn find_offset(bytes: &[u8], kind: &[u8]) -> usize {
    bytes.windows(4).position(|found| found == kind).unwrap()
}

/// Returns the content of the first box of type `kind`.
fn find_content<'a>(bytes: &'a [u8], kind: &[u8]) -> &'a [u8] {
    let offset = find_offset(bytes, kind);
    let size = u32::from_be_bytes(bytes[offset - 4..offset].try_into().unwrap());
    &bytes[offset + 4..offset - 4 + size as usize]
}

/// Returns the entries of `senc`, and asserts that `saio` and `saiz` locate the same bytes.
fn read_auxiliary_data(bytes: &[u8]) -> &[u8] {
    let entries = &find_content(bytes, b"senc")[8..];
    let offset = u32::from_be_bytes(find_content(bytes, b"saio")[8..].try_into().unwrap());
    let saiz = find_content(bytes, b"saiz");
    let size = usize::from(saiz[4]) * usize::from(saiz[8])
        + saiz[9..]
            .iter()
            .map(|&size| usize::from(size))
            .sum::<usize>();
    let moof = &bytes[find_offset(bytes, b"moof") - 4..];
    assert_eq!(&moof[offset as usize..][..size], entries);
    entries
}

/// Overwrites the bytes at `offset` from the type of the first box `kind`.
fn patch_file(file: &[u8], kind: &[u8], offset: usize, replacement: &[u8]) -> Vec<u8> {
    let mut file = file.to_vec();
    let start = find_offset(&file, kind) + offset;
    file[start..][..replacement.len()].copy_from_slice(replacement);
    file
}

#[test]
fn section_states_the_original_codec_and_the_encryption() {
    let init = InitSection::parse(CBCS).unwrap();
    let clear = InitSection::parse(include_bytes!("clips/h264.mp4")).unwrap();
    assert_eq!((&init.codecs, clear.encryption), (&clear.codecs, None));
    let encryption = init.encryption.as_ref().unwrap();
    assert_eq!(encryption.scheme, EncryptionScheme::Cbcs);
    assert_eq!(encryption.default_key_id, FIRST_KEY_ID.to_be_bytes());
    let boxes = Pssh::parse_all(&encryption.pssh).unwrap();
    let prefixes = Vec::from_iter(boxes.iter().map(|pssh| pssh.system_id >> 96));
    assert_eq!(prefixes, [0x1077efec, 0x9a04f079, 0xedef8ba9]);
    let other_pssh = InitSection::parse(&patch_file(CBCS, b"pssh", 28, &[0xff])).unwrap();
    assert!(!init.is_equivalent(&other_pssh));
}

#[test]
fn key_frames_are_those_of_the_clear_clip() {
    for (encrypted, clear) in [
        (CBCS, &include_bytes!("clips/h264.mp4")[..]),
        (ROTATION, include_bytes!("clips/h264-open-gop.mp4")),
        (HEVC, include_bytes!("clips/hevc.mp4")),
    ] {
        let [found, expected] = [encrypted, clear].map(|file| {
            let samples = (read_file(file).unwrap().1.into_iter()).flat_map(|chunk| chunk.samples);
            Vec::from_iter(samples.map(|sample| sample.is_independent))
        });
        assert_eq!(found, expected);
    }
}

#[test]
fn ciphertext_is_not_read_as_a_slice_header() {
    // The first subsample of the last key frame now has only a NAL unit's length and type in the clear.
    let (init, fragments) = read_file(ROTATION).unwrap();
    let fragment = fragments.last().unwrap();
    let bytes = patch_file(&fragment.bytes, b"senc", 22, &[0, 5]);
    let mut bytes = patch_file(&bytes, b"mdat", 9, &[0xff; 8]);
    let size = fragment.samples[0].data.len() as u32;
    let data_offset = find_offset(&bytes, b"mdat") + 4;
    bytes[data_offset..][..4].copy_from_slice(&(size - 4).to_be_bytes());
    bytes[data_offset + 4] = 0x41;
    assert!(Fragment::parse(bytes.into(), &init).unwrap().independent);
}

#[test]
fn each_fragment_names_its_key() {
    let list_keys = |file| {
        let (init, fragments) = read_file(file).unwrap();
        let keys = fragments.iter().map(|fragment| {
            let key = fragment.find_key(init.encryption.as_ref().unwrap())?;
            Some((u128::from_be_bytes(key.key_id), !key.pssh.is_empty()))
        });
        Vec::from_iter(keys)
    };
    let default_key = Some((FIRST_KEY_ID, false));
    assert_eq!(list_keys(CBCS), [None, default_key, default_key]);
    let rotated_key = Some((FIRST_KEY_ID.rotate_left(8), true));
    assert_eq!(
        list_keys(ROTATION).first(),
        Some(&Some((FIRST_KEY_ID, true)))
    );
    assert_eq!(list_keys(ROTATION).last(), Some(&rotated_key));
}

#[test]
fn pieces_of_a_fragment_keep_the_encryption_data_of_their_samples() {
    for file in [CBCS, ROTATION, HEVC] {
        let (init, fragments) = read_file(file).unwrap();
        let (encryption, fragment) = (init.encryption.as_ref().unwrap(), &fragments[2]);
        for index in 1..fragment.samples.len() {
            let pieces = [0..index, index..fragment.samples.len()]
                .map(|indices| fragment.slice_samples(indices, &init).unwrap());
            let entries = pieces.iter().map(|piece| read_auxiliary_data(&piece.bytes));
            assert_eq!(
                Vec::from_iter(entries).concat(),
                read_auxiliary_data(&fragment.bytes)
            );
            assert_eq!(
                [&pieces[0].samples[..], &pieces[1].samples].concat(),
                fragment.samples
            );
            for piece in &pieces {
                assert_eq!(piece.find_key(encryption), fragment.find_key(encryption));
            }
        }
    }
}

#[test]
fn piece_of_a_clear_lead_keeps_its_sample_entry() {
    let (init, fragments) = read_file(CBCS).unwrap();
    let piece = fragments[0].slice_samples(2..5, &init).unwrap();
    assert_eq!(find_content(&piece.bytes, b"tfhd")[8..], [0, 0, 0, 2]);
    assert_eq!(piece.find_key(init.encryption.as_ref().unwrap()), None);
}

#[test]
fn widened_decode_time_moves_the_offset_of_the_encryption_data() {
    let fragment = &read_file(ROTATION).unwrap().1[2];
    let shifted = shift_decode_time(&fragment.bytes, 1 << 40).unwrap();
    assert_eq!(shifted.len(), fragment.bytes.len() + 4);
    assert_eq!(
        read_auxiliary_data(&shifted),
        read_auxiliary_data(&fragment.bytes)
    );
}

#[test]
fn encryption_data_is_found_without_a_senc_box() {
    let (init, fragments) = read_file(ROTATION).unwrap();
    let bytes = Bytes::from(patch_file(&fragments[2].bytes, b"senc", 0, b"free"));
    let fragment = Fragment::parse(bytes, &init).unwrap();
    assert_eq!(fragment.samples, fragments[2].samples);
}

#[test]
fn error_names_the_invalid_encryption_box() {
    let without_senc = patch_file(HEVC, b"senc", 0, b"free");
    for (file, expected) in [
        (patch_file(CBCS, b"schm", 8, b"cens"), "scheme \"cens\""),
        (patch_file(CBCS, b"tenc", 0, b"free"), "tenc box is missing"),
        (patch_file(CBCS, b"tenc", 11, &[7]), "Per_Sample_IV_Size"),
        (patch_file(CBCS, b"pssh", 24, &[0xff]), "pssh box"),
        (
            patch_file(CBCS, b"senc", 11, &[99]),
            "sample count of the senc",
        ),
        (
            patch_file(CBCS, b"senc", 12, &[0xff]),
            "senc box is truncated",
        ),
        (
            patch_file(CBCS, b"senc", 16, &[0xff]),
            "encrypted subsample",
        ),
        (patch_file(ROTATION, b"sbgp", 23, &[9]), "group index"),
        (patch_file(ROTATION, b"sgpd", 16, &[0xff]), "sgpd box"),
        (
            patch_file(&without_senc, b"saiz", 0, b"free"),
            "senc box is missing",
        ),
    ] {
        let message = read_file(&file).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
