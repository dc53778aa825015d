"""`livetier fleet` must report no violation for a valid, static HLS stream.

Promise: FL-1 and FL-2 (it judges "any HLS stream"; the URLs are "multivariant or media playlists").
Trigger, one run for each, against a static mock server:
  map-ranges     two EXT-X-MAP tags, before and after a discontinuity, name two byte ranges of one file
  two-playlists  the command line has two media playlists of one directory
The control has one playlist, and a file for each initialization section.
Expected: no violation, or a usage error.
"""

import http.server
import random
import threading

from checker_support import BASE_PORT, HOST, IS_CONTROL, run_case, run_command

FILE_LENGTH = 1000


def render_playlist(mode, name):
    lines = ["#EXTM3U", "#EXT-X-VERSION:7", "#EXT-X-TARGETDURATION:1"]
    for period in range(2):
        lines += ["#EXT-X-DISCONTINUITY"] * period
        uri = f'"init.mp4",BYTERANGE="500@{500 * period}"' if mode == "map-ranges" else f'"{name}-init-{period}.mp4"'
        lines.append(f"#EXT-X-MAP:URI={uri}")
        for index in range(3):
            lines += ["#EXTINF:1,", f"{name}-{period}-{index}.m4s"]
    return "\n".join([*lines, "#EXT-X-ENDLIST", ""]).encode()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_GET(self):
        _, mode, name = self.path.split("/")
        body = (
            render_playlist(mode, name[:-5])
            if name.endswith(".m3u8")
            else random.Random(self.path).randbytes(FILE_LENGTH)
        )
        byte_range = self.headers.get("Range")
        self.send_response(206 if byte_range else 200)
        if byte_range:
            first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
            self.send_header("Content-Range", f"bytes {first}-{last}/{len(body)}")
            body = body[first : last + 1]
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


def find_bug(_directory):
    failed_modes = []
    with http.server.ThreadingHTTPServer((HOST, BASE_PORT), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for mode in ["control"] if IS_CONTROL else ["map-ranges", "two-playlists"]:
            names = ["low", "high"] if mode == "two-playlists" else ["low"]
            urls = [f"http://{HOST}:{BASE_PORT}/{mode}/{name}.m3u8" for name in names]
            result = run_command("fleet", *urls, "--viewers", 2, "--duration", 5, "--promises-only")
            if result.count_violations("P1a", "P1b", "P1c", "P2a", "P2b", "P2c", "P2d"):
                failed_modes.append(mode)
        server.shutdown()
    if failed_modes:
        return f"false violations in the modes {failed_modes}"


run_case(find_bug, has_cluster=False)
