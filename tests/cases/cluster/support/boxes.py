"""Reads, builds and edits the boxes of the ISO base media file format."""

import struct
from collections.abc import Iterator

CONTAINER_KINDS = (b"moov", b"trak", b"mdia", b"minf", b"stbl", b"moof", b"traf")


def iterate_box_ranges(data: bytes) -> Iterator[tuple[bytes, int, int]]:
    """Yields the type, start offset and end offset of each box in `data`."""
    offset = 0
    while offset + 8 <= len(data):
        size, kind = struct.unpack_from(">I4s", data, offset)
        yield kind, offset, offset + size
        offset += max(size, 8)


def find_box_offset(data: bytes, path: str) -> int:
    """Returns the offset in `data` of the payload of the first box at `path`."""
    offset, end = 0, len(data)
    for name in path.encode().split(b"/"):
        start, stop = next((start, stop) for kind, start, stop in iterate_box_ranges(data[offset:end]) if kind == name)
        offset, end = offset + start + 8, offset + stop
    return offset


def read_timescale(init: bytes) -> int:
    offset = find_box_offset(init, "moov/trak/mdia/mdhd")
    return struct.unpack_from(">I", init, offset + (20 if init[offset] else 12))[0]


def iterate_boxes(data: bytes) -> Iterator[tuple[str, bytes]]:
    """Yields the type and the content of each box in `data`."""
    for kind, start, end in iterate_box_ranges(data):
        yield kind.decode("latin-1"), data[start + 8 : end]


def split_boxes(data: bytes) -> list[tuple[bytes, bytes]]:
    return [(kind, data[start + 8 : end]) for kind, start, end in iterate_box_ranges(data)]


def find_box(data: bytes, path: str) -> bytes:
    for name in path.split("/"):
        data = next(content for kind, content in iterate_boxes(data) if kind == name)
    return data


def build_box(kind: bytes, *contents: bytes) -> bytes:
    content = b"".join(contents)
    return struct.pack(">I", 8 + len(content)) + kind + content


def build_track_init(handler: bytes, entry: bytes, timescale: int, language="und") -> bytes:
    """Returns the initialization section of one track, whose only sample entry is `entry`."""
    language_code = sum(ord(letter) - 0x60 << shift for letter, shift in zip(language, (10, 5, 0)))
    media = build_box(
        b"mdia",
        build_box(b"mdhd", bytes(12), struct.pack(">IIHH", timescale, 0, language_code, 0)),
        build_box(b"hdlr", bytes(8), handler, bytes(13)),
        build_box(b"minf", build_box(b"stbl", build_box(b"stsd", struct.pack(">II", 0, 1), entry))),
    )
    extends = build_box(b"mvex", build_box(b"trex", struct.pack(">6I", 0, 1, 1, 0, 0, 0)))
    return build_box(b"ftyp", b"cmfc", bytes(4)) + build_box(b"moov", build_box(b"trak", media), extends)


def list_boxes(data: bytes, kind: bytes) -> list[bytes]:
    """Returns the content of each box of type `kind`, at any depth."""
    return [
        found
        for other_kind, content in split_boxes(data)
        for found in (
            [content] if other_kind == kind else list_boxes(content, kind) if other_kind in CONTAINER_KINDS else []
        )
    ]


def edit_boxes(data: bytes, kind: bytes, edit_content) -> bytes:
    """Replaces the content of each box of type `kind` by `edit_content(content)`, and corrects the sizes of its parents."""
    return b"".join(
        build_box(
            other_kind,
            edit_content(content)
            if other_kind == kind
            else edit_boxes(content, kind, edit_content)
            if other_kind in CONTAINER_KINDS
            else content,
        )
        for other_kind, content in split_boxes(data)
    )
