"""A cut copy of night 1 arrives on night 20 and is pending. Later nights alone get it sorted.

--acknowledge also acknowledges the copy. --control delivers it on night 10, whose 31 nearest
partitions always include night 1.
"""
# variant: --acknowledge

import sys

from common import IS_CONTROL, require
from harness import generate_records, run_scenario


def run_nights(dataset):
    copy_night_number = 10 if IS_CONTROL else 20
    original = generate_records("original", 2000)
    expected_records = list(original)
    dataset.write_file(1, "depot-1.dat.gz", original)
    for night_number in range(1, 41):
        records = generate_records(night_number, 50)
        expected_records += records
        dataset.write_file(night_number, "depot-2.dat.gz", records)
        if night_number == copy_night_number:
            path = dataset.write_file(night_number, "depot-1-0301.dat.gz", original[:1200])
            dataset.run_sync(expected_status=4)
            require("overlapping" in dataset.get_problems(), "the copy is not pending")
            if "--acknowledge" in sys.argv:
                dataset.run_dataset_command("acknowledge", "--file", path)
        elif night_number > copy_night_number:
            result = dataset.run_sync()
            extra_count, missing_count = dataset.compare_records(expected_records)
            if extra_count or missing_count:
                return True, (f"night {night_number}: sync exit_status={result.returncode}, "
                              f"extra_count={extra_count} missing_count={missing_count}")
    return False, "the copy was not sorted in 40 nights"


run_scenario(run_nights)
