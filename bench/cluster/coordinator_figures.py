"""What the coordinator on this host did during one job."""

import json
import time
import urllib.request
from typing import Any

from cluster.services import HTTP_ADDRESS, Services
from figures import Figures
from machine import get_peak_rss_bytes
from workloads import MIB

STATUS_INTERVAL_SECONDS = 1


def compute_map_to_reduce_seconds(timeline: list[dict[str, Any]],
                                  start_unix_seconds: float) -> float:
    """Returns the time between the first reduce and the last map that ended before it."""
    reduce_start_ms = min(entry["start_unix_ms"] for entry in timeline if entry["kind"] == "reduce")
    map_end_ms = max([1000 * start_unix_seconds, *(
        entry["end_unix_ms"] for entry in timeline if entry["kind"] == "map"
        and entry["outcome"] == "completed" and entry["end_unix_ms"] <= reduce_start_ms)])
    return float(reduce_start_ms - map_end_ms) / 1000


def compute_reduce_tail_seconds(timeline: list[dict[str, Any]]) -> float:
    """Returns the time from the last start of a reduce that is no backup to the last completion."""
    entries = [entry for entry in timeline if entry["kind"] == "reduce"]
    start_ms = max(entry["start_unix_ms"] for entry in entries if not entry["backup"])
    end_ms = max(entry["end_unix_ms"] for entry in entries if entry["outcome"] == "completed")
    return float(end_ms - start_ms) / 1000


class CoordinatorObserver:
    def __init__(self, services: Services) -> None:
        self._services = services
        self._start_unix_seconds = time.time()
        self._initial_join_count = self._count_worker_joins()
        self._max_status_seconds = 0.0
        self.timeline: list[dict[str, Any]] = []

    def time_status_request(self) -> None:
        start_seconds = time.monotonic()
        try:
            self._services.call_client("status")
        except RuntimeError as error:
            print(error, flush=True)
        self._max_status_seconds = max(self._max_status_seconds, time.monotonic() - start_seconds)

    def compute_figures(self, job_id: str) -> Figures:
        # These come first, because the request for the timeline takes memory and time.
        figures = {
            "coordinator_peak_rss_mib": get_peak_rss_bytes(self._services.coordinator_id) // MIB,
            "worker_reconnects": self._count_worker_joins() - self._initial_join_count,
            "max_status_seconds": self._max_status_seconds}
        request = urllib.request.Request(
            f"http://{HTTP_ADDRESS}/api/jobs/{job_id}/details",
            headers={"Authorization": f"Bearer {self._services.http_token}"})
        with urllib.request.urlopen(request) as response:
            self.timeline = json.load(response)["timeline"]
        return {**figures, "map_to_reduce_seconds":
                compute_map_to_reduce_seconds(self.timeline, self._start_unix_seconds),
                "reduce_tail_seconds": compute_reduce_tail_seconds(self.timeline)}

    def _count_worker_joins(self) -> int:
        return self._services.coordinator_log_path.read_bytes().count(b"worker_joined")
