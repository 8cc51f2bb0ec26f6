"""The DuckDB recipe on a CSV file with two trailing unnamed columns. Needs duckdb and pyarrow.

--control has one unnamed column.
"""

import rangesort
from common import IS_CONTROL
from harness import CSV_OPTIONS, run_scenario


def query_dataset(dataset):
    import duckdb
    suffix = b",\r\n" if IS_CONTROL else b",,\r\n"
    lines = [b"parcel_id,depot,cents", b"P-1,Lyon,100", b"P-2,Lyon,250"]
    dataset.write_file(1, "depot-1.csv", b"".join(line + suffix for line in lines))
    dataset.run_sync(expected_status=0)
    connection = duckdb.connect()
    connection.register("scans", rangesort.SortedOutput(dataset.root).open_table())
    try:
        rows = connection.sql("SELECT depot, count(*) FROM scans GROUP BY depot").fetchall()
    except duckdb.Error as error:
        return True, f"the query fails: {str(error).splitlines()[0]}"
    return rows != [("Lyon", 2)], f"rows={rows}"


run_scenario(query_dataset, CSV_OPTIONS)
