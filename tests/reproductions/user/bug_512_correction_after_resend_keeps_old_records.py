"""A file is sent again on night 2, the copy is deleted, and the original gets new amounts.

Exit status 0 must mean that the old records are gone. --control leaves out the copy.
"""

from common import IS_CONTROL
from harness import generate_records, increase_amounts, run_scenario


def correct_original(dataset):
    original, other = generate_records(1, 2000), generate_records(2, 2000)
    dataset.write_file(1, "depot-1.dat.gz", original)
    dataset.run_sync(expected_status=0)
    dataset.write_file(2, "depot-2.dat.gz", other)
    if not IS_CONTROL:
        path = dataset.write_file(2, "depot-1-0301.dat.gz", original)
        dataset.run_sync(expected_status=0)
        path.unlink()
    corrected = increase_amounts(original)
    dataset.write_file(1, "depot-1.dat.gz", corrected)
    dataset.run_sync(expected_status=4)
    result = dataset.run_sync("--changed-files", "replace")
    extra_count, _ = dataset.compare_records(corrected + other)
    is_reported = result.returncode != 0 or b"depot-1-0301" in result.stderr
    return extra_count > 0 and not is_reported, (
        f"--changed-files replace exit_status={result.returncode}, old records that remain: "
        f"extra_count={extra_count}, is_reported={is_reported}")


run_scenario(correct_original)
