"""Origins whose snapshots are unreadable form a new, empty cluster, and delete all their part files.

Triggers, selected with `kind=`:
  survivor  Two origins are lost, and the survivor reboots with an erased page file.
  sector    The same with one erased sector in a page file and in each snapshot. The operator runs `recover`, and the stream
            must survive.
  latent    A page file of each running origin is erased, 12 s and several snapshots apart. All three processes
            then restart. The origins never verify or rewrite a page file, so each had an intact copy only in memory.
  backup    Each running origin is copied file by file in name order, as rsync does, and a snapshot is written between
            the listing of `log/` and the copy of `snapshot.v3`. No byte is damaged. All three backups are restored.
Expected: the stream survives, or the origins stay unready and keep their part files until the operator decides.
The control erases nothing, or publishes nothing during the copy.
"""

import json
import os
import random
import shutil
import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import IS_CONTROL, get_option, log_event, require_condition
from support.procedures import find_position_file, get_stream
from support.runner import run_case

KIND = get_option("kind", "survivor")
BATCH_SEGMENTS = 50


class BatchPublisher:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment, self.next_msn = deployment, 0
        track = {"name": "v0", "kind": "video", "bandwidth": 100_000, "codecs": "avc1.64001e"}
        self.send_ingest("PUT", "", json.dumps({"target_duration_s": 2, "part_target_s": 1, "tracks": [track]}))
        self.send_ingest("PUT", "/tracks/v0/init", b"init")

    def send_ingest(self, method: str, suffix: str, body) -> None:
        token = self.deployment.read_token("ingest")
        path = f"/v1/streams/final{suffix}"
        response = self.deployment.send_cleartext("origin-1", path, method=method, body=body, token=token)
        require_condition(response.is_success, f"{method} {path}: {response.describe()}")

    def publish_batches(self, batch_count: int) -> None:
        for _ in range(batch_count):
            body = b"".join(
                f"{msn}/{part}?duration_us=1000000&independent={1 - part}&last={part} 300\n".encode()
                + random.randbytes(300)
                for msn in range(self.next_msn, self.next_msn + BATCH_SEGMENTS)
                for part in (0, 1)
            )
            self.send_ingest("POST", "/tracks/v0/parts", body)
            self.next_msn += BATCH_SEGMENTS

    def cause_snapshot_with_pages(self) -> None:
        self.publish_batches(4)
        time.sleep(2.5)  # The origins pack pages every 2 s.
        self.publish_batches(8)
        time.sleep(0.5)


def erase_files(deployment: Deployment, name: str) -> None:
    directory = deployment.get_data_directory(name)
    paths = [max(directory.glob("log/pages-*"), key=lambda path: path.stat().st_size)]
    for path in paths + (list(directory.glob("log/snapshot*")) if KIND == "sector" else []):
        with open(path, "r+b") as stored_file:
            stored_file.write(bytes(0 if IS_CONTROL else 4096 if KIND == "sector" else path.stat().st_size))


def copy_running_origins(deployment: Deployment, publisher: BatchPublisher) -> None:
    machines = deployment.directory / "machines"
    paths = sorted(path for name in ORIGINS for path in deployment.get_data_directory(name).rglob("*.v*"))
    early_paths = [path for path in paths if path.parent.name == "log" and path.name < "snapshot"]
    for group in (early_paths, [path for path in paths if path not in early_paths]):
        for path in group:
            target = deployment.directory / "backup" / path.relative_to(machines)
            target.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(path, target)
        if group is early_paths and not IS_CONTROL:
            publisher.cause_snapshot_with_pages()


def stop_origins(deployment: Deployment, is_reboot: bool) -> None:
    for name in ORIGINS:
        position_path = find_position_file(deployment, name)
        deployment.stop_node(name)
        if is_reboot:
            os.remove(position_path)


def run_scenario(deployment: Deployment):
    deployment.write_configuration("\n[origin]\nsnapshot_log_bytes = 65536")
    for name in deployment.nodes:
        deployment.start_node(name)
    deployment.require_ready()
    publisher = BatchPublisher(deployment)
    publisher.cause_snapshot_with_pages()
    if KIND in ("survivor", "sector"):
        stop_origins(deployment, is_reboot=True)
        erase_files(deployment, "origin-1")
        deployment.wipe_disk("origin-2")
        deployment.wipe_disk("origin-3")
    elif KIND == "latent":
        for name in ORIGINS:
            erase_files(deployment, name)
            publisher.cause_snapshot_with_pages()
            time.sleep(9)
            deployment.run_command("status", "--check-nodes", *CONFIG_ARGUMENTS)
        stop_origins(deployment, is_reboot=False)
    else:
        copy_running_origins(deployment, publisher)
        stop_origins(deployment, is_reboot=True)
        for name in ORIGINS:
            deployment.wipe_disk(name)
        shutil.copytree(deployment.directory / "backup", deployment.directory / "machines", dirs_exist_ok=True)

    def count_part_bytes() -> int:
        return sum(path.stat().st_size for path in deployment.get_data_directory("origin-1").glob("parts/*.parts"))

    previous_bytes = count_part_bytes()
    for name in ORIGINS:
        deployment.start_node(name)
    if KIND == "sector":
        time.sleep(5)
        deployment.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS, is_checked=False)
    time.sleep(35)
    exit_status = deployment.run_command("status", "--check-nodes", *CONFIG_ARGUMENTS, is_checked=False).returncode
    has_stream = "epoch" in get_stream(deployment, "final")
    log_event(f"{exit_status=} {has_stream=} part bytes of origin-1: {previous_bytes} -> {count_part_bytes()}")
    violations = ["the stream is gone, and `status --check-nodes` passes"] * (exit_status == 0 and not has_stream)
    violations += ["the recovery has not kept the stream"] * (KIND == "sector" and not has_stream)
    return violations + ["origin-1 has deleted its part files"] * (count_part_bytes() == 0)


if __name__ == "__main__":
    run_case(run_scenario, Deployment())
