"""This host's server of the distributed MinIO store, and the rates that define the floor."""

import json
import os
import shutil
import statistics
import time
from collections.abc import Container
from pathlib import Path
from typing import Any

from cluster.host_group import HostGroup
from machine import run_command

BUCKET = "rangesort"
STORE_PORT = 9000
ENDPOINT_URL = f"http://127.0.0.1:{STORE_PORT}"
REGION = "us-east-1"
START_HOST_SCRIPT = Path(__file__).resolve().parents[2] / "deploy/start_host.sh"
FLOOR_ACTIONS = ("put", "get", "exchange")
# Lets each host start cluster_floor, and connect to all others, before the common start time.
FLOOR_START_DELAY_SECONDS = 4


class Store:
    """Starts the server unless it is running. It outlives the benchmark, with its objects."""

    def __init__(self, group: HostGroup, directory: Path) -> None:
        self._group = group
        self._directory = directory
        run_command([START_HOST_SCRIPT, "--directory", directory, "--bucket", BUCKET,
                     "--coordinators", "none", "--workers", 0, "--store-tls", "off", *group.hosts])
        os.environ.update(AWS_ENDPOINT_URL=ENDPOINT_URL, AWS_REGION=REGION,
                          AWS_EC2_METADATA_DISABLED="true")
        self.process_id = int((directory / "store.pid").read_text())
        group.wait_for_all()

    def get_url(self, prefix: str) -> str:
        return f"s3://{BUCKET}/{prefix}"

    def upload_file(self, path: Path, url: str) -> None:
        credentials = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
        run_command(["curl", "--silent", "--show-error", "--fail", "--retry", 5,
                     "--retry-all-errors", "--aws-sigv4", f"aws:amz:{REGION}:s3", "--config", "-",
                     "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--upload-file", path,
                     f"{ENDPOINT_URL}/{url.removeprefix('s3://')}"], input=f"user = {credentials}")

    def delete_prefix(self, prefix: str, kept_names: Container[str] = ()) -> None:
        """Must be called on all hosts, each of which deletes its own shards.

        After a DELETE request, MinIO would keep the files for minutes and then delete them during
        a timed run.
        """
        self._group.wait_for_all()
        for path in (self._directory / "store" / BUCKET / prefix).glob("*"):
            if path.name not in kept_names:
                shutil.rmtree(path, ignore_errors=True)
        os.sync()
        self._group.wait_for_all()

    def get_floor_rates(self, is_refresh: bool, duration_seconds: int) -> dict[str, float]:
        """Returns each action's mean MB/s per host, measured once for a store or if refreshed."""
        path = self._directory / "floor.json"
        if is_refresh or not all(self._group.gather_values(path.exists())):
            path.write_text(json.dumps({action: self._measure_rate(action, duration_seconds)
                                        for action in FLOOR_ACTIONS}))
            self.delete_prefix("floor")
        return dict(json.loads(path.read_text()))

    def _measure_rate(self, action: str, duration_seconds: int) -> float:
        start_time = self._group.share_first_value(int(time.time()) + FLOOR_START_DELAY_SECONDS)
        output = run_command([
            "cluster_floor", action, *self._group.hosts, "--url", self.get_url("floor"),
            "--host-index", self._group.index, "--start-time", start_time,
            "--seconds", duration_seconds])
        return float(statistics.mean(self._group.gather_values(float(output.split("=")[1]))))


def compute_floor_seconds(rates: dict[str, float], host_count: int, input_bytes: int,
                          shuffle_bytes: int) -> dict[str, float]:
    """Returns the times to GET the input, exchange the stored runs and PUT the output."""
    sizes = {"get": input_bytes, "exchange": shuffle_bytes, "put": input_bytes}
    return {action: size / (rates[action] * 1e6 * host_count) for action, size in sizes.items()}


def compute_transfer_seconds(rates: dict[str, float], host_count: int,
                             status: dict[str, Any]) -> float:
    """Returns the time to move the bytes that this job stored, with one read of its output."""
    input_bytes, output_bytes = (status.get(f"stored_{name}_bytes") or status["input_bytes"]
                                 for name in ("input", "output"))
    sizes = {"get": input_bytes + output_bytes, "exchange": status["shuffle_bytes"],
             "put": output_bytes}
    return float(sum(size / (rates[action] * 1e6 * host_count) for action, size in sizes.items()))
