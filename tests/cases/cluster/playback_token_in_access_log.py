"""A viewer's playback token is written to the edge's access log, inside the CMCD report.

Promise (SE-13): docs/playback-api.md, Playback tokens: "Tokens appear in no log and in no cache key of the cluster."
Trigger: Shaka Player 5.3.8 with CMCD enabled plays a protected, steered DASH stream, and its edge stops answering.
Shaka repeats the request on the other pathway. Its `nor` key still names the first pathway, so it is an absolute URL
that starts with /t/TOKEN/. The script sends such a request, with the report in the query and then in a header.
Expected: the edge's log does not contain the token's signature.
With --control, `nor` is a relative URL, as it is while both requests use one pathway.
"""

import time
from urllib.parse import quote

from protocol_support import IS_CONTROL, Stream, log_event, require_setup, run_case, wait_until


def find_violations(cluster) -> list[str]:
    stream, config_arguments = Stream(cluster, part_bytes=1000), ["--config", str(cluster.config_path)]
    stream.publish_parts(12)
    stream.wait_until_listed()
    cluster.run_command("playback-token", "add-key", *config_arguments)
    token = cluster.run_command(
        "playback-token", "create", "--stream", "final", "--ttl", "14400", *config_arguments
    ).strip()
    cluster.config_path.write_text(cluster.config_path.read_text() + 'protected_streams = ["final"]\n')
    require_setup(
        wait_until(lambda: cluster.fetch_from_edge("/live/final/master.m3u8")[0] == 403, 10),
        "the stream is not protected",
    )
    directory_path = f"/t/{token}{stream.track_path}"
    next_url = "s1.m4s" if IS_CONTROL else f"https://edge-2.example.com{directory_path}s1.m4s"
    report = f'br=754,d=2000,dl=0,nor="{quote(next_url, safe="")}",ot=v,rtp=15100,sf=d,sid="viewer",st=l,su,tb=754'
    for query, headers in [(f"?CMCD={quote(report, safe='')}", {}), ("", {"CMCD-Request": report})]:
        # By default each thread logs one request a second.
        time.sleep(1.2)
        require_setup(
            cluster.fetch_from_edge(f"{directory_path}s0.m4s{query}", headers)[0] == 200, "the segment is not served"
        )
    time.sleep(1)
    lines = [line for line in (cluster.directory / "edge-1.log").read_text().splitlines() if "s0.m4s" in line]
    log_event(f"logged_request_count={len(lines)}")
    return [f"the log contains the token: {line}" for line in lines if token.rpartition(".")[2] in line]


run_case(find_violations)
