# Bug 650: long record aborts workers of compressed dataset

State: fixed

Class: crash

Found in release 2.0 by the model testers "limits" and "datapath".

## Symptom

With about 8 MiB for each task, one text record of 1 MB in a compressed file aborts every worker of
`dataset sync --compression zstd`.

## Cause

The sorter had less than twice its staging, so the unsigned difference in `get_max_row_bytes`
wrapped, and any row was accepted.

## Fix

The difference saturates, and the limit is at least one block. A longer row makes the map ask for
more memory, and then fails the job as `plan_impossible`. That this limit is below the documented
one is bug 651.

## Cost

None.

## Tests

- `tests/reproductions/datapath/bug_650_long_record_aborts_workers_of_compressed_dataset.py`
