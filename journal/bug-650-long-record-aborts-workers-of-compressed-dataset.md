# Bug 650: long record aborts workers of compressed dataset

State: open

Class: crash

Cause: Size limit of text records

Known issue: With about 8 MiB for each task, one text record of 1 MB in a compressed file aborts every worker of `dataset sync --compression zstd`.

Found in release 2.0 by the model testers "limits" and "datapath".

## Tests

- `tests/reproductions/datapath/bug_650_long_record_aborts_workers_of_compressed_dataset.py`
