# Bug 542: dataset glob selects other partitions

State: open

Class: wrong answer

Cause: Completeness of a dataset's partitions

Known issue: A glob such as `ROOT/2027-*-1*` also matches the late and compacted outputs of other nights, and returns their records under `--strict`.

Found in release 2.0 by the model tester "clients".

## Tests

- `tests/reproductions/clients/bug_542_dataset_glob_selects_other_partitions.py`
