"""Two small files have about 3 MB of rejections each, against a limit of 4 MiB for one map.

The control sorts each by itself.
"""

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, run_check, run_program


def check_behaviour():
    for name in "ab":
        upload_file(f"in/{name}.csv", "id,text\n" + "".join(
            f"{index},{name}\nx{index},{name}\n" for index in range(15000)))
    row_count, statuses = 0, []
    for index, url in enumerate(["in/a.csv", "in/b.csv"] if IS_CONTROL else ["in"]):
        result = run_program("sort", "--input", url, "--output", f"out{index}", "--key", "id:int",
                             "--max-bad-records", 30000, "--max-bad-files", 1, *LOCAL_OPTIONS,
                             statuses=None)
        statuses.append(result.returncode)
        if result.returncode == 0:
            row_count += len(run_program("read", f"out{index}", "--no-header").stdout.splitlines())
    return not any(statuses) and row_count != 30000, (
        f"sort statuses={statuses}, row_count={row_count} of 30000 valid ones, "
        f"warns={'warning' in result.stderr}")


run_check(check_behaviour)
