"""Measures how late the reference ladder's bursts arrive over one lossy TCP path, for each transport option.

Usage (as root): tail_latency.py ROUND_TRIP_MS JITTER_MS LOSS_PERCENT DURATION_S VARIANT...
A variant is a list of options joined by `+`:
  plain       BBR with the kernel's default timeouts
  reno        Reno instead of BBR
  thin        TCP_THIN_LINEAR_TIMEOUTS
  rto=MS      TCP_RTO_MIN_US
  pad=MS      The sender writes an empty frame MS after its last write, and after 2, 4 and 8 times as long
  ack=MS      The receiver does the same after its last read
  stripe=N    Each burst is divided among N connections
  hedge=MS    After MS and a round trip without a byte, the rest is requested on the next connection
  restart=N   BBR is initialized again before every Nth burst
  pool=N      The connections among which `hedge` rotates (2)
"""

import asyncio, multiprocessing, os, socket, struct, subprocess, sys, time

ROUND_TRIP_MS, JITTER_MS, LOSS_PERCENT, DURATION_S = map(float, sys.argv[1:5])
INTERVAL_S, FRAME_BYTES, WARM_UP_BURSTS = 1 / 3, 16384, 9
BURST_COUNT = int(DURATION_S / INTERVAL_S)
HEADER = struct.Struct("iii")
PADDING = HEADER.pack(-1, 0, 0)


def get_length(index, options):
    return int(788_000 * (0.8 if index % 6 else 2) / options.get("stripe", 1))


class Peer:
    def __init__(self, reader, writer, options, padding_key):
        self.reader, self.writer, self.padding_s, self.timer = reader, writer, options.get(padding_key, 0) / 1e3, None
        sock = writer.get_extra_info("socket")
        sock.setsockopt(6, socket.TCP_CONGESTION, b"reno" if "reno" in options else b"bbr")
        sock.setsockopt(6, socket.TCP_NOTSENT_LOWAT, 128 << 10)
        sock.setsockopt(6, 16, "thin" in options)
        if "rto" in options:
            sock.setsockopt(6, 45, options["rto"] * 1000)

    def schedule_padding(self, count=0):
        if self.timer:
            self.timer.cancel()
        if count:
            self.writer.write(PADDING)
        if self.padding_s and count < 4:
            self.timer = asyncio.get_running_loop().call_later(self.padding_s * 2 ** max(count - 1, 0), self.schedule_padding, count + 1)


async def run_sender(port, options, start):
    owners = {}

    async def send_burst(peer, index, offset):
        await asyncio.sleep(start + index * INTERVAL_S - time.time())
        if "restart" in options and index % options["restart"] == 0:
            for name in (b"reno", b"bbr"):
                peer.writer.get_extra_info("socket").setsockopt(6, socket.TCP_CONGESTION, name)
        length = get_length(index, options)
        while offset < length and (owners[index] is peer or "stripe" in options):
            count = min(FRAME_BYTES, length - offset)
            peer.writer.write(HEADER.pack(index, offset, count) + bytes(count))
            offset += count
            await peer.writer.drain()
            peer.schedule_padding()

    async def serve(reader, writer):
        peer, tasks = Peer(reader, writer, options, "pad"), []
        while True:
            index, offset, _ = HEADER.unpack(await reader.readexactly(HEADER.size))
            if index >= 0:
                owners[index] = peer
                tasks.append(asyncio.create_task(send_burst(peer, index, offset)))

    await asyncio.start_server(serve, "10.9.0.2", port)
    await asyncio.sleep(DURATION_S + 30)


async def run_receiver(port, variant, options, start):
    await asyncio.sleep(0.5)
    stripe_count = options.get("stripe", 1)
    count = options.get("pool", 2) if "hedge" in options else stripe_count
    peers = [Peer(*await asyncio.open_connection("10.9.0.2", port, limit=1 << 22), options, "ack") for _ in range(count)]
    offsets, delays, read_at = {}, {}, [0.0] * count

    async def read_frames(number):
        while True:
            index, offset, length = HEADER.unpack(await peers[number].reader.readexactly(HEADER.size))
            await peers[number].reader.readexactly(length)
            key = (index, number % stripe_count)
            if index >= 0:
                read_at[number] = time.time()
                peers[number].schedule_padding()
                if offset <= offsets.get(key, 0) < offset + length:
                    offsets[key] = offset + length
                    if all(offsets.get((index, stripe)) == get_length(index, options) for stripe in range(stripe_count)):
                        delays[index] = time.time() - start - index * INTERVAL_S

    tasks = [asyncio.create_task(read_frames(number)) for number in range(count)]
    requested_end, oldest, current, moved_at, hedge_count = 0, 0, 0, 0, 0
    while time.time() < start + DURATION_S + 3:
        now = time.time()
        while oldest in delays:
            oldest += 1
        waiting_since = max(read_at[current], moved_at, start + oldest * INTERVAL_S)
        if "hedge" in options and oldest < BURST_COUNT and now > waiting_since + (options["hedge"] + ROUND_TRIP_MS + JITTER_MS) / 1e3:
            current, moved_at, requested_end, hedge_count = (current + 1) % count, now, oldest, hedge_count + 1
        while requested_end < min(BURST_COUNT, (now - start) / INTERVAL_S + 2):
            for peer in peers if stripe_count > 1 else [peers[current]]:
                peer.writer.write(HEADER.pack(requested_end, offsets.get((requested_end, 0), 0), 0))
            requested_end += 1
        await asyncio.sleep(0.005)
    values = sorted(1e3 * delays.get(index, 9.999) for index in range(WARM_UP_BURSTS, BURST_COUNT))
    p50, p90, p99, worst = (round(values[int(q * (len(values) - 1))]) for q in (0.5, 0.9, 0.99, 1))
    print(f"{variant:28} p50 {p50:5} p90 {p90:5} p99 {p99:5} max {worst:5} hedges {hedge_count}", flush=True)
    os._exit(0)


def run_side(is_sender, port, variant, start):
    options = {name: int(value or 1) for name, _, value in (option.partition("=") for option in variant.split("+"))}
    if is_sender:
        import ctypes
        ctypes.CDLL(None).setns(os.open("/run/netns/far", os.O_RDONLY), 0)
        sys.stderr = open(os.devnull, "w")
    asyncio.run(run_sender(port, options, start) if is_sender else run_receiver(port, variant, options, start))


if os.getpid() != 1:
    os.execvp("unshare", ["unshare", "-nmpf", "--mount-proc", "--kill-child", sys.executable, *sys.argv])
subprocess.run(f"""set -e; mount -t tmpfs tmpfs /run; ip netns add far; ip tuntap add a mode tap; ip tuntap add b mode tap
    echo tap://a > /run/a; echo tap://b > /run/b
    setsid -f sh -c 'sleep infinity | wirefilter -v /run/a:/run/b -d {ROUND_TRIP_MS / 2 + JITTER_MS / 2}+{JITTER_MS / 2}' >/dev/null 2>&1
    sleep 0.5; ip link set dev b netns far; ip addr add 10.9.0.1/24 dev a; ip -n far addr add 10.9.0.2/24 dev b
    ip link set dev a txqueuelen 10000 up; ip -n far link set dev b txqueuelen 10000 up
    for prefix in '' 'ip netns exec far'; do
        $prefix nft 'table ip t {{ chain c {{ type filter hook input priority 0; numgen random mod 10000 < {int(LOSS_PERCENT * 100)} drop; }}; }}'
    done""", shell=True, check=True)
print(f"# round trip {ROUND_TRIP_MS} ms, jitter {JITTER_MS} ms, loss {LOSS_PERCENT}%", flush=True)
variants, start = sys.argv[5:], time.time() + 3
processes = [multiprocessing.Process(target=run_side, daemon=True, args=(is_sender, 5000 + index, variant, start + index * INTERVAL_S / len(variants)))
             for is_sender in (False, True) for index, variant in enumerate(variants)]
for process in processes:
    process.start()
for process in processes[:len(variants)]:
    process.join()
