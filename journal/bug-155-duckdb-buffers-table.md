# Bug 155: a slow DuckDB query holds the whole table in memory

State: open

Known issue: A DuckDB query that consumes `open_table` more slowly than it is read buffers the whole table, despite `memory_limit`. Query one shard at a time, with `open_table(shard=(index, count))`.

Found by the model tester "connectors" (find 14), on 2b3457f.

## Symptom

A table of 1 GB took 1.3 GB with `memory_limit='200MB'`, in DuckDB 1.5.1 with pyarrow 25.

## Cause

Not traced. `Table.__arrow_c_stream__` (`python/rangesort/arrow.py`) hands the stream to Arrow's threads, which probably read ahead without a bound.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_duckdb.py`: `test_stalled_duckdb_query_does_not_buffer_the_whole_table`. It is marked `large`, and is skipped unless `RANGESORT_TEST_ARROW_PREFIX` names an environment with DuckDB, such as that of `tests/recipes/run.sh`.
