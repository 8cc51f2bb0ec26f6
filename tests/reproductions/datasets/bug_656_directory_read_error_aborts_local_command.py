"""One read of a directory fails with EIO in a `dataset sync` that runs on this machine. Needs
strace.

If that is a directory of its own work directory, the command ends with SIGABRT by an uncaught
exception. Each run fails another one of its getdents64 calls. --control injects no error.
"""

import shutil
import signal

from common import PROGRAM, TIMEOUT_SECONDS, SetupError
from harness import FORMAT_OPTIONS, make_records, run_script

MAX_CALL_INDEX = 40


def check_behaviour(environment, is_control):
    if shutil.which("strace") is None:
        raise SetupError("strace is not in PATH")
    environment.write_file("scans/2027-03-01/a.dat", make_records("a"))
    statuses = set()
    for index in range(1, MAX_CALL_INDEX + 1):
        injection = [] if is_control else ["-e", f"inject=getdents64:error=EIO:when={index}"]
        status = environment.start_process(
            ["strace", "-o", "/dev/null", "-e", "trace=getdents64", *injection, PROGRAM, "dataset",
             "sync", "--input", "scans/{partition}", "--output", f"sorted-{index}", *FORMAT_OPTIONS,
             "--workers", 1], f"{index}.log").wait(TIMEOUT_SECONDS)
        statuses.add(status)
        if status in (-signal.SIGABRT, 128 + signal.SIGABRT):
            message = (environment.directory / f"{index}.log").read_text().splitlines()[-1].strip()
            return True, f"SIGABRT after EIO in getdents64 call {index}: {message}"
    if 0 not in statuses:
        raise SetupError(f"no run succeeded: statuses={statuses}")
    return False, f"the exit statuses are {sorted(statuses)}"


run_script(check_behaviour)
