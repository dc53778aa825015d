"""The requests of players. Each function makes a fixed least number of them, however long they take."""

import asyncio

from ..manifest import parse_manifest
from ..playlist import MediaPlaylist, Segment, parse_media_playlist, parse_multivariant
from . import script
from .record import Clip, get_track_name
from .viewer import Viewer


async def load_playlist_paths(viewer: Viewer, name: str, clip: Clip | None = None) -> dict[str, str]:
    """Returns the media playlist of each track that the multivariant playlist `name` offers."""
    path = f"{viewer.stream_path}/{name}.m3u8"
    variants, renditions = parse_multivariant(
        path, await viewer.fetch_document(path + (clip.query if clip else ""), clip)
    )
    return {get_track_name(entry["URI"]): entry["URI"] for entry in variants + renditions}


async def load_playlist(viewer: Viewer, path: str, query: str = "", clip: Clip | None = None) -> MediaPlaylist:
    return parse_media_playlist(path, await viewer.fetch_document(path + query, clip))


def list_media_paths(segments: list[Segment]) -> set[str]:
    """Returns the paths of the sections, the parts and the complete segments, including gaps."""
    paths = {segment.path for segment in segments} | {segment.init_path for segment in segments if not segment.gap}
    return (paths | {part.path for segment in segments for part in segment.parts if not part.gap}) - {""}


async def play_hls(viewer: Viewer, name: str, track: str, clip: Clip | None = None) -> None:
    """Follows `track` with blocking reloads until its end, and loads every listed part and segment."""
    path = (await load_playlist_paths(viewer, name, clip))[track]
    loaded: set[str] = set()
    query = ""
    async with asyncio.TaskGroup() as tasks:
        while True:
            playlist = await load_playlist(viewer, path, query, clip)
            for media_path in sorted(list_media_paths(playlist.segments) - loaded):
                loaded.add(media_path)
                tasks.create_task(viewer.fetch_reply(media_path))
            if playlist.ended:
                return
            if playlist.hint_path:
                tasks.create_task(viewer.fetch_once(playlist.hint_path))
            next_msn, next_part = playlist.next_position
            query = f"?_HLS_msn={next_msn}&_HLS_part={next_part}" + viewer.generator.choice(["", "&_HLS_skip=YES"])


async def play_dash(viewer: Viewer, clip: Clip | None = None) -> None:
    """Reloads the manifest until it is static, and requests each segment as soon as it is listed."""
    target = f"{viewer.stream_path}/manifest.mpd{clip.query if clip else ''}"
    loaded: set[str] = set()
    async with asyncio.TaskGroup() as tasks:
        while target:
            manifest = parse_manifest(target, await viewer.fetch_document(target, clip))
            paths = {path for segment in manifest.segments for path in (segment.init_path, segment.path)}
            for path in sorted(paths - loaded):
                tasks.create_task(viewer.fetch_reply(path))
            loaded |= paths
            target = "" if manifest.is_static else manifest.reload_target
            await asyncio.sleep(0.1)


async def join_stream(viewer: Viewer) -> None:
    """Loads the documents that a new viewer can start with, and the whole window of every track."""
    *_, paths = await asyncio.gather(
        viewer.fetch_document(f"{viewer.stream_path}/manifest.mpd"),
        load_playlist_paths(viewer, "master"),
        load_playlist_paths(viewer, "dvr"),
    )
    await asyncio.gather(*(load_playlist(viewer, path) for path in paths.values()))


async def open_clip(viewer: Viewer, clip: Clip) -> None:
    """Loads the DASH manifest of `clip`, its HLS playlists, and one segment of each."""
    _, paths = await asyncio.gather(
        viewer.fetch_document(f"{viewer.stream_path}/manifest.mpd{clip.query}", clip),
        load_playlist_paths(viewer, "master", clip),
    )
    for playlist in await asyncio.gather(*(load_playlist(viewer, path, clip=clip) for path in paths.values())):
        if segments := [segment for segment in playlist.segments if segment.path]:
            await viewer.fetch_reply(viewer.generator.choice(segments).path)


async def load_next_part(viewer: Viewer, msn: int) -> None:
    """Waits for a part of segment `msn` with a blocking reload, and loads the newest part."""
    path = (await load_playlist_paths(viewer, "dvr"))["v1"]
    part = viewer.generator.randrange(script.PARTS_PER_SEGMENT)
    playlist = await load_playlist(viewer, path, f"?_HLS_msn={msn}&_HLS_part={part}&_HLS_skip=YES")
    await viewer.fetch_reply(playlist.parts[-1].path)


async def read_ranges(viewer: Viewer, msn: int) -> None:
    """Requests an old segment and the growing segment `msn` of one track, whole and with each form of `Range`."""
    playlist = await load_playlist(viewer, (await load_playlist_paths(viewer, "dvr"))["v1"])
    old_path = viewer.generator.choice(playlist.segments[:msn]).path
    growing_path = playlist.segments[msn - 1].path.replace(f"s{msn - 1}.", f"s{msn}.")
    first = viewer.generator.randrange(1, 500 * script.PARTS_PER_SEGMENT)
    byte_ranges = ["", f"bytes={first}-", f"bytes={first}-{first + 2500}", f"bytes=-{first}", "bytes=99999-"]
    await asyncio.gather(
        *(viewer.fetch_reply(path, byte_range=value) for path in (old_path, growing_path) for value in byte_ranges)
    )
