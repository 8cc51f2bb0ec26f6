"""A job whose maps omit retracted records must survive an interruption of its reduce phase.

A dataset with a withdrawn file is sorted by another key. The default trigger kills the coordinator
and restarts it. With --suspend, a job of a higher priority runs instead, and nothing fails. With
--export, the job is a `dataset export` of more outputs than a reducer can merge. The control lets
the job run without an interruption.
"""
# variant: --suspend
# variant: --export

import json
import os
import random
import subprocess
import sys

from common import (PROGRAM, TIMEOUT_SECONDS, SetupError, find_free_port, run_check,
                    wait_until, write_file)
from harness import run_rangesort

RECORD_SIZE = 100
RECORD_COUNT = 400_000
RANGE_COUNT = 400


def require_success(*arguments):
    result = run_rangesort(*arguments)
    if result.exit_status != 0:
        raise SetupError(f"{arguments[:2]}: {result.diagnostics[-300:]}")
    return result


def create_dataset(partition_count):
    """Writes two files for each partition, withdraws the second, and returns the live records."""
    generator = random.Random(1)
    file_bytes = RECORD_COUNT // partition_count // 2 * RECORD_SIZE
    live_content = b""
    for index in range(partition_count):
        content = generator.randbytes(file_bytes)
        live_content += content
        write_file(f"input/{index:02}/a.dat", content)
        write_file(f"input/{index:02}/b.dat", generator.randbytes(file_bytes))
    require_success("dataset", "sync", "--input", "input/{partition}", "--output", "dataset",
                    "--key", "0:10", "--workers", 2)
    require_success("dataset", "withdraw", "dataset", "--file", "input/*/b.dat", "--workers", 1)
    return [live_content[offset:offset + RECORD_SIZE]
            for offset in range(0, len(live_content), RECORD_SIZE)]


def get_first_job(address):
    jobs = json.loads(require_success("status", "--coordinator", address, "--json").output)["jobs"]
    return next((job for job in jobs if job["output"].endswith("/sorted")), None)


def has_accepted_range(address):
    job = get_first_job(address)
    return job and job["reduces"]["completed"] > 0


def check_interrupted_job(is_control):
    is_export = "--export" in sys.argv
    records = create_dataset(partition_count=100 if is_export else 1)
    key_offset = 0 if is_export else 10
    address = f"127.0.0.1:{find_free_port()}"
    processes = []

    def start_process(*arguments, stdout=subprocess.DEVNULL):
        processes.append(subprocess.Popen([PROGRAM, *map(str, arguments)],
                                          stdout=stdout, stderr=subprocess.DEVNULL))
        return processes[-1]

    coordinator_arguments = ["coordinator", "--state", "state-log", "--listen", address]
    job_arguments = (["dataset", "export", "dataset"] if is_export
                     else ["submit", "--input", "dataset", "--key", f"{key_offset}:10"])
    try:
        coordinator = start_process(*coordinator_arguments)
        require_success("status", "--coordinator", address)
        write_file("gate", b"")
        os.environ["RANGESORT_FAULTS"] = f"reduce.start=block:{os.getcwd()}/gate@10+"
        start_process("worker", "--coordinator", address, "--scratch", "scratch", "--memory",
                      "16MiB")
        del os.environ["RANGESORT_FAULTS"]
        client = start_process(*job_arguments, "--coordinator", address, "--output", "sorted",
                               "--ranges", RANGE_COUNT)
        wait_until(lambda: has_accepted_range(address), "a range")
        if not is_control and "--suspend" in sys.argv:
            require_success("submit", "--coordinator", address, "--input", "input/00/a.dat",
                            "--output", "urgent", "--key", "0:10", "--priority", 1, "--detach")
        elif not is_control:
            coordinator.kill()
            coordinator.wait()
            start_process(*coordinator_arguments)
        os.unlink("gate")
        exit_status = client.wait(timeout=TIMEOUT_SECONDS)
        job = get_first_job(address)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    if exit_status != 0:
        if job["state"] != "failed":
            raise SetupError(f"exit_status={exit_status} state={job['state']}")
        return True, (f"exit_status={exit_status} retryable={job['error']['retryable']} "
                      f"{job['error']['code']}: {job['error']['message']}")
    records.sort(key=lambda record: record[key_offset:key_offset + 10])
    is_correct = require_success("read", "sorted").output == b"".join(records)
    return not is_correct, f"exit_status=0 is_output_correct={is_correct}"


run_check(check_interrupted_job)
