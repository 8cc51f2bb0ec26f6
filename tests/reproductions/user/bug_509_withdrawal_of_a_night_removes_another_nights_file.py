"""`withdraw --file NIGHT_2 --partition NIGHT_2` removes a file of night 1 that night 2 has a copy
of.

--control leaves out the copy.
"""

from common import IS_CONTROL
from harness import format_night, generate_records, run_scenario


def withdraw_night(dataset):
    first, second = generate_records(1, 2000), generate_records(2, 2000)
    dataset.write_file(1, "depot-1.dat.gz", first)
    dataset.write_file(1, "depot-2.dat.gz", second)
    dataset.run_sync(expected_status=0)
    path = dataset.write_file(2, "depot-1.dat.gz", generate_records(3, 2000))
    if not IS_CONTROL:
        dataset.write_file(2, "depot-2.dat.gz", second)
    dataset.run_sync(expected_status=0)
    result = dataset.run_dataset_command("withdraw", "--file", path.parent,
                                         "--partition", format_night(2))
    _, missing_count = dataset.compare_records(first + second, "--partition", format_night(1))
    return missing_count > 0, (
        f"withdraw --partition {format_night(2)} exit_status={result.returncode}; "
        f"{format_night(1)} has missing_count={missing_count}")


run_scenario(withdraw_night)
