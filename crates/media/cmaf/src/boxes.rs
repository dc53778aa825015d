//! Bounds-checked access to boxes.

use bytes::Buf;

use crate::{CmafError, Result};

pub(crate) struct BoxHeader {
    pub kind: [u8; 4],
    pub header_bytes: usize,
    /// Includes the header.
    pub total_bytes: usize,
}

/// Returns `None` if `bytes` is shorter than the header.
pub(crate) fn parse_header(mut bytes: &[u8]) -> Result<Option<BoxHeader>> {
    let (Ok(size), Ok(kind)) = (bytes.try_get_u32(), bytes.try_get_u32()) else {
        return Ok(None);
    };
    let (header_bytes, total_bytes) = match (size, bytes.try_get_u64()) {
        (1, Ok(size)) => (16, usize::try_from(size).unwrap_or(usize::MAX)),
        (1, Err(_)) => return Ok(None),
        _ => (8, size as usize),
    };
    if total_bytes < header_bytes {
        return Err(CmafError::InvalidBoxHeader);
    }
    Ok(Some(BoxHeader {
        kind: kind.to_be_bytes(),
        header_bytes,
        total_bytes,
    }))
}

/// Yields the type and content of each box in `bytes`, up to the first malformed one.
pub(crate) fn iterate_boxes(mut bytes: &[u8]) -> impl Iterator<Item = ([u8; 4], &[u8])> {
    std::iter::from_fn(move || {
        let header = parse_header(bytes).ok()??;
        let content = bytes.split_off(..header.total_bytes)?;
        Some((header.kind, &content[header.header_bytes..]))
    })
}

/// Yields the content of each box of type `kind` in `bytes`.
pub(crate) fn filter_boxes<'a>(
    bytes: &'a [u8],
    kind: &'static str,
) -> impl Iterator<Item = &'a [u8]> {
    iterate_boxes(bytes)
        .filter_map(|(found, content)| (found == kind.as_bytes()).then_some(content))
}

/// Returns the content of the first box at `path`, such as `mdia/mdhd`.
pub(crate) fn find_box<'a>(bytes: &'a [u8], path: &'static str) -> Result<&'a [u8]> {
    path.split('/').try_fold(bytes, |parent, kind| {
        filter_boxes(parent, kind)
            .next()
            .ok_or(CmafError::MissingBox(kind))
    })
}

/// Returns the version, flags and remaining content of the full box at `path`.
pub(crate) fn find_full_box<'a>(
    bytes: &'a [u8],
    path: &'static str,
) -> Result<(u8, u32, &'a [u8])> {
    let mut content = find_box(bytes, path)?;
    Ok((
        content.try_get_u8()?,
        content.try_get_uint(3)? as u32,
        content,
    ))
}

/// Returns `bytes` without its first `count` bytes.
pub(crate) fn skip_bytes(bytes: &[u8], count: usize) -> Result<&[u8]> {
    bytes.get(count..).ok_or(CmafError::Truncated)
}

/// Returns the offset in `bytes` of the header of its first box of type `kind`.
pub(crate) fn find_box_offset(bytes: &[u8], kind: &'static str) -> Result<usize> {
    find_box(bytes, kind)?;
    let preceding = iterate_boxes(bytes).take_while(|(found, _)| found != kind.as_bytes());
    Ok(preceding
        .last()
        .map_or(0, |(_, content)| get_offset(bytes, content) + content.len()))
}

/// Returns the offset of `inner`, which must be a slice of `bytes`.
pub(crate) fn get_offset(bytes: &[u8], inner: &[u8]) -> usize {
    inner.as_ptr().addr() - bytes.as_ptr().addr()
}
