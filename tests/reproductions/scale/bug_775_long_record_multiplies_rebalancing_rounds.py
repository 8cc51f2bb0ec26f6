"""The length of a record outside its key must not multiply the rounds of rebalancing.

Sorts 1.2 million CSV records into 4,008 ranges, with and without one record of 2 KB. The control
leaves that record out of both jobs. It takes part of each range's slack, which costs a few rounds.
"""

import json
import os
import re

from common import IS_CONTROL, report_verdict
from harness import CSV_HEADER, CSV_KEY, Cluster, make_csv_records


def count_query_rounds(cluster, name, extra_record):
    output_directory = f"{cluster.directory}/{name}"
    with open(f"{cluster.directory}/in/extra.csv", "wb") as file:
        file.write(CSV_HEADER + extra_record)
    job = json.loads(cluster.run_command(
        "submit", "--input", f"{cluster.directory}/in", "--output", output_directory, "--key",
        CSV_KEY, "--ranges", 4008, "--json").stdout)
    events = cluster.run_command("events", job["job_id"]).stdout
    return int(re.search(r"query_rounds=(\d+)", events)[1])


def main():
    with Cluster(worker_count=4) as cluster:
        os.mkdir(f"{cluster.directory}/in")
        for index in range(12):
            with open(f"{cluster.directory}/in/depot-{index}.csv", "wb") as file:
                file.writelines([CSV_HEADER, *make_csv_records(100_000, index, index)])
        record = b"1Z1,2027-03-01T00:00:00Z,0,D0001,1.00,%s\n"
        short_count = count_query_rounds(cluster, "short", record % b"x")
        long_count = count_query_rounds(cluster, "long", record % (b"x" *
                                                                   (1 if IS_CONTROL else 2000)))
    return long_count > 2.5 * short_count, (
        f"query_rounds={long_count} with the extra record, and {short_count} with a short one")


report_verdict(main)
