"""A filter on a column outside the key must not fail in the search for a seek.

DuckDB's date 'infinity' has no Python value. Needs pyarrow and duckdb. The control compares with
'9999-12-31'.
"""

import duckdb
import pyarrow

import rangesort
from common import IS_CONTROL
from harness import run_main, sort_input


def check(directory, stack):
    (directory / "a.csv").write_text("parcel_id,valid_to\nA1,2027-03-01\nB2,2027-03-02\n")
    sort_input(directory / "a.csv", directory / "sorted", "--key", "parcel_id")
    output = rangesort.SortedOutput(directory / "sorted")
    options = {"column_types": {"valid_to": pyarrow.date32()}}
    connection = duckdb.connect()
    connection.register("scans", output.open_table(**options))
    connection.register("whole", output.read_batches(**options).read_all())
    literal = "9999-12-31" if IS_CONTROL else "infinity"
    query = f"SELECT parcel_id FROM {{}} WHERE valid_to < '{literal}' ORDER BY parcel_id"
    expected = connection.sql(query.format("whole")).fetchall()
    try:
        rows = connection.sql(query.format("scans")).fetchall()
    except duckdb.Error as error:
        return True, f"{str(error).splitlines()[0]}; expected rows={expected}"
    return rows != expected, f"rows={rows}, expected {expected}"


run_main(check)
