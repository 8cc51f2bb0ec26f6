"""A job fails as `plan_impossible` beside small workers, although one worker has the memory.

The CSV has records of 12 MiB, and one worker has 256 MiB. The control lacks the three of 16 MiB.
"""

import random

from common import IS_CONTROL, SetupError
from workspace import run_check


def check_job(workspace):
    generator = random.Random(1)
    (workspace.directory / "scans.csv").write_text("parcel,note\n" + "".join(
        f"{index},{generator.randbytes(6 << 20).hex()}\n" for index in range(4)))
    workspace.start_coordinator()
    small_count = 0 if IS_CONTROL else 3
    for index in range(small_count):
        workspace.start_worker(f"small-{index}", memory="16MiB")
    workspace.start_worker("large", memory="256MiB")
    workspace.wait_for_workers(small_count + 1)
    job = workspace.query_json("submit", "--input", "scans.csv", "--output", "sorted", "--key",
                               "parcel", expected_status=None)
    code = (job["error"] or {}).get("code")
    if code not in (None, "plan_impossible"):
        raise SetupError(f"the job has error={job['error']}")
    return code is not None, f"the job has state={job['state']} error_code={code}"


run_check(check_job)
