"""The boxes of Common Encryption."""

from .boxes import build_box, edit_boxes, split_boxes

COMMON_SYSTEM_ID = bytes.fromhex("1077efecc0b24d02ace33c1e52e2fb4b")


def build_pssh(key_id: bytes) -> bytes:
    return build_box(b"pssh", b"\1\0\0\0", COMMON_SYSTEM_ID, b"\0\0\0\1", key_id, bytes(4))


def protect_init(init: bytes, key_id=bytes(16), is_protected=True) -> bytes:
    """Returns the section `init` with the scheme `cenc`. It has a `pssh` box unless `key_id` is all zeros."""

    def protect_entry(description: bytes) -> bytes:
        ((kind, entry),) = split_boxes(description[8:])
        protection = build_box(
            b"sinf",
            build_box(b"frma", kind),
            build_box(b"schm", bytes(4), b"cenc", b"\0\1\0\0"),
            build_box(b"schi", build_box(b"tenc", bytes(6), bytes([is_protected, 8 * is_protected]), key_id)),
        )
        return description[:8] + build_box(b"encv" if kind == b"avc1" else b"enca", entry, protection)

    init = edit_boxes(init, b"stsd", protect_entry)
    return edit_boxes(init, b"moov", lambda movie: movie + build_pssh(key_id) * any(key_id))
