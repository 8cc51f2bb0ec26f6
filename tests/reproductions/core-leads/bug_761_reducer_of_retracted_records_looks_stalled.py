"""A reducer that skips a long sequence of retracted records is reported as stalled.

The records of a withdrawn file are adjacent in key order. Each read of a range file takes 500 ms
and succeeds. The control withdraws nothing, and reads the same bytes at the same rate.
"""
# mark: large

import random
import time

from common import IS_CONTROL, SetupError
from workspace import KEY_OPTIONS, RECORD_SIZE, run_check

NIGHT = "2027-01-01"
OBSERVATION_SECONDS = 80


def write_file(path, record_count, first_byte):
    content = bytearray(random.Random(first_byte).randbytes(record_count * RECORD_SIZE))
    content[::RECORD_SIZE] = first_byte * record_count
    path.write_bytes(content)


def check_reducer(workspace):
    night = workspace.directory / "scans" / NIGHT
    night.mkdir(parents=True)
    for name, record_count in (("a", 1000), ("b", 2_000_000), ("c", 1000)):
        write_file(night / f"{name}.dat", record_count, name.encode())
    workspace.sync_dataset("sorted")
    if not IS_CONTROL:
        workspace.run_command("dataset", "withdraw", "sorted", "--file", night / "b.dat")
    range_paths = list((workspace.directory / "sorted" / NIGHT).glob("part-*"))
    workspace.start_coordinator()
    for name in ("worker-1", "worker-2"):
        workspace.start_worker(name, prefix=workspace.make_fault_prefix(
            range_paths, "read,pread64,preadv,preadv2", "delay_exit=500ms"))
    workspace.wait_for_workers(2)
    job_id = workspace.query_json("submit", "--input", f"sorted/{NIGHT}", "--output", "merged",
                                  *KEY_OPTIONS, "--ranges", 1, "--detach")["job_id"]
    start_time = time.monotonic()
    workspace.run_command("wait", job_id, "--timeout", f"{OBSERVATION_SECONDS}s",
                          expected_status=None)
    job = workspace.query_json("status", job_id)
    seconds = time.monotonic() - start_time
    if seconds < 70:
        raise SetupError(f"the job has state={job['state']} after seconds={seconds:.0f}")
    return job["blocked_reason"] is not None, (
        f"after seconds={seconds:.0f} the job has progress={job['progress']:.2f} "
        f"attempts={job['reduces']['attempts']} blocked_reason={job['blocked_reason']}")


run_check(check_reducer)
