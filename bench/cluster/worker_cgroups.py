"""The cgroups (v1) that count and limit the CPU time, page cache and disk reads of the workers."""

import contextlib
import os
import signal
import time
from pathlib import Path

from machine import create_cgroup

# The kernel counts a cgroup's reads only on a disk that has a limit; no disk reaches this one.
UNREACHABLE_READS_PER_SECOND = 10**9
# Each worker's thread of this name reads one block a second, to detect a stalled disk.
PROBE_THREAD_NAME = "maintenance"
PROBE_BYTES = 4096


def find_disk(directory: Path) -> Path:
    """Returns the sysfs directory of the whole disk that holds `directory`."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve(strict=True)
    return path.parent if (path / "partition").exists() else path


class WorkerCgroups(contextlib.ExitStack):
    """Kills its processes on exit."""

    def __init__(self, directory: Path, reads_per_second: int | None) -> None:
        super().__init__()
        self._cgroups = {controller: self.enter_context(create_cgroup(controller))
                         for controller in ("cpuacct", "memory", "blkio")}
        self.callback(self._kill_processes)
        self._thread_names: dict[str, str] = {}
        self._probe_bytes_by_thread: dict[str, int] = {}
        self._device = (find_disk(directory) / "dev").read_text().strip()
        (self._cgroups["blkio"] / "blkio.throttle.read_iops_device").write_text(
            f"{self._device} {reads_per_second or UNREACHABLE_READS_PER_SECOND}")
        (self._cgroups["memory"] / "memory.swappiness").write_text("0")

    def add_current_process(self) -> None:
        for cgroup in self._cgroups.values():
            (cgroup / "cgroup.procs").write_text(str(os.getpid()))

    def limit_read_bandwidth(self, bytes_per_second: int) -> None:
        """0 removes the limit."""
        (self._cgroups["blkio"] / "blkio.throttle.read_bps_device").write_text(
            f"{self._device} {bytes_per_second}")

    def list_process_ids(self) -> list[int]:
        return list(map(int, (self._cgroups["cpuacct"] / "cgroup.procs").read_text().split()))

    def read_cpu_seconds(self) -> float:
        return int((self._cgroups["cpuacct"] / "cpuacct.usage").read_text()) / 1e9

    def read_disk_reads(self) -> tuple[int, int]:
        """Returns the number and the bytes of the disk's read requests, without the probes."""
        count, size_bytes = (
            self._read_counter("blkio", f"blkio.throttle.{name}", f"{self._device} Read")
            for name in ("io_serviced", "io_service_bytes"))
        probe_count = self.read_probe_count()
        return count - probe_count, size_bytes - probe_count * PROBE_BYTES

    def read_probe_count(self) -> int:
        """For a worker that has exited, it counts the probes until the previous call."""
        for thread_id in (self._cgroups["blkio"] / "tasks").read_text().split():
            directory = Path("/proc", thread_id, "task", thread_id)
            with contextlib.suppress(OSError):
                if thread_id not in self._thread_names:
                    self._thread_names[thread_id] = (directory / "comm").read_text().strip()
                if self._thread_names[thread_id] == PROBE_THREAD_NAME:
                    self._probe_bytes_by_thread[thread_id] = int(
                        (directory / "io").read_text().split("read_bytes:")[1].split()[0])
        return sum(self._probe_bytes_by_thread.values()) // PROBE_BYTES

    def read_page_cache_bytes(self) -> int:
        return self._read_counter("memory", "memory.stat", "cache")

    def shrink_page_cache(self, limit_bytes: int) -> None:
        """Makes the kernel reclaim the page cache above `limit_bytes`.

        A cgroup's limit covers process memory too, so a constant one would leave each build and
        phase another amount of cache. The limit is therefore lowered only for a moment.
        """
        excess_bytes = self.read_page_cache_bytes() - limit_bytes
        if excess_bytes <= 0:
            return
        memory = self._cgroups["memory"]
        usage_bytes = int((memory / "memory.usage_in_bytes").read_text())
        with contextlib.suppress(OSError):  # EBUSY while too many pages are dirty.
            (memory / "memory.limit_in_bytes").write_text(str(usage_bytes - excess_bytes))
        (memory / "memory.limit_in_bytes").write_text("-1")

    def _read_counter(self, controller: str, file_name: str, name: str) -> int:
        lines = (self._cgroups[controller] / file_name).read_text().splitlines()
        return sum(int(line.split()[-1]) for line in lines if line.startswith(f"{name} "))

    def _kill_processes(self) -> None:
        while process_ids := self.list_process_ids():
            for process_id in process_ids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal.SIGKILL)
            time.sleep(0.05)
