# Bug 986: open transaction drops declarations

State: open

Class: wrong answer

Cause: Pending files

Known issue: While a failed job's transaction is open, a command that cannot reach the coordinator records no `--exclude` or `--expect-records`, so the next night's command sorts the excluded file with status 0.

Found by a model tester of the fixes. Release 2.0 has it too, so this is a remainder of bugs 559 and 890.

## Cause

`make_declaration` in `sync/declarations.cc` returns nothing for a partition with an open transaction, and so does `PartitionSync::record_without_cluster` in `sync/partition_sync.cc`. The command must reach the cluster to end that transaction first. docs/datasets.md promises that the log has a command's options "before any work, so they hold even if it fails".

## Tests

- `tests/reproductions/dataset-leads/bug_986_open_transaction_drops_declarations.py`
