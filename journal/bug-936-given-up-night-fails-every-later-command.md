# Bug 936: given up night fails every later command

State: open

Class: broken promise

Cause: Pending files

Known issue: After a night with a wrong `--expect-records` is acknowledged, as its printed step advises, every later nightly command exits with 2, and `dataset status` shows nothing pending.

Found by a model tester of the fixes. Release 2.0 forgets the count (bug 557), so the fix caused it.

## Cause

`PartitionPlanner::plan_first_output` in `sync/partition_plan.cc` sets `plan_.refusal` although the `missed` entry is acknowledged. `sync/sync_report.cc` reduces another night's refusal to status 4 only while that night has a pending file.

## Tests

- `tests/reproductions/dataset-leads/bug_936_given_up_night_fails_every_later_command.py`
