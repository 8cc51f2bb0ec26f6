"""An acknowledged cut copy is sorted once its original is corrected, so old records return.

--withdraw withdraws the original instead. --control leaves out the copy.
"""
# variant: --withdraw

import sys

from common import IS_CONTROL, require
from harness import generate_records, increase_amounts, run_scenario


def correct_original(dataset):
    original, other = generate_records(1, 2000), generate_records(2, 2000)
    original_path = dataset.write_file(1, "depot-1.dat.gz", original)
    dataset.write_file(2, "depot-2.dat.gz", other)
    dataset.run_sync(expected_status=0)
    if not IS_CONTROL:
        path = dataset.write_file(2, "depot-1-0301.dat.gz", original[:1200])
        dataset.run_sync(expected_status=4)
        result = dataset.run_dataset_command("acknowledge", "--file", path)
        require(result.returncode == 0, "acknowledge failed")
        dataset.run_sync(expected_status=0)
    if "--withdraw" in sys.argv:
        corrected = []
        dataset.run_dataset_command("withdraw", "--file", original_path)
    else:
        corrected = increase_amounts(original)
        dataset.write_file(1, "depot-1.dat.gz", corrected)
        dataset.run_sync("--changed-files", "replace")
    result = dataset.run_sync()
    extra_count, missing_count = dataset.compare_records(corrected + other)
    return extra_count > 0, (f"sync exit_status={result.returncode}, extra_count={extra_count} "
                             f"missing_count={missing_count}")


run_scenario(correct_original)
