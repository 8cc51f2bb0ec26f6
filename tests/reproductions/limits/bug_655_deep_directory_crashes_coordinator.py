"""An input with 2,000 nested directories ends the coordinator with SIGSEGV.

The job may succeed or be refused. With --control, 100 directories are nested.
"""

import os
import random
import subprocess

from common import run_check, write_file
from harness import Cluster, run_rangesort


def create_nested_directories(path, depth):
    descriptor = os.open(path, os.O_RDONLY)
    for _ in range(depth):
        os.mkdir("d", dir_fd=descriptor)
        parent, descriptor = descriptor, os.open("d", os.O_RDONLY, dir_fd=descriptor)
        os.close(parent)
    os.close(descriptor)


def check_deep_directory(is_control):
    depth = 100 if is_control else 2000
    write_file("input/a.dat", b"A" + random.Random(1).randbytes(9999))
    try:
        create_nested_directories("input", depth)
        with Cluster() as cluster:
            result = run_rangesort("submit", *cluster.options, "--input", "input", "--output",
                                   "sorted", "--key", "0:10", "--connect-timeout", "60s")
            coordinator_status = cluster.coordinator.poll()
    finally:
        subprocess.run(["rm", "-rf", "input"], check=True)  # shutil.rmtree would recurse too.
    is_correct = coordinator_status is None and result.status in ((0,) if is_control else (0, 2))
    return not is_correct, (f"depth={depth}: coordinator exit status={coordinator_status}, "
                            f"submit status={result.status}")


run_check(check_deep_directory)
