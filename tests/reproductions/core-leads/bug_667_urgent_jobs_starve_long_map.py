"""The map of one gzip file starts from zero after each urgent job, so its job never ends.

Slow reads make the map take about 30 s. An urgent job of 50 KB arrives 10 s after the end of the
previous one, while a second worker is idle. With `--second-read` the map takes half as long and
ends, but the second read of the recent file never does. The control gives all jobs one priority.
"""
# mark: large
# variant: --second-read

import gzip
import random
import sys
import time

from common import IS_CONTROL, SetupError
from workspace import KEY_OPTIONS, make_records, run_check, write_records

OBSERVATION_SECONDS = 95
READ_DELAY = "250ms" if "--second-read" in sys.argv else "500ms"


def check_long_map(workspace):
    path = workspace.directory / "night/a.dat.gz"
    path.parent.mkdir()
    path.write_bytes(gzip.compress(b"a" + random.Random(1).randbytes(100_000_000 - 1), 0))
    write_records(workspace.directory / "urgent/a.dat", make_records(2))
    workspace.start_coordinator()
    for name in ("worker-1", "worker-2"):
        workspace.start_worker(name, prefix=workspace.make_fault_prefix(
            [path], "read,pread64,preadv,preadv2", f"delay_exit={READ_DELAY}"))
    job_id = workspace.query_json("submit", "--input", "night", "--output", "sorted", *KEY_OPTIONS,
                                  "--detach")["job_id"]
    start_time = time.monotonic()
    urgent_count = 0
    while time.monotonic() - start_time < OBSERVATION_SECONDS:
        result = workspace.run_command("wait", job_id, "--timeout", "10s", expected_status=None)
        if result.returncode != 3:
            break
        urgent_count += 1
        workspace.run_command("submit", "--input", "urgent", "--output", f"urgent-{urgent_count}",
                              *KEY_OPTIONS, "--priority", 0 if IS_CONTROL else 1)
    job = workspace.query_json("status", job_id)
    if job["state"] not in ("running", "queued", "succeeded"):
        raise SetupError(f"the job has error={job['error']}")
    return job["state"] != "succeeded", (
        f"after seconds={time.monotonic() - start_time:.0f} and urgent_count={urgent_count} the "
        f"job has state={job['state']} phase={job['phase']} maps={job['maps']} "
        f"blocked_reason={job['blocked_reason']}")


run_check(check_long_map)
