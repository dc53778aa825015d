"""An encoder whose token was revoked keeps publishing for as long as its request stays open.

Promise: SE-6 (token changes apply in about 1 s, without a restart), CF-2.
Trigger: ffmpeg sends one long request per track, the second form of docs/encoders.md, with a token for one stream. The token
is revoked.
Expected: the stream stops advancing within 5 s of the time at which the gateway answers 401 to that token.
--control: ffmpeg sends one request per segment.
"""

import asyncio
import json
import subprocess

from audit_support import BINARY, HOST, wait_until
from gateway_support import *


def run_token_command(cluster, *arguments):
    command = [BINARY, "token", *arguments, "--config", str(cluster.directory / "gateway-1.toml"), "--json"]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


async def get_next_msn(cluster) -> int:
    return json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["tracks"][0]["next_msn"]


async def run_scenario(cluster) -> None:
    created = run_token_command(cluster, "create", "--stream", "final")
    token = created["token"]

    async def has_status(expected: int) -> bool:
        return (await cluster.upload_file("final", "manifest.mpd", b"x", token=token)).status == expected

    assert await wait_until(lambda: has_status(200), 5), "the new token was not accepted"
    if IS_CONTROL:
        cluster.tokens["ingest"], ingest_token = token, cluster.tokens["ingest"]
        cluster.start_ffmpeg()
        cluster.tokens["ingest"] = ingest_token
    else:
        command = [
            "ffmpeg",
            "-v",
            "error",
            "-nostdin",
            "-re",
            "-f",
            "lavfi",
            "-i",
            "testsrc2=s=320x180:r=30",
            "-c:v",
            "libx264",
            "-threads",
            "1",
            "-preset",
            "ultrafast",
            "-tune",
            "zerolatency",
            "-g",
            "60",
            "-sc_threshold",
            "0",
            "-f",
            "mp4",
            "-frag_duration",
            "333000",
            "-method",
            "POST",
            "-auth_type",
            "basic",
            "-movflags",
            "+cmaf+empty_moov+delay_moov+default_base_moof+frag_keyframe",
        ]
        url = f"http://encoder:{token}@{HOST}:{cluster.get_gateway_port()}/v1/cmaf/final/video.mp4"
        cluster.helper_processes.append(subprocess.Popen([*command, url], stderr=subprocess.DEVNULL))
    await asyncio.sleep(8)
    run_token_command(cluster, "revoke", created["id"])
    assert await wait_until(lambda: has_status(401), 5), "the revoked token still opens requests"
    await asyncio.sleep(5)
    first_msn = await get_next_msn(cluster)
    await asyncio.sleep(30)
    last_msn = await get_next_msn(cluster)
    log_event(f"next_msn was {first_msn} at 5 s and {last_msn} at 35 s after the revocation")
    if last_msn > first_msn:
        cluster.add_violation("revoked token", f"{last_msn - first_msn} segments were published with the revoked token")


if __name__ == "__main__":
    run_case(run_scenario)
