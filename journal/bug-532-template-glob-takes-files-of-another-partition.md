# Bug 532: template glob takes files of another partition

State: open

Class: wrong answer

Cause: Assignment of files to partitions

Known issue: With `{partition}-*.dat`, `north` also takes the files of `north-east`, which is then empty or doubled with status 0.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_532_template_glob_takes_files_of_another_partition.py`
