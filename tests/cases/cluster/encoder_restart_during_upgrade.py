"""An encoder restart during a rolling upgrade. LIVETIER_PREVIOUS names a binary of protocol version 1.

The original script requires the first upgraded origin to become ready beside two old ones. Origins of different protocol
versions now refuse each other, so this one sends the same requests to whichever origins have a quorum.
Expected: no node exits with one or two origins upgraded. The first names the version in its status and answers 503,
and the old two commit. After the third upgrade the stream continues at its position.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    require_condition("LIVETIER_PREVIOUS" in os.environ, "LIVETIER_PREVIOUS is not set")
    deployment.binaries = {
        name: os.path.abspath(os.environ["LIVETIER_PREVIOUS"]) for name in [*deployment.nodes, "operator"]
    }
    deployment.start_cluster()

    def upgrade_origin(name: str) -> None:
        del deployment.binaries[name]
        deployment.stop_node(deployment.nodes[name], signal.SIGTERM)
        deployment.start_node(deployment.nodes[name])
        time.sleep(2)

    upgrade_origin("origin-1")
    warnings = deployment.get_status(deployment.nodes["origin-1"])["warnings"]
    violations = [f"origin-1 does not name the version: {warnings}"] * ("protocol version" not in str(warnings))
    response = deployment.send_cleartext(
        "origin-1", "/v1/streams/final/discontinuity", method="POST", token=deployment.read_token("ingest")
    )
    violations += [f"the upgraded origin answers {response.status}"] * (response.status != 503)

    def send_ingest(suffix: str, body=b"", method="PUT") -> Response:
        return deployment.send_cleartext(
            "origin-2", f"/v1/streams/final{suffix}", method=method, body=body, token=deployment.read_token("ingest")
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
    upgrade_origin("origin-2")
    violations += ["origin-3 exited beside two upgraded origins"] * (
        deployment.get_process(deployment.nodes["origin-3"]).poll() is not None
    )
    upgrade_origin("origin-3")
    status = upload_part("video", 2, 1).status
    violations += [f"the next upload after the upgrade got {status}"] * (status != 201)
    nodes = [deployment.nodes[name] for name in deployment.nodes]
    return violations + [
        f"{node.name} exited: {(deployment.directory / f'{node.name}@{node.host}.log').read_text().splitlines()[-1]}"
        for node in nodes
        if deployment.get_process(node).poll() is not None
    ]


run_case(find_violations)
