"""An edge whose live viewers need a small share of its link refuses new viewers for many seconds.

Promise: docs/resilience-edge.md, Admission: viewers are admitted until the established ones would take 93% of the
thread, and "viewers who catch up can fill it without harm".
Trigger, by `trigger=`, on one thread with `edge.link_mbit_per_s` = 60, before 20 viewers of 0.2 Mbit/s join within 5 s:
  downloads   3 clients copy old segments as fast as they can, each on one persistent connection.
  reconnects  1 client does the same, with a new connection for each segment.
  proxy       A proxy's connection carries 100 viewers. One client opens 400 reloads once, and leaves after 1.5 s.
  held        50 viewers play. One client opens 500 reloads on a new connection every 1.5 s.
  parallel    40 viewers play on 150 Mbit/s. One client keeps `requests=` (200) old parts open on one connection. It
              connects after them, or before them with `senior=1`.
Expected: every viewer joins within 1.5 s and is never over 3 parts behind.
`--control` omits the disturbing clients.
"""

import asyncio
import collections
import contextlib

import h2.config
import h2.connection
import h2.events
import h2.settings
from support.client import Client
from support.cluster import Cluster
from support.environment import HOST, IS_CONTROL, get_option, get_time, log_event
from support.ingest import create_stream, publish_parts
from support.runner import run_case

TRIGGER = get_option("trigger", "downloads")
VIEWER_COUNT, PART_BYTES, MAX_JOIN_DELAY_S = 20, 8000, 1.5
MULTIVARIANT_PATH = "/live/match/master.m3u8"


class MultiplexedClient:
    """One HTTP/2 connection with concurrent requests, whose results are their statuses."""

    async def connect(self, cluster):
        self.reader, self.writer = await asyncio.open_connection(HOST, cluster.ports["edge-1"], ssl=cluster.tls_context)
        self.session = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="utf-8"))
        self.session.initiate_connection()
        self.session.increment_flow_control_window(1 << 30)
        self.futures, self.statuses = {}, {}
        self.task = asyncio.create_task(self.read_responses())
        return self

    def flush_output(self):
        self.writer.write(self.session.data_to_send())

    def send_request(self, path):
        stream_id, loop = self.session.get_next_available_stream_id(), asyncio.get_running_loop()
        fields = [(":method", "GET"), (":path", path), (":scheme", "https"), (":authority", HOST)]
        self.session.send_headers(stream_id, fields, end_stream=True)
        self.futures[stream_id] = loop.create_future()
        loop.call_soon(self.flush_output)
        return self.futures[stream_id]

    async def read_responses(self):
        while data := await self.reader.read(1 << 20):
            for event in self.session.receive_data(data):
                if isinstance(event, h2.events.ResponseReceived):
                    self.statuses[event.stream_id] = int(dict(event.headers)[":status"])
                elif isinstance(event, (h2.events.StreamEnded, h2.events.StreamReset)):
                    with contextlib.suppress(KeyError, asyncio.InvalidStateError):
                        self.futures.pop(event.stream_id).set_result(self.statuses.pop(event.stream_id, 0))
            self.flush_output()

    def close(self):
        self.task.cancel()
        self.writer.close()


async def run_scenario(cluster):
    old_directory = await create_stream(cluster, "old", ["v0"])
    await publish_parts(cluster, "old", ["v0"], range(36), 0, 200_000)
    await publish_parts(cluster, "old", ["v0"], range(36, 96), 0, 100)
    track_path = await create_stream(cluster, "match", ["v0"]) + "v0/"
    await publish_parts(cluster, "match", ["v0"], range(12), 0, PART_BYTES)
    next_index, counts, join_delays_s, start = 12, collections.Counter(), [], get_time()

    async def publish_stream():
        nonlocal next_index
        while True:
            await publish_parts(cluster, "match", ["v0"], [next_index], 0, PART_BYTES)
            next_index += 1
            await asyncio.sleep(start + (next_index - 12) / 3 - get_time())

    async def play_stream(client, is_measured):
        started_at = get_time()
        while (status := await client.send_request(MULTIVARIANT_PATH)) != 200:
            counts[f"joins with {status}"] += 1
            await asyncio.sleep(1)
        join_delays_s.extend([round(get_time() - started_at, 1)] * is_measured)
        index = next_index
        while True:
            names = [f"live.m3u8?_HLS_msn={index // 6}&_HLS_part={index % 6}", f"p{index}.m4s"]
            if await asyncio.gather(*(client.send_request(track_path + name) for name in names)) == [200, 200]:
                index += 1
                counts["late parts" if is_measured else "late parts of earlier viewers"] += next_index - index > 3
            else:
                counts["refused reloads"] += 1
                await asyncio.sleep(0.3)

    async def start_viewers(delay_s, viewer_count=1, is_measured=False):
        await asyncio.sleep(delay_s)
        client = await MultiplexedClient().connect(cluster)
        await asyncio.gather(*(play_stream(client, is_measured) for _ in range(viewer_count)))

    async def download_segments():
        await asyncio.sleep(5)
        client = Client(cluster, cluster.ports["edge-1"] + 1)
        for index in range(10**9):
            await client.send_request(f"{old_directory}v0/s{index % 6}.m4s")
            if TRIGGER == "reconnects":
                client.close()

    async def download_in_parallel():
        await asyncio.sleep(0 if get_option("senior", 0) else 4)
        client = await MultiplexedClient().connect(cluster)
        client.session.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: 1 << 24})
        while get_time() < start + 6:
            await client.send_request(f"{old_directory}v0/p40.m4s")
            await asyncio.sleep(0.3)

        async def download_part(index):
            while True:
                await client.send_request(f"{old_directory}v0/p{index % 36}.m4s")

        await asyncio.gather(*map(download_part, range(get_option("requests", 200))))

    async def hold_reloads(request_count, connection_count):
        await asyncio.sleep(8)
        for _ in range(connection_count):
            client = await MultiplexedClient().connect(cluster)
            await client.send_request(MULTIVARIANT_PATH)
            for _ in range(request_count):
                client.send_request(f"{track_path}live.m3u8?_HLS_msn={next_index // 6 + 2}&_HLS_part=0")
            await asyncio.sleep(1.5)
            client.close()

    jobs = [publish_stream(), *(start_viewers(9 + index / 4, is_measured=True) for index in range(VIEWER_COUNT))]
    if TRIGGER == "proxy":
        jobs += [start_viewers(0, 100)] + ([] if IS_CONTROL else [hold_reloads(400, 1)])
    elif TRIGGER == "held":
        jobs += [start_viewers(index / 20) for index in range(50)] + ([] if IS_CONTROL else [hold_reloads(500, 100)])
    elif TRIGGER == "parallel":
        jobs += [start_viewers(0.5 + index / 20) for index in range(40)] + (
            [] if IS_CONTROL else [download_in_parallel()]
        )
    elif not IS_CONTROL:
        jobs += [download_segments() for _ in range(3 if TRIGGER == "downloads" else 1)]
    tasks = [*map(asyncio.create_task, jobs)]
    for _ in range(11):
        await asyncio.sleep(2)
        metrics = await cluster.fetch_metrics("edge-1")
        limit, utilization = metrics["edge_viewer_limit"], metrics["edge_utilization_ratio"]
        log_event(f"viewer_limit={limit} utilization={utilization:.2f} joined={len(join_delays_s)} {dict(counts)}")
    for task in tasks:
        task.cancel()
    log_event(f"join_delays_s={join_delays_s}")
    late_count = VIEWER_COUNT - sum(delay_s <= MAX_JOIN_DELAY_S for delay_s in join_delays_s)
    if late_count or counts["late parts"] or counts["late parts of earlier viewers"]:
        return f"{late_count} viewers joined late or never ({VIEWER_COUNT - len(join_delays_s)} never), {dict(counts)}"


if __name__ == "__main__":
    settings = f"[edge]\nthreads = 1\nlink_mbit_per_s = {150 if TRIGGER == 'parallel' else 60}"
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1, has_proxies=False, settings=settings))
