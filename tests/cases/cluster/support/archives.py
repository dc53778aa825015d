"""Reads the output of `livetier archive`."""

from pathlib import Path
from xml.etree import ElementTree

from blackbox.playlist import Segment, parse_media_playlist, parse_multivariant

from .real_media import MPD_NAMESPACE
from .writers import RecordingWriter


def list_playlist_paths(root: Path) -> list[str]:
    """Returns the paths, relative to `root`, that master.m3u8 links."""
    variants, renditions = parse_multivariant("", (root / "master.m3u8").read_text())
    return list(dict.fromkeys(entry["URI"] for entry in variants + renditions))


def read_archive_tracks(root: Path) -> dict[str, list[Segment]]:
    """Returns the segments of each existing media playlist that master.m3u8 links."""
    paths = [path for path in list_playlist_paths(root) if (root / path).exists()]
    return {path.split("/")[-2]: parse_media_playlist(path, (root / path).read_text()).segments for path in paths}


def list_hls_paths(root: Path) -> list[str]:
    segments = [segment for segments in read_archive_tracks(root).values() for segment in segments]
    paths = [segment.path for segment in segments if not segment.gap] + [segment.init_path for segment in segments]
    return list_playlist_paths(root) + list(filter(None, paths))


def list_dash_paths(manifest: str) -> list[str]:
    paths = []
    for adaptation_set in ElementTree.fromstring(manifest).iterfind(".//AdaptationSet", MPD_NAMESPACE):
        for representation in adaptation_set.iterfind("Representation", MPD_NAMESPACE):
            template = representation.find("SegmentTemplate", MPD_NAMESPACE)
            template = adaptation_set.find("SegmentTemplate", MPD_NAMESPACE) if template is None else template
            count = sum(1 + int(entry.get("r", 0)) for entry in template.iterfind(".//S", MPD_NAMESPACE))
            first = int(template.get("startNumber", 1))
            names = [template.get("initialization")]
            names += [template.get("media").replace("$Number$", str(number)) for number in range(first, first + count)]
            paths += [name.replace("$RepresentationID$", representation.get("id")) for name in names]
    return list(dict.fromkeys(paths))


def list_missing_files(root: Path) -> list[str]:
    """Returns the files that the archive's manifests name and that do not exist."""
    paths = list_hls_paths(root)
    if (root / "manifest.mpd").exists():
        paths += list_dash_paths((root / "manifest.mpd").read_text())
    return [path for path in dict.fromkeys(paths) if not (root / path).exists()]


def list_absent_segments(root: Path, writer: RecordingWriter) -> list[tuple[str, int]]:
    """Returns the acknowledged (track, msn) that the archive does not list with their bytes."""
    bodies = {
        (track, segment.msn): (root / segment.path).read_bytes()
        for track, segments in read_archive_tracks(root).items()
        for segment in segments
        if not segment.gap and (root / segment.path).is_file()
    }
    return sorted(key for key, body in writer.segment_bodies.items() if bodies.get(key) != body)
