"""One accepted Windows-1252 value makes every Arrow read of the dataset fail. Needs duckdb and
pyarrow.

The query does not use the value's column. --control writes UTF-8.
"""

import rangesort
from common import IS_CONTROL
from harness import CSV_OPTIONS, run_scenario


def query_dataset(dataset):
    import duckdb
    header = "parcel_id,depot,cents\r\n"
    dataset.write_file(1, "depot-1.csv", f"{header}P-1,Lyon,100\r\n".encode())
    dataset.write_file(
        1, "depot-2.csv",
        f"{header}P-2,Z\u00fcrich,250\r\n".encode("utf-8" if IS_CONTROL else "cp1252"))
    result = dataset.run_sync()
    if result.returncode != 0 or b"depot-2.csv" in result.stderr:
        return False, f"sync reports the file, exit_status={result.returncode}"
    connection = duckdb.connect()
    connection.register("scans", rangesort.SortedOutput(dataset.root).open_table())
    try:
        rows = connection.sql("SELECT sum(cents::int) FROM scans").fetchall()
    except duckdb.Error as error:
        return True, f"the query fails: {str(error).splitlines()[0][:160]}"
    return rows != [(350,)], f"rows={rows}"


run_scenario(query_dataset, CSV_OPTIONS)
