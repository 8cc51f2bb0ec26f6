# Bug 992: given-up gzip night fails every later command

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 forgets the count (bug 557), so that fix caused it. It is a remainder of bug 936.

## Symptom

After a night of compressed files with a wrong `--expect-records` is acknowledged, every later nightly command runs its job again and exits with 1, while `dataset status` shows nothing pending.

## Cause

Only `add_missed_entry` in `sync/partition_plan.cc` looks at the acknowledgement, and it runs only if the listing is refused. If only the job can count the records, `PartitionPlanner::plan_first_output` plans a transaction as if nothing were acknowledged.

## Fix

`PartitionPlanner::is_count_given_up` plans no job if the same files were refused for the same count and then acknowledged. Another file, another count, or a command that names the partition runs the job again.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_992_given_up_gzip_night_fails_every_later_command.py`
- `test_night_given_up_for_its_count_waits_for_a_change` in `tests/datasets/test_dataset_declarations.py`
