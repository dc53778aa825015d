"""A scripted encoder whose media browsers can decode."""

import asyncio
import subprocess

from .scripted_encoder import ScriptedEncoder

SOURCE = (
    "color=s=20x2:r=30,geq=lum='255*mod(floor(N/pow(2,X)),2)':cb=128:cr=128,scale=160:90:flags=neighbor[out0];"
    "sine=r=48000[out1]"
)
OUTPUT_OPTIONS = (
    "-c:v libx264 -preset ultrafast -tune zerolatency -g 60 -sc_threshold 0 -c:a aac -f dash"
    " -streaming 1 -seg_duration 2 -frag_type duration -frag_duration 0.333 -use_timeline 0"
    " -format_options movflags=+cmaf"
)


class FileEncoder(ScriptedEncoder):
    """Sends the files that ffmpeg has written to the cluster's directory."""

    def build_fragments(self, track: str, segment: int) -> list[bytes]:
        data = (self.cluster.directory / f"chunk-stream{self.tracks.index(track)}-{segment + 1:05}.m4s").read_bytes()
        fragments, start, offset = [], 0, 0
        while offset < len(data):
            kind = data[offset + 4 : offset + 8]
            offset += int.from_bytes(data[offset : offset + 4])
            if kind == b"mdat":
                fragments.append(data[start:offset])
                start = offset
        return fragments

    async def send_file_inits(self) -> None:
        for index, track in enumerate(self.tracks):
            init = (self.cluster.directory / f"init-stream{index}.m4s").read_bytes()
            assert (await self.cluster.upload_file(self.run_path, f"{track}/init.mp4", init)).is_success


async def encode_segments(cluster, segment_count: int) -> None:
    options = f"-t {2 * segment_count + 2} {OUTPUT_OPTIONS}".split()
    command = ["ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", SOURCE, *options, "source.mpd"]
    await asyncio.to_thread(subprocess.run, command, cwd=cluster.directory, check=True)
