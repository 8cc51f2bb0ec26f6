# Bug 936: given up night fails every later command

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 forgets the count (bug 557), so the fix caused this case. Both releases also exit with 2 after a night that has only bad files is acknowledged.

## Symptom

After a night with a wrong `--expect-records` is acknowledged, as its printed step advises, every later nightly command exits with 2, and `dataset status` shows nothing pending.

## Cause

`PartitionPlanner::plan_first_output` in `sync/partition_plan.cc` sets `plan_.refusal` although the `missed` entry is acknowledged. Before the acknowledgement, the same refusal gives the later commands status 4.

## Fix

A refusal is no error while the acknowledgement covers the present listing, unless the command names the night. This covers refusals of the listing. A wrong count that only the job finds, as of compressed or text files, was not tested.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_936_given_up_night_fails_every_later_command.py`
