"""`verify OUTPUT`, the manual's check before deleting the input, confirms "the records of its
input" although the input directory has a file that was never sorted.

--control: no file arrives after the sort.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS


def check_verification(workspace):
    workspace.write_file("scans/depot-1.dat", 1)
    workspace.run_command("sort", "--input", "scans", "--output", "sorted", "--workers", "1",
                          *KEY_OPTIONS)
    if not IS_CONTROL:
        workspace.write_file("scans/depot-2.dat", 2)
    result = workspace.run_command("verify", "sorted", expected_status=None)
    is_reported = result.returncode != 0 or "depot-2.dat" in result.stdout.decode() + result.stderr
    return not IS_CONTROL and not is_reported, (
        f"exit_status={result.returncode} is_reported={is_reported}")


run_check(check_verification)
