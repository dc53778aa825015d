"""HTTP clients of loopback ports: one for coroutines, and a blocking one for threads."""

import asyncio
import gzip
import http.client
import re
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import h2.config
import h2.connection
import h2.events
import h2.exceptions

from .environment import HOST, get_time, require_condition

TRANSPORT_ERRORS = (OSError, EOFError, TimeoutError, ValueError, asyncio.LimitOverrunError, h2.exceptions.H2Error)

REVISION_HEADER = "livetier-revision"


def add_precondition(headers: dict | None, status: int, reply_headers) -> dict | None:
    """Returns the headers with which to repeat a request that got `status`, or None if it needs no repetition."""
    if status != 428:
        return None
    return (headers or {}) | {REVISION_HEADER: reply_headers[REVISION_HEADER]}


@dataclass
class Response:
    status: int = 0  # 0 means that no response head arrived.
    headers: dict = field(default_factory=dict)
    body: bytes = b""
    is_complete: bool = False
    sent_at: float = 0.0
    first_byte_at: float = 0.0
    finished_at: float = 0.0

    @property
    def is_success(self) -> bool:
        return self.is_complete and self.status // 100 == 2

    def describe(self) -> str:
        text = self.body[:70].decode(errors="replace").strip() if self.status >= 400 else f"{len(self.body)} bytes"
        return f"status={self.status} complete={self.is_complete} ({text}) in {self.finished_at - self.sent_at:.2f} s"


def require_success(response: Response, description: str) -> Response:
    require_condition(response.is_success, f"{description}: {response.describe()} {response.body[:300]!r}")
    return response


class Client:
    """One persistent connection to a loopback port, with one request at a time."""

    def __init__(self, cluster, port: int, use_http2: bool = False) -> None:
        self.cluster, self.port, self.use_http2 = cluster, port, use_http2
        self.reader = self.writer = self.session = None

    def close(self) -> None:
        if self.writer:
            self.writer.close()
        self.reader = self.writer = self.session = None

    async def send_request(self, path, method="GET", body=b"", headers=None, timeout_s=8.0) -> Response:
        response = Response(sent_at=get_time())
        try:
            async with asyncio.timeout(timeout_s):
                if not self.writer or self.reader.at_eof():
                    self.close()
                    context = self.cluster.tls_context if self.use_http2 else None
                    self.reader, self.writer = await asyncio.open_connection(HOST, self.port, ssl=context)
                exchange = self.exchange_http2 if self.use_http2 else self.exchange_http1
                await exchange(response, method, path, body, headers or {})
        except TRANSPORT_ERRORS:
            pass
        finally:
            if not response.is_complete or response.headers.get("connection") == "close":
                self.close()
            response.finished_at = get_time()
            self.cluster.record_request(self.port, method, path, headers, response)
        if response.is_complete and response.headers.get("content-encoding") == "gzip":
            response.body = gzip.decompress(response.body)
        return response

    async def exchange_http1(self, response, method, path, body, headers) -> None:
        lines = [f"{method} {path} HTTP/1.1", f"Host: {HOST}:{self.port}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        lines += [f"Content-Length: {len(body)}"] if method != "GET" else []
        self.writer.write("\r\n".join([*lines, "", ""]).encode() + body)
        head = (await self.reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
        response.status, response.first_byte_at = int(head[0].split()[1]), get_time()
        response.headers = {
            name.lower(): value.strip() for name, _, value in (line.partition(":") for line in head[1:-2])
        }
        try:
            if response.headers.get("transfer-encoding") == "chunked":
                while length := int(await self.reader.readuntil(b"\r\n"), 16):
                    response.body += await self.reader.readexactly(length)
                    await self.reader.readexactly(2)
                await self.reader.readexactly(2)
            elif "content-length" in response.headers:
                response.body = await self.reader.readexactly(int(response.headers["content-length"]))
            elif response.status != 204:
                response.body = await self.reader.read()
        except asyncio.IncompleteReadError:
            return
        response.is_complete = True

    async def exchange_http2(self, response, method, path, body, headers) -> None:
        if not self.session:
            self.session = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="utf-8"))
            self.session.initiate_connection()
        stream_id = self.session.get_next_available_stream_id()
        fields = [(":method", method), (":path", path), (":scheme", "https"), (":authority", f"{HOST}:{self.port}")]
        self.session.send_headers(
            stream_id, fields + [(name.lower(), value) for name, value in headers.items()], end_stream=True
        )
        while not response.is_complete:
            self.writer.write(self.session.data_to_send())
            if not (data := await self.reader.read(65536)):
                return
            for event in self.session.receive_data(data):
                if isinstance(event, h2.events.ResponseReceived):
                    response.headers = dict(event.headers)
                    response.status, response.first_byte_at = int(response.headers[":status"]), get_time()
                elif isinstance(event, h2.events.DataReceived):
                    response.body += event.data
                    self.session.acknowledge_received_data(event.flow_controlled_length, stream_id)
                elif isinstance(event, h2.events.StreamEnded):
                    response.is_complete = True
                elif isinstance(event, h2.events.StreamReset) and not response.is_complete:
                    return


def send_request(url: str, method="GET", body=None, headers=None, token=None, timeout_s=10.0) -> Response:
    """Blocks until the response is complete. The status is 0 after a transport error or a truncated body."""
    parts, response = urlsplit(url), Response(sent_at=get_time())
    require_condition(parts.hostname.startswith("127."), f"url={url} is not on a loopback address")
    headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
    try:
        connection.request(method, parts.path + f"?{parts.query}" * bool(parts.query), body, headers)
        reply = connection.getresponse()
        if headers := add_precondition(headers, reply.status, reply.headers):
            return send_request(url, method, body, headers, timeout_s=timeout_s)
        response.body, response.status, response.is_complete = reply.read(), reply.status, True
        response.headers = {name.lower(): value for name, value in reply.getheaders()}
    except (OSError, http.client.HTTPException) as error:
        response.body = repr(error).encode()
    finally:
        connection.close()
    response.finished_at = get_time()
    return response


def parse_metrics(response: Response) -> dict[str, float]:
    """Returns the samples of a reply to /metrics, without the prefix `livetier_`."""
    samples = re.findall(r"^livetier_(\S+) (\S+)$", response.body.decode(), re.MULTILINE)
    return {name: float(value) for name, value in samples}
