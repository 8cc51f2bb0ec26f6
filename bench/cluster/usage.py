"""Samples of one host's CPU, network and disk counters, and their increase in each phase."""

import contextlib
import fcntl
import os
import re
import socket
import struct
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

from cluster.worker_cgroups import WorkerCgroups, find_disk
from time_profile import Counters, compute_increase

# Resolves phases of a second, for about 0.5% of a core.
SAMPLE_INTERVAL_SECONDS = 0.2
SECTOR_BYTES = 512
SIOCGIFADDR = 0x8915
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def find_interface(ip_address: str) -> str:
    with socket.socket() as descriptor:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):
                request = fcntl.ioctl(descriptor, SIOCGIFADDR, struct.pack("40s", name.encode()))
                if socket.inet_ntoa(request[20:24]) == ip_address:
                    return name
    raise RuntimeError(f"no network interface has ip_address={ip_address}")


@contextlib.contextmanager
def call_periodically(function: Callable[[], object],
                      interval_seconds: float = SAMPLE_INTERVAL_SECONDS) -> Iterator[None]:
    stop_event = threading.Event()

    def call_until_stop() -> None:
        while not stop_event.wait(interval_seconds):
            function()

    thread = threading.Thread(target=call_until_stop)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def read_cpu_counters() -> Counters:
    """Returns the totals of all cores of this host."""
    user, nice, system, idle, iowait, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split(maxsplit=9)[1:9])
    busy_ticks = user + nice + system + irq + softirq + steal
    return {"available_cpu_seconds": (busy_ticks + idle + iowait) / TICKS_PER_SECOND,
            "busy_cpu_seconds": busy_ticks / TICKS_PER_SECOND,
            "stolen_cpu_seconds": steal / TICKS_PER_SECOND,
            "disk_wait_seconds": iowait / TICKS_PER_SECOND}


def read_process_cpu_seconds(process_id: int) -> float:
    """A killed process stays readable until it is reaped."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def measure_core_speed() -> float:
    """Returns the bytes that one core compresses in a second, to compare hosts."""
    data = b"".join(b"%d " % (index * index) for index in range(200_000))
    start_seconds = time.thread_time()
    zlib.compress(data, 1)
    return len(data) / (time.thread_time() - start_seconds)


class UsageRecorder:
    """Times are in seconds since its creation."""

    def __init__(self, cgroups: WorkerCgroups, store_process_id: int, directory: Path,
                 ip_address: str) -> None:
        self._cgroups = cgroups
        self._store_process_id = store_process_id
        self._disk_stat_path = find_disk(directory) / "stat"
        self._interface = find_interface(ip_address)
        self._start_seconds = time.monotonic()
        self.samples: list[Counters] = []
        self.add_sample()

    def add_sample(self) -> None:
        disk = self._disk_stat_path.read_text().split()
        network = re.split(rf"\s{re.escape(self._interface)}:",
                           Path("/proc/net/dev").read_text())[1].split()
        read_count, read_bytes = self._cgroups.read_disk_reads()
        seconds = time.monotonic() - self._start_seconds
        previous = self.samples[-1] if self.samples else {"seconds": 0, "cache_byte_seconds": 0}
        self.samples.append({
            "seconds": seconds,
            **read_cpu_counters(),
            "worker_cpu_seconds": self._cgroups.read_cpu_seconds(),
            "store_cpu_seconds": read_process_cpu_seconds(self._store_process_id),
            "received_bytes": int(network[0]),
            "sent_bytes": int(network[8]),
            "disk_read_bytes": int(disk[2]) * SECTOR_BYTES,
            "disk_written_bytes": int(disk[6]) * SECTOR_BYTES,
            "scratch_read_count": read_count,
            "scratch_read_bytes": read_bytes,
            # Without huge pages, the kernel divides a read of 2 MiB into four requests.
            "huge_page_failure_count": sum(map(int, re.findall(
                r"thp_fault_fallback (\d+)", Path("/proc/vmstat").read_text()))),
            "cache_byte_seconds": previous["cache_byte_seconds"] + (
                seconds - previous["seconds"]) * self._cgroups.read_page_cache_bytes()})

    def compute_increase(self, start_seconds: float, end_seconds: float) -> Counters:
        return {name: round(value, 3) for name, value
                in compute_increase(self.samples, start_seconds, end_seconds).items()}

    def list_busy_cpu_fractions(self, end_seconds: float) -> list[float]:
        """Returns one fraction for each whole second."""
        increases = [self.compute_increase(second, second + 1)
                     for second in range(int(end_seconds))]
        return [round(increase["busy_cpu_seconds"] / increase["available_cpu_seconds"], 2)
                for increase in increases]
