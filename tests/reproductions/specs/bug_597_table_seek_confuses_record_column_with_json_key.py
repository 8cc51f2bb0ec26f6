"""A filter on `open_table` must return the rows that it returns on the whole table.

JSON Lines without `column_types` has the column `record`, the whole line. If the key is a member
of that name, the scan seeks the filter's literal among that member's values. Needs pyarrow and
duckdb. The control names the member `id`.
"""

import json

import duckdb

import rangesort
from common import IS_CONTROL
from harness import run_main, sort_input


def check(directory, stack):
    member = "id" if IS_CONTROL else "record"
    lines = [json.dumps({member: f"r{index}"}) for index in range(10)]
    (directory / "a.jsonl").write_text("".join(f"{line}\n" for line in lines))
    sort_input(directory / "a.jsonl", directory / "sorted", "--key", member)
    connection = duckdb.connect()
    connection.register("scans",
                        rangesort.SortedOutput(directory / "sorted").open_table())
    rows = connection.sql(f"SELECT record FROM scans WHERE record = '{lines[3]}'").fetchall()
    return rows != [(lines[3],)], f"record = {lines[3]} gives row_count={len(rows)}, expected 1"


run_main(check)
