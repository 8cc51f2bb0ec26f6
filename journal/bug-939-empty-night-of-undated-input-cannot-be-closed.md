# Bug 939: empty night of undated input cannot be closed

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 records no such night, so the fixes of bugs 543 and 557 caused it.

## Symptom

If the nightly input has no date, a night without files cannot be closed once the next night has run: `--allow-empty` commits nothing, and `--strict` keeps failing.

## Cause

The input belongs to the later night, so `make_listing_request` removes it, and `PartitionPlanner::plan_first_output` in `sync/partition_plan.cc` returns for a request without inputs before it looks at `allow_empty`. The printed step for a wrong count does nothing either.

## Fix

With `--allow-empty`, a named partition whose inputs all belong to a later one runs its job on them with every file excluded. The log does not record that exclusion. An absent directory beside the input would do too, but may exist, or be denied on S3. The printed step of such a night is `--allow-empty`, whatever had refused it.

## Cost

One listing of the input.

## Tests

- `tests/reproductions/dataset-leads/bug_939_empty_night_of_undated_input_cannot_be_closed.py`
- `test_step_closes_a_night_whose_input_a_later_one_has_taken` in `tests/datasets/test_dataset_series.py`
