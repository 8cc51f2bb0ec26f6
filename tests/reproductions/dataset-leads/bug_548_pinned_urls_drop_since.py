"""Shards open the `pinned_urls` of a SortedOutput that has `since`, as its error message advises.

The control passes `since` again. Needs pyarrow.
"""

import rangesort
from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, run_check, run_program, run_sync


def check_behaviour():
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("billed"))
    run_sync()
    run_program("dataset", "tag", "out", "billed")
    upload_file(f"in/{NIGHTS[0]}/b.dat", make_records("late"))
    run_sync()
    feed = rangesort.SortedOutput("out", since="billed")
    expected_count = feed.read_batches().read_all().num_rows
    try:
        feed.read_batches(shard=(0, 2))
        advice = ""
    except ValueError as error:
        advice = str(error)
    if "since" in advice:
        return False, f"the advice names since: {advice}"
    pinned = rangesort.SortedOutput(*feed.pinned_urls,
                                    **({"since": "billed"} if IS_CONTROL else {}))
    row_count = sum(pinned.read_batches(shard=(index, 2)).read_all().num_rows for index in range(2))
    return row_count != expected_count, (
        f"the shards have row_count={row_count}, and the feed {expected_count}")


run_check(check_behaviour)
