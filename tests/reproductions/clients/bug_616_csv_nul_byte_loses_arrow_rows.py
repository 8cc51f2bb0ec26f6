"""read_batches must return one row for each CSV record. Needs pyarrow.

One quoted value in a thousand ends with two NUL bytes. The control has spaces instead.
"""

import rangesort
from common import SetupError, run_check
from harness import sort_file

RECORD_COUNT = 100_000


def check_behaviour(is_control):
    padding = "  " if is_control else "\0\0"
    addresses = [f"Rue de la Gare {index}{padding if index % 1000 == 999 else ''}"
                 for index in range(RECORD_COUNT)]
    rows = [f'P{index:012d},"{address}"\n' for index, address in enumerate(addresses)]
    output = rangesort.SortedOutput(sort_file(
        "scans.csv", "".join(["parcel_id,address\n", *rows]).encode(), "--key", "parcel_id"))
    if list(output.read_records()) != [row.encode() for row in rows]:
        raise SetupError("read_records differs from the input")
    try:
        values = output.read_batches().read_all()["address"].to_pylist()
    except ValueError as error:
        if is_control:
            raise
        return False, f"read_batches refused the records: {error}"
    wrong_values = sorted(set(values) - set(addresses))
    return values != addresses, (f"record_count={RECORD_COUNT}, Arrow row_count={len(values)}, "
                                 f"wrong_value_count={len(wrong_values)} {wrong_values[:1]}")


run_check(check_behaviour)
