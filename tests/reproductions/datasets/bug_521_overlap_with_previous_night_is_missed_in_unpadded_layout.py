"""The output template has {-month}/{-day}, and 1 October gets a grown copy of a file of 30
September.

It is sorted beside the original with exit status 0, because the nearest partitions are chosen by
the bytes of their names. --control uses {month}/{day}.
"""

import datetime

from harness import FORMAT_OPTIONS, make_records, run_script


def check_behaviour(environment, is_control):
    output = "sorted/{year}/{month}/{day}" if is_control else "sorted/{year}/{-month}/{-day}"

    def run_sync(expected_statuses):
        return environment.run_command(
            "dataset", "sync", "--input", "scans/{date}", "--output", output, *FORMAT_OPTIONS,
            "--workers", 1, expected_statuses=expected_statuses).returncode

    for day_count in range(45):
        night = str(datetime.date(2027, 9, 30) - datetime.timedelta(day_count))
        environment.write_file(f"scans/{night}/depot.dat", make_records(night))
    run_sync([0])
    environment.write_file("scans/2027-10-01/depot.dat",
                           make_records("2027-09-30") + make_records("appended", 50))
    status = run_sync([0, 4])
    record_count = environment.read_labels("sorted")["2027-09-30"]
    return (record_count != 1000, f"sync exits with {status}, and the dataset has {record_count} "
                                  "records for the 1000 of 2027-09-30")


run_script(check_behaviour)
