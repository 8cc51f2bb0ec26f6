"""An output lacks rejected records, and is read with `--strict` and merged.

The control omits the file with `--max-bad-files`, which readers report.
"""

from pathlib import Path

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, get_strict_status, run_check, run_program


def check_behaviour():
    upload_file("in/a.csv", "id,depot\n" + "".join(f"{index},Lyon\n" for index in range(100)))
    upload_file("in/b.csv", "id,depot\n" + "".join(f"{index}.0,Metz\n" for index in range(100)))
    option = "--max-bad-files" if IS_CONTROL else "--max-bad-records"
    run_program("sort", "--input", "in", "--output", "out", "--key", "id:int", option, 100,
                *LOCAL_OPTIONS)
    merge = run_program("sort", "--input", "out", "--output", "merged", "--key", "id:int",
                        *LOCAL_OPTIONS)
    statuses = [get_strict_status(url) for url in ("out", "merged")]
    row_count = len(run_program("read", "out", "--no-header").stdout.splitlines())
    is_recorded = "rejected" in Path("merged/_manifest.json").read_text()
    return 0 in statuses, (
        f"row_count={row_count} of 200; read --strict of the output and of its merge={statuses}; "
        f"the merge warns={'warning' in merge.stderr}, and its manifest mentions rejected "
        f"records={is_recorded}")


run_check(check_behaviour)
