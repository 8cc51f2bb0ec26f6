# Bug 916: step for given up night is refused for its count

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 forgets the count. The step worked until `--allow-empty` ceased to end the count of a night that has records.

## Symptom

After a night with a wrong `--expect-records` is acknowledged, the only step that `dataset status` prints for it exits with 2, and `--strict` keeps failing.

## Cause

`describe_problems` (`src/dataset/pending_report.cc`) advises `--allow-empty` for every given-up partition, but `PartitionPlanner::waive_expected_count` (`src/sync/partition_plan.cc`) applies only without records. The acknowledgement also hides the step with the right count.

## Fix

If the acknowledged entry has a refused count, the step also passes `--expect-records` with the count that was found. Both steps take it from `find_count_mismatch`.

## Cost

None.

## Tests

- `tests/reproductions/late-fixes/bug_916_step_for_given_up_night_is_refused_for_its_count.py`
- `test_night_given_up_for_its_count_waits_for_a_change` in `tests/datasets/test_dataset_declarations.py`
