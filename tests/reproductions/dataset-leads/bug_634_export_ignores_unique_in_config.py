"""K9: `dataset export --config` ignores `unique`. The control passes `--unique`."""

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, NIGHTS, run_check, run_program, run_sync


def check_behaviour():
    upload_file(f"in/{NIGHTS[0]}/a.csv",
                "id,n\n" + "".join(f"P{index % 100},{index}\n" for index in range(1000)))
    run_sync(format_options=("--key", "id"))
    upload_file("export.toml", 'unique = "id"\n')
    options = ("--unique", "id") if IS_CONTROL else ("--config", "export.toml")
    result = run_program("dataset", "export", "out", "--output", "month", *options, *LOCAL_OPTIONS,
                         statuses=None)
    if result.returncode != 0 or "warning" in result.stderr:
        return False, f"export status={result.returncode}: {result.stderr.splitlines()[-1]}"
    row_count = len(run_program("read", "month", "--no-header").stdout.splitlines())
    return row_count != 100, f"export status=0 without a warning, row_count={row_count} for 100 ids"


run_check(check_behaviour)
