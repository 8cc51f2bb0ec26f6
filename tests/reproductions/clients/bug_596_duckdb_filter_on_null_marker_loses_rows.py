"""A DuckDB comparison on an int key must return all matching rows. Needs pyarrow and duckdb.

The output was sorted with `--null 0` or `--null=-1`, and the literal is that number. The control
marks nulls with NA.
"""

import rangesort
from common import run_check
from harness import sort_file


def check_behaviour(is_control):
    import duckdb

    differences = []
    for marker, condition in [("0", "account > 0"), ("-1", "account > -1")]:
        null_text = "NA" if is_control else marker
        rows = [f"{null_text if index % 10 == 0 else index},{index}\n" for index in range(1000)]
        output = rangesort.SortedOutput(sort_file(
            f"marker{marker}.csv", "".join(["account,amount\n", *rows]).encode(),
            "--key", "account:int", f"--null={null_text}"))
        connection = duckdb.connect()
        connection.register("scans", output.open_table())
        (row_count,) = connection.sql(f"SELECT count(*) FROM scans WHERE {condition}").fetchone()
        if row_count != 900:
            differences.append(f"--null={null_text}, WHERE {condition}: row_count={row_count}")
    return bool(differences), f"expected row_count=900; differences={differences}"


run_check(check_behaviour)
