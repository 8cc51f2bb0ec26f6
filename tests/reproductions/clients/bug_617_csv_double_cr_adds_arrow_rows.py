"""read_batches must return one row for each record of a CSV file of one column. Needs pyarrow.

The lines end with CR CR LF, which the program accepts as one terminator. The control has CR LF.
"""

import rangesort
from common import run_check, write_file
from harness import run_program


def check_behaviour(is_control):
    terminator = "\r\n" if is_control else "\r\r\n"
    parcel_ids = [f"P{index:04d}" for index in range(1000)]
    write_file("ids.csv", "".join(line + terminator for line in ["id", *parcel_ids]).encode())
    result = run_program("sort", "--input", "ids.csv", "--output", "sorted", "--key", "id",
                         "--workers", 1, is_checked=is_control)
    if result.returncode != 0:
        return False, f"sort refused the file with exit_status={result.returncode}"
    output = rangesort.SortedOutput("sorted")
    record_count = len(list(output.read_records()))
    column = output.read_batches().read_all()["id"]
    return len(column) != record_count, (f"record_count={record_count}, Arrow "
                                         f"row_count={len(column)}, null_count={column.null_count}")


run_check(check_behaviour)
