# Bug 986: open transaction drops declarations

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has it too, so this is a remainder of bugs 559 and 890.

## Symptom

While a transaction is open, a command that cannot reach the coordinator records no `--exclude` or `--expect-records`, so the next night's command sorts the excluded file with status 0.

## Cause

The log refuses an `options` change for a partition with an open transaction, and ending that transaction needs the cluster.

## Fix

Such a declaration is the new member `options` of a `pending` change. The next plan has it, so it differs from the open transaction, and ends that by the usual rule. If the transaction commits first, the partition keeps the declared exclusions. See [the decision](dataset-plans-and-jobs.md).

## Cost

Two optional members in the log, which release 2.0 ignores. A job that is already running keeps its own options.

## Tests

- `tests/reproductions/dataset-leads/bug_986_open_transaction_drops_declarations.py`
- `test_exclusion_is_recorded_beside_an_open_transaction` in `tests/datasets/test_dataset_sync_faults.py`
