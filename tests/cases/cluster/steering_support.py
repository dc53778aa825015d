"""Steering requests of a stock HLS player, for the cases that use `operator_support`."""

from __future__ import annotations

import json
import re
from urllib.parse import urlsplit

from operator_support import Deployment, require_condition

VIEWER_COUNT = 200


def load_multivariant(deployment: Deployment, edge: str) -> str:
    response = deployment.send_cleartext(edge, "/live/final/master.m3u8?steering=true")
    require_condition(response.status == 200, f"master.m3u8 at {edge} got {response}")
    return response.body.decode()


def parse_server_uri(playlist: str) -> str:
    return re.search(r'SERVER-URI="([^"]+)"', playlist)[1]


def parse_first_pathway(playlist: str) -> str:
    return re.search(r'#EXT-X-CONTENT-STEERING:.*PATHWAY-ID="(\w+)"', playlist)[1]


def poll_steering(deployment: Deployment, edge: str, uri: str) -> dict:
    """Sends the steering request `uri` to `edge`. Any edge can answer any viewer."""
    parts = urlsplit(uri)
    response = deployment.send_cleartext(edge, f"{parts.path}?{parts.query}")
    require_condition(response.status == 200, f"steering.json at {edge} got {response}")
    return json.loads(response.body)
