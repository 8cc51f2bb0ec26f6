"""The shards of one SortedOutput must hold each record once, whatever happens to a tag meanwhile.

The tag in `shard_version` is moved between two shards. The control leaves it in place.
"""

import collections

import rangesort
from common import run_check, write_file
from harness import run_program


def check_behaviour(is_control):

    def add_night(night, prefix):
        rows = "".join(f"{prefix}{index:04d},{night}\n" for index in range(1000))
        write_file(f"scans/{night}/north.csv", f"parcel_id,night\n{rows}".encode())
        run_program("dataset", "sync", "--input", "scans/{date}", "--output", "sorted",
                    "--key", "parcel_id", "--workers", 1)

    add_night("2027-03-01", "A")
    run_program("dataset", "tag", "sorted", "billed")
    add_night("2027-03-02", "B")
    run_program("dataset", "tag", "sorted", "billing")
    output = rangesort.SortedOutput("sorted", as_of="billing", shard_version="billed")
    expected = collections.Counter(output.read_records())
    observed = collections.Counter(output.read_records(shard=(0, 2)))
    if not is_control:
        run_program("dataset", "tag", "sorted", "billed", "--as-of", "billing")
    try:
        observed.update(output.read_records(shard=(1, 2)))
    except (ValueError, rangesort.DataLossError) as error:
        return False, f"the second shard was refused: {error}"
    return observed != expected, (f"of record_count={expected.total()}, the shards lack "
                                  f"{(expected - observed).total()} and repeat "
                                  f"{(observed - expected).total()}")


run_check(check_behaviour)
