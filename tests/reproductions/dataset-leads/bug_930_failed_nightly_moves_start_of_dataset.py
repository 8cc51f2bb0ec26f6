"""Bug 930: a nightly command with a mistyped, earlier date fails, and the next night's command
sorts the nights that precede the dataset.

The control has no such command.
"""

from common import IS_CONTROL, upload_file
from harness import Cluster, make_records, read_labels, run_check, run_program


def check_behaviour():
    cluster = Cluster()
    for day in (11, 12, 13, 14):
        upload_file(f"in/2027-03-{day}/a.dat", make_records(f"day-{day}"))
    cluster.run_nightly("2027-03-14", statuses=(4,))
    run_program("dataset", "expire", "out", "--partition", "2027-03-13")
    if not IS_CONTROL:
        cluster.run_nightly("2027-03-05", statuses=(2,))
    upload_file("in/2027-03-15/a.dat", make_records("day-15"))
    status = cluster.run_nightly("2027-03-15", statuses=None).returncode
    labels = read_labels("out")
    return set(labels) != {"day-14", "day-15"}, f"nightly status={status}, labels={labels}"


run_check(check_behaviour)
