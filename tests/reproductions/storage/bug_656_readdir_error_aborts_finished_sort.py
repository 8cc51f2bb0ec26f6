"""An I/O error while `sort` lists its work directory ends the command with SIGABRT.

The first getdents64 of the directory succeeds, and the second fails with EIO. The output is
published by then. The control fails the first one, which is handled.
"""

import signal

import xxhash

from common import IS_CONTROL, SetupError, get_last_line
from workspace import KEY_OPTIONS, LOCAL_OPTIONS, make_records, run_check, write_records


def check_readdir_error(workspace):
    write_records(workspace.directory / "scans/a.dat", make_records(1))
    output_hash = xxhash.xxh3_64_hexdigest(bytes(workspace.directory / "sorted"))
    prefix = workspace.make_fault_prefix([workspace.directory / f".rangesort-sort-{output_hash}"],
                                         "getdents64", f"error=EIO:when={1 if IS_CONTROL else 2}")
    result = workspace.run_command("sort", "--input", "scans", "--output", "sorted", *KEY_OPTIONS,
                                   *LOCAL_OPTIONS, expected_status=None, prefix=prefix)
    if "INJECTED" not in workspace.trace_path.read_text():
        raise SetupError("no fault was injected")
    has_crashed = result.returncode in (-signal.SIGABRT, 128 + signal.SIGABRT)
    return has_crashed, (f"exit_status={result.returncode} with record_count="
                         f"{len(workspace.read_records('sorted'))} published: "
                         f"{get_last_line(result.stderr).strip()}")


run_check(check_readdir_error)
