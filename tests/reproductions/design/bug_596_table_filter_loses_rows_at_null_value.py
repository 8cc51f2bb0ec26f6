"""A filter on an int key returns no rows if one of its bounds is spelled like --null.

Needs pyarrow and duckdb. The control sorts with `--null NA`.
"""


import rangesort
from common import run_check
from harness import WORKER_OPTIONS, require_success, write_lines

CONDITIONS = ["weight > 0", "weight >= 0", "weight BETWEEN 0 AND 50", "weight <= -1"]


def check_filter(is_control):
    import duckdb

    null_text = "NA" if is_control else "0"
    weights = [null_text, *range(-5, 0), *range(1, 101)]
    write_lines("scans.csv", ["weight,id", *(f"{weight},P{weight}" for weight in weights)])
    differences = []
    for index, key in enumerate(["weight:int", "weight:int:nulls-first"]):
        require_success("sort", *WORKER_OPTIONS, "--input", "scans.csv", "--output",
                        f"sorted-{index}", "--key", key, "--null", null_text)
        output = rangesort.SortedOutput(f"sorted-{index}")
        connection = duckdb.connect()
        connection.register("seeking", output.open_table())
        connection.register("complete", output.read_batches().read_all())

        def count_rows(table_name, condition):
            try:
                query = f"SELECT count(*) FROM {table_name} WHERE {condition}"
                return connection.sql(query).fetchone()[0]
            except duckdb.Error as error:
                return type(error).__name__

        for condition in CONDITIONS:
            expected, actual = count_rows("complete", condition), count_rows("seeking", condition)
            if actual != expected:
                differences.append(f"key={key} [{condition}] expected={expected} actual={actual}")
    return bool(differences), "; ".join(differences) or "every filter returned all of its rows"


run_check(check_filter)
