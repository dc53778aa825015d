"""Names the encoder runs of a case if AUDIT_RUN_NAMES is 1, as `tests/cases/run --run-names` sets it."""

import collections
import os

HAS_RUN_NAMES = os.environ.get("AUDIT_RUN_NAMES") == "1"
start_counts: collections.Counter = collections.Counter()


def create_run_path(stream: str, encoder="ffmpeg", destination=None) -> str:
    """Returns the directory under /v1/cmaf/ for the next start of `encoder`.

    Starts are counted for each `destination`, so an encoder that feeds two gateways has one name on both.
    """
    start_counts[stream, encoder, destination] += 1
    return stream + f"/run={encoder}{start_counts[stream, encoder, destination]}" * HAS_RUN_NAMES
