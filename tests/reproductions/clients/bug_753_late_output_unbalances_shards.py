"""Shards must have about equal sizes.

The first sync of the night sees one depot of 20, and each depot has its own prefix of parcel ids.
In the control, the first sync sees all depots.
"""

import json

from common import run_check, write_file
from harness import run_program

SHARD_COUNT = 8


def check_behaviour(is_control):
    def sync_dataset():
        result = run_program("dataset", "sync", "--input", "scans/{date}", "--output", "sorted",
                             "--key", "parcel_id", "--workers", 1, "--json")
        return json.loads(result.stdout)["version"]

    for depot in range(20):
        rows = "".join(f"D{depot:02d}{index:06d},1\n" for index in range(5000))
        write_file(f"scans/2027-03-01/{depot}.csv", f"parcel_id,amount\n{rows}".encode())
        if depot == 0 and not is_control:
            sync_dataset()
    version = sync_dataset()
    counts = [len(run_program("read", "sorted", "--as-of", version, "--no-header", "--shard",
                              f"{index}/{SHARD_COUNT}").stdout.splitlines())
              for index in range(SHARD_COUNT)]
    return max(counts) > 2 * sum(counts) / SHARD_COUNT, f"record counts of the shards: {counts}"


run_check(check_behaviour)
