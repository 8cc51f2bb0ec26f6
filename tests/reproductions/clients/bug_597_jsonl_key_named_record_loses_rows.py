"""A DuckDB filter on the column `record` must return all matching rows. Needs pyarrow and duckdb.

The first key field of the JSON Lines output is a member that is also named `record`. The control
names it `item`.
"""

import json

import rangesort
from common import run_check
from harness import sort_file


def check_behaviour(is_control):
    import duckdb

    name = "item" if is_control else "record"
    lines = [json.dumps({"depot": f"D{index % 2}", name: f"R{index:03d}"}) for index in range(100)]
    output = rangesort.SortedOutput(sort_file(
        "scans.jsonl", "".join(f"{line}\n" for line in lines).encode(), "--key", name))
    connection = duckdb.connect()
    connection.register("scans", output.open_table())
    (row_count,) = connection.sql(
        """SELECT count(*) FROM scans WHERE record LIKE '{"depot": "D1"%'""").fetchone()
    return row_count != 50, f"key={name}: expected row_count=50, got row_count={row_count}"


run_check(check_behaviour)
