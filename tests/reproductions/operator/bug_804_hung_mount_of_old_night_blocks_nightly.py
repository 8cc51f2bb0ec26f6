"""While the mount of an earlier night's input hangs, the nightly command sorts nothing, prints
nothing, and ignores --timeout and SIGTERM.

--control: the mount does not hang.
"""

import subprocess

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS, FuseMount


WAIT_SECONDS = 45


def has_exited(process, timeout_seconds):
    try:
        process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        return False
    return True


def check_nightly(workspace):
    mount = FuseMount(workspace, "scans/2027-03-01")
    workspace.start_cluster()
    for day in (1, 2):
        workspace.write_file(f"scans/2027-03-0{day}/depot.dat", day)
        workspace.run_nightly(f"scans/2027-03-0{day}", f"sorted/2027-03-0{day}")
    workspace.write_file("scans/2027-03-03/depot.dat", 3)
    if not IS_CONTROL:
        mount.pause_daemon()
    arguments = workspace.make_nightly_arguments("scans/2027-03-03", "sorted/2027-03-03",
                                                 *KEY_OPTIONS, "--timeout", "5s")
    process = workspace.start_process("nightly", *arguments,
                                      variables={"RANGESORT_NIGHTLY_ATTEMPTS": "1"})
    if has_exited(process, WAIT_SECONDS):
        return False, f"exit_status={process.returncode}"
    process.terminate()
    return True, (f"still running after seconds={WAIT_SECONDS} with --timeout 5s; "
                  f"exits_on_sigterm={has_exited(process, 10)} "
                  f"is_night_sorted={(workspace.directory / 'sorted/2027-03-03').exists()} "
                  f"messages={workspace.read_log('nightly')!r}")


run_check(check_nightly)
