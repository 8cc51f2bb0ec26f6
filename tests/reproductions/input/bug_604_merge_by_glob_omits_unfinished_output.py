"""A merge by a glob silently lacks an output whose job has failed, if the glob spells its name.

Case `directory`: regions/*/2027-03-01, where the output directories were created beforehand, as
storage.md advises for access control. Case `ranges`: regions/*/2027-03-01/part-*, where they were
not. Control: the globs have a wildcard in the output's name, and match the same paths.
"""

import os

from common import require, upload_file
from harness import KEY, create_records, run_script

DATE = "2027-03-01"


def check_unfinished_output(environment, is_control):
    upload_file("north/a.dat", create_records(1000, 1))
    upload_file("south/a.dat", create_records(1000, 2))
    upload_file("south/b.dat", create_records(1000, 2))  # A duplicate, which fails that job.
    name_pattern = "2027-03-0[1]" if is_control else DATE
    has_bug, descriptions = False, []
    for case, suffix in {"directory": "", "ranges": "/part-*"}.items():
        for region, expected_status in {"north": 0, "south": 1}.items():
            output_url = f"{case}/{region}/{DATE}"
            os.makedirs(output_url if case == "directory" else os.path.dirname(output_url))
            status, _ = environment.run_sort("--input", region, "--output", output_url, "--key",
                                             KEY)
            require(status == expected_status, f"the sort of region={region} has status={status}")
        glob_url = f"{case}/*/{name_pattern}{suffix}"
        status, job = environment.run_sort("--input", glob_url, "--output", f"{case}-merged",
                                           "--key", KEY)
        descriptions.append(f"{case}: status={status}")
        if status != 0:
            continue
        read_status = environment.run_command("read", "--strict", f"{case}-merged").returncode
        verify_status, _ = environment.run_json("verify", f"{case}-merged", "--input", glob_url)
        has_bug |= read_status == 0
        descriptions[-1] += (
            f" record_count={environment.count_records(f'{case}-merged')} (only north), "
            f"read --strict status={read_status}, verify --input status={verify_status}")
    return has_bug, "; ".join(descriptions)


run_script(check_unfinished_output)
