"""One build's coordinator and workers, which exist for one job, and its client commands."""

import argparse
import contextlib
import json
import secrets
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from cluster.cases import Case
from cluster.host_group import HostGroup
from cluster.store import Store
from cluster.worker_cgroups import WorkerCgroups
from machine import start_process

COORDINATOR_PORT = 7400
HTTP_ADDRESS = "127.0.0.1:7398"
JOIN_TIMEOUT_SECONDS = 120
# Holds the coordinator's state and the output, both of which are deleted after each job.
TEMPORARY_PREFIX = "temporary"


class Services(contextlib.ExitStack):
    """A context manager that all hosts enter together. Logs stay in DIRECTORY/logs/`name`.

    With `has_standby`, the last host runs the leader, and the coordinator of host 0 is its standby.
    """

    def __init__(self, options: argparse.Namespace, case: Case, group: HostGroup, store: Store,
                 binary: Path, name: str, has_standby: bool = False) -> None:
        super().__init__()
        self._options = options
        self._case = case
        self._group = group
        self._store = store
        self._binary = binary
        self._log_directory = options.directory / "logs" / name.replace(" ", "-")
        self.coordinator_log_path = self._log_directory / "coordinator.log"
        self.scratch_directory = options.directory / "scratch"
        self.http_token = secrets.token_hex(16)
        self._coordinator_indexes = [len(group.hosts) - 1, 0] if has_standby else [0]
        self._address = ",".join(f"{group.hosts[index]}:{COORDINATOR_PORT}"
                                 for index in self._coordinator_indexes)
        self.has_workers = group.index >= len(group.hosts) - options.worker_hosts
        # MinIO caches listings, so a deleted prefix is not used again.
        self.temporary_url = store.get_url(
            f"{TEMPORARY_PREFIX}/{group.share_first_value(time.time_ns())}")
        self.supervisor_id = self.coordinator_id = self.worker_count = 0

    def __enter__(self) -> "Services":
        self._store.delete_prefix(TEMPORARY_PREFIX)
        with contextlib.ExitStack() as stack:
            self._start_processes(stack)
            self.push(stack.pop_all())
        return self

    def call_client(self, command: str, *arguments: object) -> Any:
        """Returns the command's JSON object. Raises RuntimeError unless it succeeds."""
        result = subprocess.run(
            [self._binary, *command.split(), "--json", "--coordinator", self._address,
             *map(str, arguments)], capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{command} exited with status {result.returncode}: "
                               f"{result.stdout[:600]}\n{result.stderr[-900:]}")
        return json.loads(result.stdout)

    def _start_processes(self, stack: contextlib.ExitStack) -> None:
        options, case = self._options, self._case
        self._log_directory.mkdir(parents=True, exist_ok=True)
        stack.callback(shutil.rmtree, self.scratch_directory, ignore_errors=True)
        # Charges the program's pages to this process, so that they do not count as scratch reads.
        self._binary.read_bytes()
        if self._group.index in self._coordinator_indexes:
            is_standby = self._group.index != self._coordinator_indexes[0]
            token_path = options.directory / "http-token"
            token_path.touch(mode=0o600)
            token_path.write_text(self.http_token)
            self.coordinator_id = stack.enter_context(start_process(
                [self._binary, "coordinator", "--listen", f"0.0.0.0:{COORDINATOR_PORT}",
                 "--state", f"{self.temporary_url}/state", "--http", HTTP_ADDRESS,
                 "--http-token-file", token_path, *(["--standby"] if is_standby else [])],
                self.coordinator_log_path)).pid
            self.call_client("status", "--connect-timeout", f"{JOIN_TIMEOUT_SECONDS}s")
        self._group.wait_for_all()
        self.cgroups = stack.enter_context(WorkerCgroups(options.directory, options.scratch_reads))
        if self.has_workers:
            self.supervisor_id = stack.enter_context(start_process(
                [self._binary, "cluster", "--directory", self._log_directory,
                 "--scratch", self.scratch_directory, "--coordinator", self._address,
                 "--workers", case.workers, "--memory", case.memory,
                 *(["--threads", case.threads] if case.threads else []),
                 "--first-worker-port", COORDINATOR_PORT + 1],
                self._log_directory / "supervisor.log", stdout=subprocess.DEVNULL,
                preexec_fn=self.cgroups.add_current_process)).pid
        self.worker_count = case.workers * sum(self._group.gather_values(self.has_workers))
        if self._group.index == 0:
            self._wait_for_workers(self.worker_count)
        self._group.wait_for_all()

    def _wait_for_workers(self, expected_count: int) -> None:
        deadline_seconds = time.monotonic() + JOIN_TIMEOUT_SECONDS
        while (count := sum(worker["state"] == "alive"
                            for worker in self.call_client("workers")["workers"])) < expected_count:
            if time.monotonic() > deadline_seconds:
                raise RuntimeError(f"{count} of {expected_count} workers joined: see "
                                   f"{self._log_directory} on the other hosts")
            time.sleep(0.2)
