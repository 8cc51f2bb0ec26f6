#!/usr/bin/env python3
"""Runs sweep_benchmark with a limited page cache and disk, and prints its reads. Requires root.

Example: bench/sweep.py --page-cache 64 --reads 75 \\
             build/bench/micro/sweep_benchmark 2000 1 115 8 2 236
"""

import subprocess
import tempfile
from pathlib import Path

from cluster.usage import call_periodically
from cluster.worker_cgroups import WorkerCgroups
from command_line import create_parser
from workloads import MIB


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--page-cache", type=int, required=True, help="in MiB")
    parser.add_argument("--reads", type=int, help="caps the disk reads per second")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    with WorkerCgroups(Path(tempfile.gettempdir()), options.reads) as cgroups, subprocess.Popen(
            options.command, stdout=subprocess.PIPE, text=True,
            preexec_fn=cgroups.add_current_process) as process:
        assert process.stdout is not None
        process.stdout.readline()  # The runs have been written.
        initial_count, initial_bytes = cgroups.read_disk_reads()
        with call_periodically(lambda: cgroups.shrink_page_cache(options.page_cache * MIB)):
            result = process.stdout.readline().strip()
        final_count, final_bytes = cgroups.read_disk_reads()
    if process.returncode != 0:
        raise SystemExit(f"the benchmark exited with status {process.returncode}")
    read_count, read_bytes = final_count - initial_count, final_bytes - initial_bytes
    mean_read_bytes = read_bytes // max(read_count, 1)
    print(f"{result} {read_count=} {read_bytes=} {mean_read_bytes=}")


if __name__ == "__main__":
    main()
