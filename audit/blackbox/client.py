"""HTTP/1.1 and HTTP/2 clients that record times and framing, and never retry."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import h2.config
import h2.connection
import h2.errors
import h2.events
import h2.exceptions
import h2.settings
import h11

Headers = dict[str, str]
Body = bytes | AsyncIterator[bytes] | None
Socket = tuple[asyncio.StreamReader, asyncio.StreamWriter]

REFUSAL_TIMEOUT_S = 60
READ_BYTES = 1 << 18
HTTP2_WINDOW_BYTES = 1 << 24


@dataclass
class Response:
    """One request and its outcome. `status` is 0 if no headers arrived."""

    request: str
    sent: float
    started: float = 0.0
    ended: float = 0.0
    status: int = 0
    headers: Headers = field(default_factory=dict)
    body: bytearray = field(default_factory=bytearray)
    complete: bool = False
    error: str = ""

    def __str__(self) -> str:
        return (
            f"{self.request} -> {self.status} in {self.ended - self.sent:.3f} s, "
            f"{len(self.body)} bytes {bytes(self.body[: 160 if self.status >= 400 else 8])!r} {self.error}"
        )

    @property
    def succeeded(self) -> bool:
        return self.complete and 200 <= self.status < 300

    def append_data(self, data: bytes | bytearray) -> None:
        if data and not self.body:
            self.started = time.time()
        self.body += data


class Client:
    """A client of one listener. A body iterator that raises OSError cuts its upload."""

    protocol = ""

    def __init__(self, base_url: str, ca_certificate: str) -> None:
        self.url = urlsplit(base_url)
        self.repeats_refusals = False
        self.tls: ssl.SSLContext | None = None
        if self.url.scheme == "https":
            self.tls = ssl.create_default_context(cafile=ca_certificate)
            self.tls.verify_flags |= ssl.VERIFY_X509_STRICT
            self.tls.set_alpn_protocols([self.protocol])

    async def send_request(
        self,
        method: str,
        path: str,
        headers: Headers | None = None,
        body: Body = None,
        timeout_s: float = 20,
    ) -> Response:
        """With `repeats_refusals`, follows the Retry-After of a 503, which a busy machine can cause at any time."""
        deadline = time.time() + REFUSAL_TIMEOUT_S
        while True:
            response = await self._send_once(method, path, headers, body, timeout_s)
            retry_after = response.headers.get("retry-after", "")
            can_repeat = self.repeats_refusals and not isinstance(body, AsyncIterator) and time.time() < deadline
            if not (can_repeat and response.status == 503 and retry_after.isdigit()):
                return response
            await asyncio.sleep(int(retry_after))

    async def _send_once(
        self, method: str, path: str, headers: Headers | None, body: Body, timeout_s: float
    ) -> Response:
        description = f"{method} {self.url.geturl()}{path[:200]} {self.protocol}"
        response = Response(description, time.time())
        headers = dict(headers or {})
        if isinstance(body, bytes):
            headers["content-length"] = str(len(body))
            body = iterate_chunks([body])
        try:
            async with asyncio.timeout(timeout_s):
                await self._exchange(method, path, headers, body, response)
        except (OSError, h11.ProtocolError, h2.exceptions.H2Error) as error:
            response.error = repr(error)
        response.ended = time.time()
        response.started = response.started or response.ended
        return response

    async def get(self, path: str, headers: Headers | None = None) -> Response:
        return await self.send_request("GET", path, headers)

    def close(self) -> None:
        raise NotImplementedError

    async def _open_socket(self) -> Socket:
        return await asyncio.open_connection(
            "127.0.0.1",
            self.url.port,
            ssl=self.tls,
            server_hostname=self.url.hostname if self.tls else None,
            limit=READ_BYTES,
        )

    async def _exchange(
        self, method: str, path: str, headers: Headers, body: AsyncIterator[bytes] | None, response: Response
    ) -> None:
        raise NotImplementedError


class Http1Client(Client):
    """Opens a connection for each concurrent request, and reuses idle ones."""

    protocol = "http/1.1"

    def __init__(self, base_url: str, ca_certificate: str) -> None:
        super().__init__(base_url, ca_certificate)
        self._idle: list[Socket] = []

    def close(self) -> None:
        while self._idle:
            self._idle.pop()[1].transport.abort()

    async def _exchange(
        self, method: str, path: str, headers: Headers, body: AsyncIterator[bytes] | None, response: Response
    ) -> None:
        if any(reader.at_eof() or writer.is_closing() for reader, writer in self._idle):
            self.close()
        reader, writer = self._idle.pop() if self._idle else await self._open_socket()
        if body and "content-length" not in headers:
            headers["transfer-encoding"] = "chunked"
        codec = h11.Connection(h11.CLIENT)
        fields = list({"host": self.url.netloc, **headers}.items())
        try:
            writer.write(self._encode_head(codec, h11.Request(method=method, target=path, headers=fields)))
            async for chunk in body or iterate_chunks([]):
                writer.write(codec.send(h11.Data(chunk)))
                await writer.drain()
            writer.write(codec.send(h11.EndOfMessage()))
            while not response.complete:
                match codec.next_event():
                    case h11.NEED_DATA:
                        codec.receive_data(await reader.read(READ_BYTES))
                    case h11.Response() as head:
                        response.status = head.status_code
                        response.headers = {name.decode(): value.decode() for name, value in head.headers}
                    case h11.Data(data=data):
                        response.append_data(data)
                    case h11.EndOfMessage():
                        response.complete = True
        finally:
            if response.complete and codec.their_state is h11.DONE:
                self._idle.append((reader, writer))
            else:
                writer.transport.abort()

    def _encode_head(self, codec: h11.Connection, request: h11.Request) -> bytes:
        return codec.send(request)


class Http10Client(Http1Client):
    protocol = "http/1.0"

    def _encode_head(self, codec: h11.Connection, request: h11.Request) -> bytes:
        """h11 reads responses of both versions, but writes only HTTP/1.1."""
        return codec.send(request).replace(b" HTTP/1.1\r\n", b" HTTP/1.0\r\n", 1)


class Http2Client(Client):
    """Multiplexes requests on one connection, which it reopens after a failure."""

    protocol = "h2"

    def __init__(self, base_url: str, ca_certificate: str) -> None:
        super().__init__(base_url, ca_certificate)
        self.stream_window_bytes = HTTP2_WINDOW_BYTES
        self._session: _Http2Session | None = None
        self._connect_lock = asyncio.Lock()

    def close(self) -> None:
        if self._session:
            self._session.receiver.cancel()
            self._session = None

    async def _exchange(
        self, method: str, path: str, headers: Headers, body: AsyncIterator[bytes] | None, response: Response
    ) -> None:
        async with self._connect_lock:
            if not self._session or self._session.receiver.done():
                self._session = _Http2Session(await self._open_socket(), self.stream_window_bytes)
        pseudo_headers = {":method": method, ":scheme": self.url.scheme, ":authority": self.url.netloc, ":path": path}
        await self._session.run_stream(pseudo_headers | headers, body, response)


async def iterate_chunks(chunks: list[bytes], delay_s: float = 0, cut: bool = False) -> AsyncIterator[bytes]:
    """Yields a request body, with `delay_s` after each chunk. `cut` aborts it at the end."""
    for chunk in chunks:
        yield chunk
        if delay_s:
            await asyncio.sleep(delay_s)
    if cut:
        raise ConnectionAbortedError("the client cut the upload")


class _Http2Session:
    def __init__(self, socket: Socket, stream_window_bytes: int) -> None:
        self._reader, self._writer = socket
        self._codec = h2.connection.H2Connection(h2.config.H2Configuration())
        self._codec.initiate_connection()
        self._codec.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: stream_window_bytes})
        self._codec.increment_flow_control_window(HTTP2_WINDOW_BYTES)
        self._streams: dict[int, tuple[Response, asyncio.Event]] = {}
        self.receiver = asyncio.create_task(self._receive_frames())

    async def run_stream(self, headers: Headers, body: AsyncIterator[bytes] | None, response: Response) -> None:
        stream_id = self._codec.get_next_available_stream_id()
        self._codec.send_headers(stream_id, list(headers.items()), end_stream=not body)
        finished = asyncio.Event()
        self._streams[stream_id] = (response, finished)
        try:
            async for chunk in body or iterate_chunks([]):
                await self._send_data(stream_id, memoryview(chunk), finished)
            if body and not finished.is_set():
                self._codec.end_stream(stream_id)
            self._flush()
            await finished.wait()
        finally:
            del self._streams[stream_id]
            stream = self._codec.streams.get(stream_id)
            if stream and not stream.closed and not self.receiver.done():
                self._codec.reset_stream(stream_id, h2.errors.ErrorCodes.CANCEL)
                self._flush()

    async def _send_data(self, stream_id: int, data: memoryview, finished: asyncio.Event) -> None:
        while data and not finished.is_set():
            length = min(self._codec.local_flow_control_window(stream_id), self._codec.max_outbound_frame_size)
            if length <= 0:
                await asyncio.sleep(0.002)
                continue
            self._codec.send_data(stream_id, bytes(data[:length]))
            self._flush()
            data = data[length:]

    def _flush(self) -> None:
        data = self._codec.data_to_send()
        if data and not self._writer.is_closing():
            self._writer.write(data)

    async def _receive_frames(self) -> None:
        cause = "the connection was closed"
        try:
            while data := await self._reader.read(READ_BYTES):
                for event in self._codec.receive_data(data):
                    self._handle_event(event)
                self._flush()
        except (OSError, h2.exceptions.H2Error) as error:
            cause = repr(error)
        finally:
            self._writer.transport.abort()
            for response, finished in self._streams.values():
                if not finished.is_set():
                    response.error = cause
                    finished.set()

    def _handle_event(self, event: h2.events.Event) -> None:
        if isinstance(event, h2.events.ConnectionTerminated):
            raise ConnectionResetError(str(event))
        if isinstance(event, h2.events.DataReceived):
            self._codec.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
        stream = self._streams.get(getattr(event, "stream_id", 0))
        if not stream:
            return
        response, finished = stream
        match event:
            case h2.events.ResponseReceived():
                response.headers = {name.decode(): value.decode() for name, value in event.headers}
                response.status = int(response.headers.pop(":status"))
            case h2.events.DataReceived():
                response.append_data(event.data)
            case h2.events.StreamEnded():
                response.complete = True
                finished.set()
            case h2.events.StreamReset() if not response.complete:
                response.error = f"stream reset with code {event.error_code}"
                finished.set()
