# Bug 916: step for given up night is refused for its count

State: open

Class: broken promise

Cause: Printed steps

Known issue: After a night with a wrong `--expect-records` is acknowledged, the only step that `dataset status` prints for it exits with 2, and `--strict` keeps failing.

Found by a model tester of the fixes. Release 2.0 forgets the count. The step worked until `--allow-empty` ceased to end the count of a night that has records.

## Cause

`describe_problems` (`src/dataset/pending_report.cc`) advises `--allow-empty` for every given-up partition, but `PartitionPlanner::waive_expected_count` (`src/sync/partition_plan.cc`) applies only without records. The acknowledgement also hides the step with the right count.

## Tests

- `tests/reproductions/late-fixes/bug_916_step_for_given_up_night_is_refused_for_its_count.py`
