"""The nightly unit passes the quotes of NIGHTLY_OPTIONS on, so an excluded file is sorted.

Runs the ExecStart of deploy/rangesort-nightly.service with the value
that systemd 252 gives the variable; the units under a real systemd gave the same result.
--control: the pattern has no quotes.
"""

import shlex
import subprocess

from common import IS_CONTROL, PROGRAM, REPOSITORY
from harness import run_check


def read_unit_command(options):
    lines = (REPOSITORY / "deploy/rangesort-nightly.service").read_text().splitlines()
    line = next(line for line in lines if line.startswith("ExecStart="))
    words = shlex.split(line.removeprefix("ExecStart=").replace("$$", "$").replace("%%", "%"))
    # systemd splits a variable that is a whole word, and removes its quotes.
    return [part for word in words
            for part in (shlex.split(options) if word == "$NIGHTLY_OPTIONS" else [word])]


def check_options(workspace):
    night = subprocess.check_output(["date", "-I", "-d", "12:00 yesterday"], text=True).strip()
    expected_records = workspace.write_file(f"scans/{night}/depot-1.dat", 1)
    workspace.write_file(f"scans/{night}/test-1.dat", 2)
    program_directory = workspace.directory / "bin"
    program_directory.mkdir()
    (program_directory / "rangesort").symlink_to(PROGRAM)
    (program_directory / "rangesort-nightly").symlink_to(REPOSITORY / "deploy/nightly.sh")
    workspace.start_cluster()
    pattern = "test-*" if IS_CONTROL else "'test-*'"
    workspace.environment |= {
        "PATH": f"{program_directory}:{workspace.environment['PATH']}",
        "RANGESORT_COORDINATOR": workspace.address, "NIGHTLY_INPUT": "scans",
        "NIGHTLY_OUTPUT": "sorted", "NIGHTLY_OPTIONS": f"--key 0:10 --exclude {pattern}"}
    program, *arguments = read_unit_command(workspace.environment["NIGHTLY_OPTIONS"])
    result = workspace.run_command(*arguments, program=program, expected_status=None)
    if result.returncode == 2:
        return False, f"the options are refused: {result.stderr}"
    records = workspace.read_records("sorted")
    return records != sorted(expected_records), (
        f"exit_status={result.returncode} record_count={len(records)} "
        f"expected_count={len(expected_records)}")


run_check(check_options)
