"""One key of 1 KiB must not multiply the rounds of rebalancing.

One worker sorts 300,000 CSV records into 1,008 ranges, with and without that key. The control
leaves it out of both jobs.
"""

import json
import re

from common import IS_CONTROL, report_verdict, write_file
from harness import CSV_HEADER, CSV_KEY, Cluster, make_csv_records


def count_query_rounds(cluster, name, id_bytes):
    write_file("in/extra.csv",
               CSV_HEADER + b"1Z1".ljust(id_bytes, b"x") + b",2027-03-01T00:00:00Z,0,D1,1.00,x\n")
    job = json.loads(cluster.run_command("submit", "--input", "in", "--output", name, "--key",
                                         CSV_KEY, "--ranges", 1008, "--json").stdout)
    events = cluster.run_command("events", job["job_id"]).stdout
    return int(re.search(r"query_rounds=(\d+)", events)[1])


def main():
    with Cluster(worker_count=1) as cluster:
        for index in range(3):
            write_file(f"in/depot-{index}.csv",
                       CSV_HEADER + b"".join(make_csv_records(100_000, index, index)))
        short_count = count_query_rounds(cluster, "short", 4)
        long_count = count_query_rounds(cluster, "long", 4 if IS_CONTROL else 1023)
    return long_count > 2.5 * short_count, (
        f"query_rounds={long_count} with the long key, and {short_count} with a short one")


report_verdict(main)
