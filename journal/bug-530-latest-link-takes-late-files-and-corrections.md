# Bug 530: latest link takes late files and corrections

State: open

Class: wrong answer

Cause: Assignment of files to partitions

Known issue: A `latest` link in the input root becomes a partition that takes the newest night's late files and corrections, so both versions stay with status 0.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_530_latest_link_takes_late_files_and_corrections.py`
