# Bug 643: cluster logs reveal records

State: open

Class: security

Cause: Records quoted in errors

Known issue: A malformed record of restricted input is quoted in the log files of `cluster`, which every user can read.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_643_cluster_logs_reveal_records.py`
