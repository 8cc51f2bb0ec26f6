#!/usr/bin/env python3
"""Sorts with each worker in a memory and a disk limit of its own, and prints the reads of its runs.

Requires root and cgroup v1. The input is in /dev/shm, so every read of the disk is one of scratch.

Example: bench/containers.py build/rangesort --case small-workers --case hard-disks
"""

import contextlib
import dataclasses
import json
import os
import secrets
import tempfile
import time
from pathlib import Path

from cluster.worker_cgroups import find_disk
from command_line import create_parser
from machine import create_cgroup, run_command, start_process
from workloads import GB, MIB


@dataclasses.dataclass(frozen=True)
class Case:
    worker_count: int
    memory_mib: int
    headroom_mib: int  # The memory limit less --memory.
    input_bytes: int
    read_mib_per_second: int = 200
    reads_per_second: int = 10**6
    submit_options: tuple[str, ...] = ()


CASES = {
    "small-workers": Case(4, 64, 32, 2 * GB),
    "default-workers": Case(2, 256, 64, 5 * GB),
    "many-runs": Case(4, 32, 32, 24 * GB // 10),
    "few-ranges": Case(4, 64, 64, 2 * GB, submit_options=("--ranges", "8")),
    "hard-disks": Case(16, 64, 64, 5 * GB, read_mib_per_second=150, reads_per_second=150),
}


def sum_reads(cgroups: list[Path], counter: str, device: str) -> int:
    return sum(int(line.split()[-1]) for cgroup in cgroups
               for line in (cgroup / f"blkio.throttle.{counter}").read_text().splitlines()
               if line.startswith(f"{device} Read"))


def measure_job(binary: Path, case: Case, input_directory: Path) -> str:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        device = (find_disk(directory) / "dev").read_text().strip()
        (directory / "secret").touch(mode=0o600)
        (directory / "secret").write_text(secrets.token_hex(16))
        environment = {**os.environ, "RANGESORT_SECRET_FILE": str(directory / "secret")}
        stack.enter_context(start_process(
            [binary, "coordinator", "--state", directory / "state", "--listen", "127.0.0.1:0",
             "--address-file", directory / "address"], directory / "log", env=environment))
        while not (directory / "address").exists():
            time.sleep(0.05)
        coordinator = ["--coordinator", (directory / "address").read_text().split()[0]]
        disks = []
        for index in range(case.worker_count):
            memory, disk = (stack.enter_context(create_cgroup(controller))
                            for controller in ("memory", "blkio"))
            disks.append(disk)
            (memory / "memory.limit_in_bytes").write_text(
                str((case.memory_mib + case.headroom_mib) * MIB))
            for name, limit in (("bps", case.read_mib_per_second * MIB),
                                ("iops", case.reads_per_second)):
                (disk / f"blkio.throttle.read_{name}_device").write_text(f"{device} {limit}")
            (directory / str(index)).mkdir()
            stack.enter_context(start_process(
                ["sh", "-c", 'echo $$ | tee "$0" >"$1" && shift && exec "$@"',
                 memory / "cgroup.procs", disk / "cgroup.procs", binary, "worker", *coordinator,
                 "--scratch", directory / str(index), "--memory", case.memory_mib * MIB,
                 "--threads", 1], directory / f"{index}.log", env=environment))
        while len(json.loads(run_command([binary, "workers", "--json", *coordinator],
                                         env=environment))["workers"]) < case.worker_count:
            time.sleep(0.05)
        start_seconds = time.monotonic()
        status = json.loads(run_command(
            [binary, "submit", "--json", *coordinator, "--input", input_directory, "--output",
             directory / "output", "--key", "0:10", "--record-size", 100, *case.submit_options],
            env=environment))
        wall_seconds = time.monotonic() - start_seconds
        read_bytes = sum_reads(disks, "io_service_bytes", device)
        mean_read_bytes = read_bytes // max(sum_reads(disks, "io_serviced", device), 1)
        run_command([binary, "verify", directory / "output"])
    # Uniform records do not compress, so the runs have the size of the input.
    return (f"wall={wall_seconds:.1f}s reduce={status['phase_seconds']['reduce']:.1f}s "
            f"read/stored={read_bytes / case.input_bytes:.2f} "
            f"mean_read={mean_read_bytes // 1024}KiB runs={status['maps']['total']}")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("binaries", type=Path, nargs="+")
    parser.add_argument("--case", choices=CASES, action="append", help="default: all")
    options = parser.parse_args()
    for name in options.case or CASES:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            run_command([options.binaries[0], "generate", "--output", f"{directory}/input",
                         "--size", CASES[name].input_bytes, "--distribution", "uniform"])
            for binary in options.binaries:
                print(name, binary.name, measure_job(binary, CASES[name], Path(directory, "input")),
                      flush=True)


if __name__ == "__main__":
    main()
