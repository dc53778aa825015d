"""No archive can be started on S3 with a role that may only get and put objects.

Promise: an `s3://` output works with the standard variables. docs/archive.md names no further permission.
Trigger: a mock of S3 answers 403 for a missing key, as Amazon documents for a role without s3:ListBucket.
`--control` answers 404.
Expected: the command exits with 0, or its error names the missing permission s3:ListBucket.
"""

from support.cluster import Cluster
from support.commands import start_command, wait_for_command
from support.environment import IS_CONTROL, log_event
from support.mock_s3 import MockS3
from support.runner import run_case
from support.writers import RecordingWriter


async def run_scenario(cluster) -> None:
    writer, mock = RecordingWriter(cluster), MockS3(missing_status=404 if IS_CONTROL else 403)
    await writer.create_stream()
    await writer.send_segments("v0", range(3))
    arguments = ["archive", "final", "--output", "s3://bucket/final", "--no-follow"]
    status, output = await wait_for_command(start_command(cluster, *arguments, environment=mock.environment))
    log_event(f"archive: status={status} {output}")
    if status != 0 and "ListBucket" not in output:
        cluster.add_violation("exit", "the command fails, and does not name the permission")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
