# Bug 985: night committed without its command hides a gap

State: open

Class: wrong answer

Cause: Pending files

Known issue: If the night after an absent date is committed by a printed step, or by a job that outlives its command, that date is not `missed` until the next full sync, and `--strict` reads and exports lack it with status 0.

Found by a model tester of the fixes. Release 2.0 reports no absent date at all, so this is a remainder of bug 543.

## Cause

`DatasetSync::record_gaps` in `sync/dataset_sync.cc` runs only after the jobs, and `make_gap_changes` in `sync/partition_gaps.cc` ignores the last partitions that have no output yet. A command that ends by a signal or `--timeout` therefore records no gap, and the coordinator's commit records none either. `record_gaps` also returns at once for a command without `--input`, which is the form of every printed step.

## Tests

- `tests/reproductions/dataset-leads/bug_985_interrupted_sync_records_no_missed_date.py`
- `tests/reproductions/dataset-leads/bug_985_step_records_no_missed_date.py`
