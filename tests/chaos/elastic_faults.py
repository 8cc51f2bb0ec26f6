"""Adds hosts that join, drain and are preempted, and faults of run storage and of S3 requests."""

import functools
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

from chaos.fault_injector import FaultInjector
from chaos.history import History
from support.cluster import Cluster, Worker
from support.s3_proxy import Request, S3Proxy, make_error_action

RUN_STORAGE_PATH = "runs"
MAX_WORKER_COUNT = 12
HOST_NAME_PREFIX = ("unshare", "--map-root-user", "--uts",
                    "sh", "-c", 'hostname "$0" && exec "$@"')


@functools.cache
def can_name_hosts() -> bool:
    return subprocess.run([*HOST_NAME_PREFIX, "host", "true"], capture_output=True).returncode == 0


def delay_request(request: Request) -> None:
    time.sleep(2)
    request.forward_request()


def lose_reply(request: Request) -> None:
    request.fetch_reply()
    request.close_connection = True


STORAGE_ACTIONS = (delay_request, lose_reply, Request.truncate_reply,
                   make_error_action(503, "SlowDown"), make_error_action(500, "InternalError"))


class ElasticFaultInjector(FaultInjector):
    """Most seeds run their workers in UTS namespaces, as if on several hosts."""

    def __init__(self, cluster: Cluster, history: History, generator: random.Random) -> None:
        super().__init__(cluster, history, generator)
        self.worker_options: list[Any] = ["--drain-on-sigterm", "3s"]
        self.worker_rules: list[str] = []  # For the workers that start from now on.
        self._workers_with_rules: list[tuple[Worker, int]] = []
        self.has_host_names = generator.random() < 0.6
        self._s3_proxy = None
        if endpoint := cluster.storage.environment.get("AWS_ENDPOINT_URL"):
            self._s3_proxy = cluster.enter_context(S3Proxy(endpoint.removeprefix("http://")))
            setting = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self._s3_proxy.server_port}"}
            cluster.storage.environment = {**cluster.storage.environment, **setting}
            cluster.environment = {**cluster.environment, **setting}

    def list_faults(self) -> list[Callable[[], Any]]:
        return [*super().list_faults(), *3 * [
            self.add_workers, self.drain_worker, self.preempt_workers, self.pause_workers,
            self.damage_stored_run, self.fail_storage_requests]]

    def clear_worker_rules(self) -> None:
        """The running workers keep those rules until they restart."""
        self.worker_rules = []
        self._workers_with_rules = [(worker, worker.pid) for worker in self._cluster.workers]

    def inject_faults(self, *arguments: Any) -> None:
        """Also restarts the workers that still have cleared rules, which ends those faults."""
        super().inject_faults(*arguments)
        for worker, process_id in self._workers_with_rules:
            if worker.pid == process_id:
                self._kill_process(worker)

    def remove_forgotten_runs(self, paths: list[Any]) -> list[Any]:
        """Returns `paths` without the runs of the jobs that a restored state has no trace of.
        Those stay for --retain-failed in scratch, and for good in run storage."""
        if not self.has_restored_state():
            return paths
        directory = str(self._state_version)
        state = b"".join(self._storage.read_file(f"{directory}/{path}") or b""
                         for path in self._storage.list_files(directory))

        def is_forgotten(path: str) -> bool:
            if job := re.search(r"_runs-([^/]+)", path):
                return job[1].encode() not in state
            run_set = re.search(r"/([0-9a-f]{16})-[^/]*\.run$", path)
            return bool(run_set and int(run_set[1], 16).to_bytes(8, "little") not in state)
        return [path for path in paths if not is_forgotten(str(path))]

    def add_workers(self) -> list[str]:
        count = len(self._cluster.workers)
        names = [f"worker-{index}" for index in range(count, min(3 * count, MAX_WORKER_COUNT))]
        for name in names:
            self._start_worker(name)
        return names

    def drain_worker(self) -> str | None:
        if worker := self._choose_available(self._cluster.workers):
            worker.send_signal(signal.SIGTERM)
            self._start_outage(worker, (1, 4))
        return worker and worker.log_path.stem

    def preempt_workers(self) -> list[str]:
        workers = self._cluster.workers
        return [self.wipe_scratch() for _ in range((len(workers) + 1) // 2)]

    def pause_workers(self) -> list[str]:
        return [self.pause_worker() for _ in range(len(self._cluster.workers) // 3 + 1)]

    def damage_stored_run(self) -> str | None:
        storage = self._cluster.storage
        if not (paths := storage.list_files(RUN_STORAGE_PATH)):
            return None
        path = self._generator.choice(paths)
        if storage.name == "s3":  # A PUT could create the object again after the job's cleanup.
            storage.delete_file(path)
            return path
        with open(storage.root / path, "r+b") as file:
            file.seek(int(self._generator.random() * (storage.root / path).stat().st_size))
            file.write(self._generator.randbytes(4))
        return path

    def fail_storage_requests(self) -> str | None:
        if not self._s3_proxy:
            return None
        method = self._generator.choice(("GET", "HEAD", "PUT", "POST", "DELETE"))
        self._s3_proxy.add_rule(f"^{method} ", self._generator.choices(STORAGE_ACTIONS, k=4))
        return method

    def _draw_worker_rules(self) -> str:
        return ",".join([super()._draw_worker_rules(), *self.worker_rules])

    def _start_worker(self, name: str, *options: Any, prefix: tuple[str, ...] = ()) -> None:
        if self.has_host_names and can_name_hosts():
            prefix = (*HOST_NAME_PREFIX, f"host-{len(self._cluster.workers) // 2}")
        super()._start_worker(name, *options, *self.worker_options, prefix=prefix)
