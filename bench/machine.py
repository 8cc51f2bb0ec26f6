"""Control and measurement of the local machine: limits, page cache, processes."""

import contextlib
import gzip
import os
import re
import resource
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Command = Sequence[object]

# No process that a benchmark starts may query a cloud's instance metadata address.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def run_command(command: Command, **options: Any) -> str:
    """Returns the standard output. Raises RuntimeError if the exit status is not 0."""
    options.setdefault("stdout", subprocess.PIPE)
    result = subprocess.run([str(part) for part in command], stderr=subprocess.PIPE, text=True,
                            **options)
    if result.returncode != 0:
        raise RuntimeError(f"{command[0]} exited with status {result.returncode}:\n"
                           f"{result.stderr[-4000:]}")
    return str(result.stdout)


@contextlib.contextmanager
def start_process(command: Command, log_path: Path,
                  **options: Any) -> Iterator["subprocess.Popen[str]"]:
    """Runs `command` in its own session, and kills its process group on exit."""
    with open(log_path, "w") as log:
        process = subprocess.Popen([str(part) for part in command], stderr=log, text=True,
                                   start_new_session=True, **options)
    with process:
        try:
            yield process
        finally:
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)


def build_tool(name: str) -> Path:
    """Compiles tools/NAME.cc into build/bench if a source is newer, and returns the program."""
    source_directory = Path(__file__).resolve().parent / "tools"
    program = source_directory.parents[1] / "build/bench" / name
    source_time = max(path.stat().st_mtime for path in source_directory.iterdir())
    if not program.exists() or program.stat().st_mtime < source_time:
        program.parent.mkdir(parents=True, exist_ok=True)
        run_command(["c++", "-std=c++20", "-O2", "-Wall", "-pthread",
                     source_directory / f"{name}.cc", "-o", program])
    return program


def has_datasets(binary: Path | str) -> bool:
    """Releases before 2.0 lack the command `dataset`."""
    return "\n  dataset " in run_command([binary, "--help"])


def list_files(directory: Path) -> list[Path]:
    return [Path(parent, name) for parent, _, names in os.walk(directory) for name in names]


def divide_file(path: Path, part_bytes: int, is_compressed: bool) -> None:
    with open(path, "rb") as file:
        for index, part in enumerate(iter(lambda: file.read(part_bytes), b"")):
            part_path = path.with_name(f"{path.stem}-{index:05}.dat{'.gz' * is_compressed}")
            part_path.write_bytes(gzip.compress(part, 6) if is_compressed else part)
    path.unlink()


def measure_disk_usage(directory: Path) -> int:
    size_bytes = 0
    for path in list_files(directory):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_blocks * 512
    return size_bytes


def prepare_cache(directory: Path, cache: str) -> float:
    """Evicts the files from the page cache if `cache` is "cold", and otherwise loads them.

    Returns the seconds that this took.
    """
    def prepare_file(path: Path) -> None:
        with open(path, "rb", buffering=0) as file:
            if cache == "cold":
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            else:
                while file.read(1 << 20):
                    pass

    run_command(["sync", "--file-system", directory])
    start_seconds = time.monotonic()
    with ThreadPoolExecutor() as executor:
        list(executor.map(prepare_file, list_files(directory)))
    return time.monotonic() - start_seconds


@contextlib.contextmanager
def limit_cores(core_count: int | None) -> Iterator[None]:
    """Restricts this thread and its new children to the first `core_count` available cores."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:core_count])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


@contextlib.contextmanager
def create_cgroup(controller: str) -> Iterator[Path]:
    """Creates a child of this process's cgroup, which must hold no process on exit."""
    match = re.search(rf"^\d+:{controller}:/(.*)$", Path("/proc/self/cgroup").read_text(),
                      re.MULTILINE)
    if not match:
        raise RuntimeError(f"controller={controller} of cgroup v1 is absent; with v2, replace "
                           "--cgroup-memory with systemd-run --scope -p MemoryMax=SIZE")
    cgroup = Path(tempfile.mkdtemp(prefix="rangesort-bench-",
                                   dir=Path("/sys/fs/cgroup", controller, match[1])))
    try:
        yield cgroup
    finally:
        cgroup.rmdir()


@contextlib.contextmanager
def limit_memory(limit_bytes: int | None) -> Iterator[None]:
    """Limits the sum of process memory and page cache, for this process and its new children."""
    if limit_bytes is None:
        yield
        return
    with create_cgroup("memory") as cgroup:
        (cgroup / "memory.limit_in_bytes").write_text(str(limit_bytes))
        (cgroup / "cgroup.procs").write_text(str(os.getpid()))
        try:
            yield
        finally:
            (cgroup.parent / "cgroup.procs").write_text(str(os.getpid()))


def set_disk_bandwidth(cgroup: Path, directory: Path, bytes_per_second: int) -> None:
    """Limits reads and direct writes, each, on the disk of `directory`. 0 removes the limit."""
    device = directory.stat().st_dev
    for direction in ("read", "write"):
        (cgroup / f"blkio.throttle.{direction}_bps_device").write_text(
            f"{os.major(device)}:{os.minor(device)} {bytes_per_second}")


def get_child_cpu_seconds() -> float:
    """Returns the user and system time of all children that have been waited for."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def read_session_stats(session_id: int) -> dict[int, list[str]]:
    """Returns, by process id, the fields of /proc/PID/stat from the state onward."""
    stats = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields = path.read_text().rpartition(")")[2].split()
            if int(fields[3]) == session_id:
                stats[int(path.parent.name)] = fields
    return stats


def get_session_cpu_seconds(session_id: int) -> float:
    tick_count = sum(int(field) for fields in read_session_stats(session_id).values()
                     for field in fields[11:15])
    return tick_count / os.sysconf("SC_CLK_TCK")


def get_peak_rss_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024


def time_commands(*commands: Command, printed_figures: Sequence[str] = (),
                  **options: Any) -> dict[str, float]:
    """`printed_figures` names the first numbers that the last command prints."""
    start_cpu_seconds, start_seconds = get_child_cpu_seconds(), time.monotonic()
    for command in commands:
        output = run_command(command, **options)
    return {"wall_seconds": time.monotonic() - start_seconds,
            "cpu_seconds": get_child_cpu_seconds() - start_cpu_seconds,
            **dict(zip(printed_figures, map(float, output.split())))}
