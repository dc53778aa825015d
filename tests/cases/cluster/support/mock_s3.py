"""A mock of S3 for `livetier archive`."""

import hashlib
import http.server
import threading
from pathlib import Path

from .environment import BASE_PORT, HOST


class MockS3:
    """One bucket on loopback. It answers every request with `error_status` while that is set."""

    def __init__(self, missing_status=404) -> None:
        self.objects: dict[str, bytes] = {}
        self.error_status: int | None = None
        mock, lock = self, threading.Lock()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def send_reply(self, status: int, body=b"") -> None:
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.send_header("ETag", mock.get_etag(self.path))
                self.send_header("Last-Modified", self.date_time_string())
                self.end_headers()
                self.wfile.write(body)

            def do_GET(self) -> None:
                status = mock.error_status or (200 if self.path in mock.objects else missing_status)
                self.send_reply(status, mock.objects[self.path] if status == 200 else b"")

            def do_PUT(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                with lock:
                    etag = mock.get_etag(self.path)
                    is_existing = self.headers["If-None-Match"] and self.path in mock.objects
                    is_refused = is_existing or self.headers.get("If-Match", etag) != etag
                    status = mock.error_status or (412 if is_refused else 200)
                    if status == 200:
                        mock.objects[self.path] = body
                    self.send_reply(status)

            def log_message(self, *arguments) -> None:
                pass

        server = http.server.ThreadingHTTPServer((HOST, BASE_PORT + 95), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.environment = {
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ENDPOINT": f"http://{HOST}:{BASE_PORT + 95}",
            # Nothing listens on this port.
            "AWS_METADATA_ENDPOINT": f"http://{HOST}:{BASE_PORT + 96}",
        }

    def get_etag(self, key: str) -> str:
        return f'"{hashlib.sha256(self.objects.get(key, b"")).hexdigest()}"'

    def copy_objects(self, prefix: str, root: Path) -> None:
        for key, body in self.objects.items():
            path = root / key.removeprefix(prefix)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(body)
