"""Bug 993: `--partition 2027/03 --allow-empty` sorts a night before the dataset's start.

The control names the same partitions as `2027/03/*`.
"""

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, make_records, read_labels, run_check, run_program, run_sync

TEMPLATES = {"input_url": "in/{date}", "output_url": "out/{year}/{month}/{date}"}


def check_behaviour():
    for day, label in ((1, "earlier"), (3, "first"), (5, "third")):
        upload_file(f"in/2027-03-0{day}/a.dat", make_records(label))
    run_sync("--partition", "2027-03-03", **TEMPLATES)
    run_sync(**TEMPLATES, statuses=(4,))
    status = run_program("dataset", "sync", "--output", "out", "--partition",
                         "2027/03/*" if IS_CONTROL else "2027/03", "--allow-empty", *LOCAL_OPTIONS,
                         statuses=None).returncode
    labels = read_labels("out")
    return "earlier" in labels, f"status={status}, labels={labels}"


run_check(check_behaviour)
