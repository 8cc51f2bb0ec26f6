"""While a watch commits one night's files, the sync of another, large night never begins.

The large night has 50,000 files, and gets 10,000 late ones. With --control, no files arrive in the
watched night, so the watch commits nothing.
"""
# mark: large

import os
import random
import threading
import time

from common import SetupError, run_check, write_file
from harness import Cluster, require_success, run_rangesort

FILE_COUNT = 50_000
LATE_FILE_COUNT = 10_000
TIMEOUT_SECONDS = 60
ARRIVAL_INTERVAL_SECONDS = 0.05


def write_records(path):
    write_file(path, b"A" + random.Random(path).randbytes(999))


def deliver_files(stop_event):
    index = 0
    while not stop_event.wait(ARRIVAL_INTERVAL_SECONDS):
        index += 1
        write_records(f"upload-{index}")
        os.rename(f"upload-{index}", f"input/2027-03-02/{index}.dat")


def check_concurrent_sync(is_control):
    for index in range(FILE_COUNT):
        write_records(f"input/2027-03-01/{index}.dat")
    write_records("input/2027-03-02/0.dat")
    with Cluster(worker_count=2) as cluster:
        sync = ["dataset", "sync", *cluster.options, "--input", "input/{partition}", "--output",
                "sorted", "--key", "0:10"]
        require_success(*sync)
        for index in range(LATE_FILE_COUNT):
            write_records(f"input/2027-03-01/late-{index}.dat")
        watch = cluster.start_process("watch.log", [], *sync, "--partition", "2027-03-02",
                                      "--watch", "100ms")
        stop_event = threading.Event()
        delivery = threading.Thread(target=deliver_files, args=[stop_event])
        if not is_control:
            delivery.start()
        time.sleep(2)
        result = run_rangesort(*sync, "--partition", "2027-03-01", timeout_seconds=TIMEOUT_SECONDS)
        stop_event.set()
        if not is_control:
            delivery.join()
        if watch.poll() is not None:
            raise SetupError(f"the watch has exited with status={watch.returncode}")
    has_begun = "writing output" in result.stderr
    return result.status != 0, (
        f"sync of 2027-03-01: status={result.status} after {result.wall_seconds:.0f} s and "
        f"{result.cpu_seconds:.0f} CPU s, has_begun={has_begun} {result.get_error_line()}")


run_check(check_concurrent_sync)
