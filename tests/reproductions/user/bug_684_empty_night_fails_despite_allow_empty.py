"""Night 2 has only header-only files. After night 3 arrives, the advised steps do not end the
error.

--control follows the advice before night 3 arrives.
"""

from common import IS_CONTROL
from harness import CSV_OPTIONS, format_night, generate_csv, run_scenario


def follow_advice(dataset):
    dataset.write_file(1, "depot-1.csv", generate_csv(1, 100))
    dataset.run_sync(expected_status=0)
    dataset.write_file(2, "depot-1.csv", generate_csv(2, 0))
    if not IS_CONTROL:
        dataset.write_file(3, "depot-1.csv", generate_csv(3, 100))
    result = dataset.run_sync()
    if result.returncode == 0:
        return False, "the empty night is accepted"
    if any(b"--allow-empty" in line and b"--partition" in line
           for line in result.stderr.splitlines()):
        result = dataset.run_sync("--partition", format_night(2), "--allow-empty")
        return result.returncode != 0, (
            f"the advice names both options: exit_status={result.returncode}")
    result = dataset.run_sync("--allow-empty")
    if result.returncode == 0:
        return False, "--allow-empty ends the error"
    partition_status = dataset.run_sync("--partition", format_night(2)).returncode
    return True, (
        f"sync --allow-empty exit_status={result.returncode}, advises --allow-empty "
        f"again={b'pass --allow-empty' in result.stderr}; sync --partition "
        f"exit_status={partition_status}")


run_scenario(follow_advice, CSV_OPTIONS)
