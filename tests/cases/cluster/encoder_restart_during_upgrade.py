"""An encoder restart during the rolling upgrade from 0.1.0. LIVETIER_PREVIOUS names the binary of 0.1.0.

Promise: OP-15. The origins may be upgraded "one by one while no live stream has a dead track".
Trigger: only origin-1 is upgraded, and both tracks are live. The encoder restarts just after its video
track has begun a segment. The discontinuity overtakes the previous process's audio upload for that
segment, which origin-1 then rejects. `--control` leaves that upload out.
Expected: the two origins that run 0.1.0 keep running.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    require_condition("LIVETIER_PREVIOUS" in os.environ, "LIVETIER_PREVIOUS is not set")
    deployment.binaries = {
        name: os.path.abspath(os.environ["LIVETIER_PREVIOUS"]) for name in [*deployment.nodes, "operator"]
    }
    deployment.start_cluster()
    del deployment.binaries["origin-1"]
    deployment.restart_node(deployment.nodes["origin-1"])

    def send_ingest(suffix: str, body=b"", method="PUT") -> Response:
        return deployment.send_cleartext(
            "origin-1", f"/v1/streams/final{suffix}", method=method, body=body, token=deployment.read_token("ingest")
        )

    def upload_part(track: str, msn: int, part: int) -> Response:
        return send_ingest(
            f"/tracks/{track}/parts/{msn}/{part}?duration_us=333333&independent=true", random.randbytes(1000)
        )

    tracks = [
        {"name": "video", "kind": "video", "bandwidth": 400000, "codecs": "avc1.64001e"},
        {"name": "audio", "kind": "audio", "bandwidth": 128000, "codecs": "mp4a.40.2"},
    ]
    responses = [send_ingest("", json.dumps({"target_duration_s": 2, "part_target_s": 0.334, "tracks": tracks}))]
    responses += [send_ingest(f"/tracks/{track}/init", random.randbytes(700)) for track in ("video", "audio")]
    responses += [upload_part(track, 0, part) for part in range(6) for track in ("video", "audio")]
    responses += [upload_part("video", 1, 0), send_ingest("/discontinuity", method="POST")]
    require_condition(all(response.status in (200, 201) for response in responses), f"an upload failed: {responses}")
    if not IS_CONTROL:
        log_event(f"the late audio upload got {upload_part('audio', 1, 0).status}")
    time.sleep(2)
    log_event(f"the restarted encoder's first upload got {upload_part('video', 2, 0).status}")
    nodes = [deployment.nodes[name] for name in ORIGINS]
    return [
        f"{node.name} exited: {(deployment.directory / f'{node.name}@{node.host}.log').read_text().splitlines()[-1]}"
        for node in nodes
        if deployment.get_process(node).poll() is not None
    ]


run_case(find_violations)
