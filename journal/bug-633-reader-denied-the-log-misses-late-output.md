# Bug 633: reader denied the log misses late output

State: open

Class: wrong answer

Cause: Denied access to a dataset's log

Known issue: On S3, a reader that is denied the dataset's log reads an adopted output without its late outputs, and `--strict` passes.

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/dataset-leads/bug_633_reader_denied_the_log_misses_late_output.py`
