"""A cut copy overwrites a sorted file and is acknowledged. Another night's correction applies it.

--control leaves out the cut copy.
"""

from common import IS_CONTROL, require
from harness import format_night, generate_records, run_scenario


def correct_other_night(dataset):
    first, second, third = (generate_records(seed, 2000) for seed in range(3))
    dataset.write_file(1, "depot-1.dat.gz", first)
    dataset.write_file(1, "depot-2.dat.gz", second)
    dataset.write_file(2, "depot-1.dat.gz", third)
    dataset.run_sync(expected_status=0)
    if not IS_CONTROL:
        path = dataset.write_file(1, "depot-2.dat.gz", second[:1000])
        dataset.run_sync(expected_status=4)
        if dataset.run_dataset_command("acknowledge", "--file", path).returncode != 0:
            return False, "acknowledge refuses a changed file"
        dataset.run_sync(expected_status=0)
    dataset.write_file(2, "depot-1.dat.gz", generate_records(4, 1) + third[1:])
    dataset.run_sync(expected_status=4)
    problems = dataset.get_problems()
    require("--changed-files replace" in problems, f"unexpected advice: {problems}")
    if format_night(1) in problems:
        return False, "status names the acknowledged file before the replacement"
    result = dataset.run_sync("--changed-files", "replace")
    _, missing_count = dataset.compare_records(first + second, "--partition", format_night(1))
    return missing_count > 0, (
        f"status named only {format_night(2)}; its advice gave exit_status={result.returncode}, "
        f"and {format_night(1)} has missing_count={missing_count}")


run_scenario(correct_other_night)
