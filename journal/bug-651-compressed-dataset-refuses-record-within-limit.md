# Bug 651: compressed dataset refuses record within limit

State: open

Class: broken promise

Cause: Size limit of text records

Known issue: On small workers, `dataset sync --compression zstd` fails for text records below the promised twentieth of `--memory`.

Found in release 2.0 by the model testers "datapath" and "limits".

## Tests

- `tests/reproductions/datapath/bug_651_compressed_dataset_refuses_record_within_limit.py`
