"""The job of a rebuild stops after it has written ranges, and another file is then corrected.

Every later sync continues that job with its former files, and fails. Here `dataset abort` stops the
job; a full output disk has the same effect. --control corrects no other file.
"""

import random
import shutil

from common import PROGRAM, TIMEOUT_SECONDS, SetupError, find_free_port, wait_until
from harness import FORMAT_OPTIONS, make_records, run_script

NIGHT = "2027-03-01"
LARGE_RECORD_COUNT = 400_000


def make_large_file():
    generator = random.Random(1)
    suffix = make_records("large", 1)[20:]
    return b"".join(b"%020x" % generator.getrandbits(80) + suffix
                    for _ in range(LARGE_RECORD_COUNT))


def check_behaviour(environment, is_control):
    address = f"127.0.0.1:{find_free_port()}"
    environment.start_command("coordinator", "--state", "state", "--listen", address)
    worker_command = ("worker", "--coordinator", address, "--scratch", "scratch")
    worker = environment.start_command(*worker_command)
    sync = ["dataset", "sync", "--coordinator", address, "--input", "scans/{partition}", "--output",
            "sorted", *FORMAT_OPTIONS, "--ranges", 400, "--changed-files", "replace"]
    root = environment.directory / "sorted"
    environment.write_file(f"scans/{NIGHT}/a.dat", make_large_file())
    environment.run_command(*sync, expected_statuses=[0])
    for name in "bc":
        environment.write_file(f"scans/{NIGHT}/{name}.dat", make_records(name))
    environment.run_command(*sync, expected_statuses=[0])

    shutil.rmtree(root / NIGHT)
    sync += ["--rebuild", NIGHT]
    worker.terminate()
    worker.wait(TIMEOUT_SECONDS)
    gate = environment.write_file("gate", b"")
    environment.start_process(["env", f"RANGESORT_FAULTS=reduce.start=block:{gate}@40+", PROGRAM,
                               *worker_command], "worker.log")
    command = environment.start_command(*sync)
    wait_until(lambda: len(list(root.glob(f".{NIGHT}.*/*part*"))) >= 10, "staged ranges")
    environment.run_command("dataset", "abort", "sorted", expected_statuses=[0])
    gate.unlink()
    if command.wait(TIMEOUT_SECONDS) == 0:
        raise SetupError("the job was committed before the abort")

    if not is_control:
        environment.write_file(f"scans/{NIGHT}/b.dat", make_records("corrected"))
    results = [environment.run_command(*sync) for _ in range(4)]
    statuses = [result.returncode for result in results]
    read_status = environment.run_command("read", "sorted").returncode
    errors = [line.split(None, 1)[1].replace(f"{environment.directory}/", "")
              for line in results[-1].stderr.splitlines() if line.startswith("  error")]
    return (statuses[-1] != 0 or read_status != 0,
            f"four syncs exit with {statuses}, and read with {read_status}; errors={errors}")


run_script(check_behaviour)
