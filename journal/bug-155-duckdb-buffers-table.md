# Bug 155: a slow DuckDB query holds the whole table in memory

State: open

Known issue: A DuckDB query that consumes `open_table` more slowly than it is read buffers the whole table, despite `memory_limit`. Query one shard at a time, with `open_table(shard=(index, count))`.

Found by the model tester "connectors" (find 14), on 2b3457f.

## Symptom

A table of 1 GB took 1.3 GB with `memory_limit='200MB'`, in DuckDB 1.5.1 with pyarrow 25.

## Cause

DuckDB passes an object with `__arrow_c_stream__` to a scanner of `pyarrow.dataset`, which reads ahead without a bound. While a query stalled after ten rows, a generator without rangesort produced all of its 3,000 batches. It produced 36 if `pyarrow.dataset` could not be imported, or if DuckDB got the stream's capsule itself.

## Fix

None found in this package.

- A capsule can be scanned only once, whereas `open_table` promises a table for any number of scans.
- Hiding `pyarrow.dataset` would break other users of it in the process.
- Waiting until earlier batches are freed would block a consumer that keeps all of them, such as Polars.

## Tests

Expected failure in `tests/known_bugs/test_known_duckdb.py`: `test_stalled_duckdb_query_does_not_buffer_the_whole_table`. It is marked `large`, and is skipped unless `RANGESORT_TEST_ARROW_PREFIX` names an environment with DuckDB, such as that of `tests/recipes/run.sh`.
