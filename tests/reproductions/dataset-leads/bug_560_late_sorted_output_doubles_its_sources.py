"""A sorted output arrives as late input of a night, and its source files arrive on the next night.

The control has the output there at the first sync. With `--sources-first`, the night has sorted
those files already.
"""
# variant: --sources-first

import os
import sys

from common import IS_CONTROL, upload_file
from harness import (FIXED_OPTIONS, LOCAL_OPTIONS, NIGHTS, count_labels, get_strict_status,
                     make_records, run_check, run_program, run_sync)


def check_behaviour():
    directory, has_sources_first = f"in/{NIGHTS[0]}", "--sources-first" in sys.argv
    source_directory = directory if has_sources_first else "depots"
    upload_file(f"{directory}/other.dat", make_records("other"))
    for index in range(5):
        upload_file(f"{source_directory}/depot-{index}.dat", make_records(f"depot-{index}", 2000))
    run_program("sort", "--input", f"{source_directory}/depot-*.dat", "--output", "sorted",
                "--ranges", 8, *FIXED_OPTIONS, *LOCAL_OPTIONS)
    if not IS_CONTROL:
        run_sync()
    os.rename("sorted", f"{directory}/sorted")
    statuses = [run_sync(statuses=None).returncode]
    if not has_sources_first:
        os.rename("depots", f"in/{NIGHTS[1]}")
        statuses.append(run_sync(statuses=None).returncode)
    labels = count_labels(run_program("read", "out", statuses=None).stdout)
    record_count = sum(count for label, count in labels.items() if label.startswith("depot"))
    return record_count > 10000, (
        f"sync statuses={statuses}, record_count={record_count} of the depots' 10000, read "
        f"--strict={get_strict_status('out')}")


run_check(check_behaviour)
