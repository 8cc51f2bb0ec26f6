"""A filter on the column `record` of JSON Lines must not seek in a key member of that name.

Needs pyarrow and duckdb. The control's key member is named `entry`.
"""

import rangesort
from common import SetupError, run_check, write_file
from harness import require_success, run_sort


def check_behaviour(is_control):
    import duckdb

    name = "entry" if is_control else "record"
    lines = [f'{{"{name}":"{value}"}}' for value in ("b", "a")]
    write_file("events.jsonl", "\n".join([*lines, ""]).encode())
    require_success(run_sort("events.jsonl", "sorted", "--key", name))
    connection = duckdb.connect()
    connection.register("events", rangesort.SortedOutput("sorted").open_table())
    all_rows = connection.sql("SELECT record FROM events").fetchall()
    expected = [row for row in all_rows if row[0] == lines[0]]
    if len(expected) != 1:
        raise SetupError(f"the scan without a filter has rows={all_rows}")
    rows = connection.sql(f"SELECT record FROM events WHERE record = '{lines[0]}'").fetchall()
    return rows != expected, f"the filter returns {len(rows)} of 1 matching rows"


if __name__ == "__main__":
    run_check(check_behaviour)
