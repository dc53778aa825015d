"""Reads the boxes of the ISO base media file format."""

import struct
from collections.abc import Iterator


def find_boxes(data: bytes, kind: bytes) -> Iterator[bytes]:
    """Yields the content of each top-level box of type `kind`."""
    while data:
        size, actual_kind = struct.unpack_from(">I4s", data)
        if actual_kind == kind:
            yield data[8:size]
        data = data[max(size, 8) :]
