"""A batch of read_batches must hold at most 8 MiB. Needs pyarrow.

The CSV records have 30 short fields. The control has few enough records for one small batch.
"""

import rangesort
from common import run_check
from harness import sort_file

MAX_BATCH_BYTES = 8 * 2**20


def check_behaviour(is_control):
    header = ",".join(["id", *(f"flag_{index}" for index in range(29))]) + "\n"
    rows = [f"{index}{',Y,,' * 9},N,\n" for index in range(1000 if is_control else 250_000)]
    output = rangesort.SortedOutput(
        sort_file("flags.csv", "".join([header, *rows]).encode(), "--key", "id:int"))
    size_bytes = max(batch.nbytes for batch in output.read_batches())
    return size_bytes > MAX_BATCH_BYTES, f"the largest batch has {size_bytes / 2**20:.1f} MiB"


run_check(check_behaviour)
