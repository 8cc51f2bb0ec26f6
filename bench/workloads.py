"""Named workloads, and the faults that can be added to them."""

import dataclasses
import re
import tempfile
from pathlib import Path

MIB = 2**20
GB = 10**9
TEXT_DISTRIBUTION = "text"
INPUT_COMPRESSIONS = ("none", "gzip", "zstd", "one-gzip")


@dataclasses.dataclass(frozen=True)
class Workload:
    distribution: str
    size: int
    workers: int
    memory: int = 256 * MIB
    threads: int = 1
    cache: str = "cold"
    cores: int | None = None
    cgroup_memory: int | None = None
    worker_bandwidth: int | None = None
    hosts: int | None = None
    directory: Path = Path(tempfile.gettempdir())
    ranges: int | None = None
    seed: int = 1
    input_compression: str = "none"


WORKLOADS = {
    "smoke": Workload("scan-events", GB // 5, 4, cache="warm"),
    "scan-events": Workload("scan-events", 20 * GB, 8),
    "disk-bound": Workload(TEXT_DISTRIBUTION, 10 * GB, 32),
    "capped-cache": Workload("uniform", 10 * GB, 32, cgroup_memory=10 * 1024 * MIB),
    "cpu-bound": Workload(TEXT_DISTRIBUTION, 4 * GB, 4, cache="warm", cores=4,
                          directory=Path("/dev/shm")),
    "all-cores": Workload("scan-events", 20 * GB, 32, cache="warm", directory=Path("/dev/shm")),
    "one-worker": Workload("scan-events", 10 * GB, 1, memory=4096 * MIB, threads=16),
    "many-workers": Workload("scan-events", 10 * GB, 1000, memory=32 * MIB),
    "fault-costs": Workload("scan-events", 10 * GB, 100, memory=32 * MIB, hosts=100,
                            worker_bandwidth=3_200_000),
    "map-merge": Workload("scan-events", 8 * GB, 1, memory=16 * MIB),
    **{f"depot-{name}": Workload("depot-files", 20 * GB, 8, cache="warm", input_compression=value)
       for name, value in {"raw": "none", "gzip": "gzip", "zstd": "zstd",
                           "one-gzip": "one-gzip"}.items()},
}


@dataclasses.dataclass(frozen=True)
class Fault:
    """Starts once `phase` has run for `fraction` of its duration in a fault-free run."""

    action: str
    phase: str
    fraction: float
    worker_count: int


def parse_fault(text: str) -> Fault:
    match = re.fullmatch(
        r"(kill|pause|slow|restart-coordinator):(map|reduce):(0(?:\.\d+)?)(?::([1-9]\d*))?", text)
    if not match:
        raise ValueError(f"fault={text} is not ACTION:PHASE:FRACTION[:WORKER_COUNT]")
    return Fault(match[1], match[2], float(match[3]), int(match[4] or 1))


def parse_size(text: str) -> int:
    match = re.fullmatch(r"(\d+(?:\.\d+)?)(?:([KMGT])(B|IB)?)?", text.upper())
    if not match:
        raise ValueError(f"size={text} is not a number with an optional suffix such as GB or MiB")
    exponent = "KMGT".index(match[2]) + 1 if match[2] else 0
    return int(float(match[1]) * (1000 if match[3] == "B" else 1024) ** exponent)
