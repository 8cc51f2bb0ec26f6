"""`dataset init` adopts two series of release 1.3 that sort one input by different keys.

Their names differ only in a digit: `key1-DATE` and `key2-DATE`. With `--same-key`, the series are
`raw-DATE` and `zstd-DATE` instead, and differ in compression. The operator acknowledges the
`duplicated` entry, as its message advises, and runs the next nights.

Control: `dataset init` is left out, so that the nightly commands adopt the outputs.
"""
# variant: --same-key

import sys

from common import IS_CONTROL, get_release
from harness import run_check
from workspace import count_common_records

SERIES = ({"raw": ("--key", "0:10"), "zstd": ("--key", "0:10", "--compression", "zstd")}
          if "--same-key" in sys.argv else {"key1": ("--key", "0:10"), "key2": ("--key", "20:8")})


def check_second_series(workspace):
    workspace.write_file("scans/2027-03-01/depot-1.dat", seed=1)
    for name, options in SERIES.items():
        workspace.run_command("sort", "--input", "scans/2027-03-01", "--output",
                              f"sorted/{name}-2027-03-01", "--workers", 1, *options,
                              program=get_release("1.3"))
    workspace.start_cluster()
    if not IS_CONTROL and workspace.run_json("dataset", "init", "sorted")["pending_file_count"]:
        workspace.run_command("dataset", "acknowledge", "sorted", "--file",
                              workspace.directory / "scans/2027-03-01/depot-1.dat")
    results = []
    for night in ("2027-03-02", "2027-03-03"):
        records = workspace.write_file(f"scans/{night}/depot-1.dat", seed=night)
        for name, options in SERIES.items():
            result = workspace.run_nightly(f"scans/{night}", f"sorted/{name}-{night}", *options,
                                           expected_status=None)
            if result.returncode == 0:
                held_records = workspace.read_records(f"sorted/{name}-{night}*", "--strict")
                results.append((f"{name}-{night}", count_common_records(held_records, records)))
    return (any(count < len(records) for _, count in results),
            f"of {len(records)} records, with exit status 0 and read --strict: "
            + ", ".join(f"{name} has {count}" for name, count in results))


run_check(check_second_series)
